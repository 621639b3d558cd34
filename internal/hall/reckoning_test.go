package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The policy "p" is renewed at hour 240. Each longer strike before that rules out a longer one after it, so a claim has many choices to follow.
// A twin is restored before every block, and must go the same way.
func TestADearClaimWaitsOnItsDocketAndHoldsUpNoOtherPolicy(t *testing.T) {
	for name, window := range map[string]string{"in memory": "", "on the shelf": "appeal_window: 30s\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := removal{newLedgerHall(t, 16)}
			r.must("payer", record.Publish, "", window+strings.NewReplacer("within: 2h", "within: 1s", "? params.payout", "? int(answer.hours)", "{within: 2}", "exact").Replace(strike))
			r.create("strike", "p", `{"feed":"old","payout":0,"cover":1000000}`, `"cover":{"until":`+insuredAt(240*time.Hour)+`}`)
			r.create("strike", "q", `{"feed":"new","payout":0,"cover":1000000}`)
			r.must("payer", record.Renew, "p", `{"until":`+insuredAt(900*ledgerDay)+`}`)
			r.skipTo(60 * ledgerDay)
			claim := func(policy string, began time.Duration, hours int) record.QuestionID {
				incident := fmt.Sprint("i", len(r.pages))
				r.pages[incident] = fmt.Sprintf(`{"began":%s,"hours":%d}`, insuredAt(began), hours)
				return r.ask(policy, incident)
			}
			var last record.QuestionID
			for n := range 150 {
				began := 230*time.Hour + time.Duration(n)*time.Minute
				claim("p", began, 1000+n)
				last = claim("p", began+72*time.Hour+time.Second, 9000-2*n)
			}
			r.await(last, 30*time.Minute)
			owed := r.paidOn("p")

			r.alone = false
			dear, behind, other := claim("p", 1000*time.Hour, 500), claim("p", 1000*time.Hour, 700), claim("q", 1000*time.Hour, 300)
			r.wantWaiting(dear)
			for id, want := range map[record.QuestionID]int64{dear: 500, behind: 200, other: 300} {
				if q := r.await(id, 10*time.Minute); q == nil || q.Status != certificate.Final || q.Paid != want {
					t.Fatalf("a claim is %s, and should be paid %d", ledgerTell(q), want)
				}
			}
			if r.ended[other].Ended.Height > r.ended[dear].Ended.Height || r.paidOn("p") != owed+700 {
				t.Errorf("the other policy's claim ended at %v, and the dear one at %v", r.ended[other].Ended, r.ended[dear].Ended)
			}
			for n := range 150 { // Every choice is one strike before the renewal, and one after it that is apart.
				owed = min(owed, r.paidOn("p")-700-int64(1000+n+9000-2*n))
			}
			if owed != 0 {
				t.Errorf("the first claims were paid %d more than their best choice", owed)
			}
		})
	}
}

// wantWaiting runs until a claim is in line for its turns.
func (r removal) wantWaiting(id record.QuestionID) {
	r.t.Helper()
	for r.ended[id] == nil {
		if r.block(); r.hall.Books().IsBeingReckoned(&accounts.Ask{ID: id, Contract: "p", Owner: "payer"}) {
			return
		}
	}
	r.t.Fatal("the claim was settled at once")
}
