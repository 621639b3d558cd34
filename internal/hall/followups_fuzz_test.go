package hall_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// FuzzFollowUpsPayEachLossOnce mixes retries and rulings with all else that can befall a policy, while its sources come
// and go. Sites and adjuster are truthful. The stage holds every block against a restored twin, and verifies every record.
func FuzzFollowUpsPayEachLossOnce(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		dice := rand.New(rand.NewPCG(seed, 0))
		oneOf := func(choices ...string) string { return choices[dice.IntN(len(choices))] }
		r := removal{newLedgerHall(t, 10, func(cfg *hall.Config) {
			cfg.Patience, cfg.Applications = 10*time.Second, []record.Application{{Name: "adjuster", Allowance: 100}}
		})}
		r.alone = false
		r.must("payer", record.Publish, "", strike)
		r.publish(2, byIncident, byIncident+oneOf("", "\norder: submission")+oneOf("", "\nappeal_window: 90s")+oneOf("", "\nmax_age: 5s"))
		r.create("strike@2", "p", `{"feed":"old","payout":1000,"cover":9000}`, namedAdjuster)
		r.skipTo(30 * ledgerDay)

		losses, trouble := map[string]string{"first": strikeAt(100), "second": strikeAt(300), "latest": strikeAt(700)}, "no-pages"
		r.mind = func(d kernel.Duty) conduct {
			switch {
			case trouble != "":
				return conduct{answer: trouble}
			case record.IsOneOff(d.Asker.Contract):
				return conduct{answer: `{"value":true}`}
			}
			return conduct{answer: losses[ledgerIncident(d.Asker)]}
		}
		asked := []record.QuestionID{r.ask("p", "first")}
		send := func(request record.Request) {
			r.request(request)
			if id := record.QuestionFor(request.App, request.Key); request.Kind == record.Ask {
				asked = append(asked, lookBackOf(id), id)
			}
		}
		for range 150 {
			party, id := oneOf("payer", "claimant"), asked[dice.IntN(len(asked))]
			switch move := dice.IntN(24); {
			case move < 3:
				send(r.sign(party, record.Ask, "p", fmt.Sprintf(`{"incident":%q}`, oneOf("first", "second", "latest"))))
			case move < 8 && r.ended[id] != nil:
				send(r.sign(party, record.Ask, "p", retryOf(id)))
			case move < 13 && r.ended[id] != nil:
				send(r.sign("adjuster", record.Ask, "p", r.rulingOf(id, losses[ledgerIncident(r.ended[id])])))
			case move < 16:
				send(r.sign(party, record.Appeal, asked[len(asked)-1].String(), ""))
			case move == 16:
				send(r.sign("payer", record.Move, "p", fmt.Sprintf(`{"params":{"feed":"f%d"},"earlier":%q}`, r.keys, oneOf("offer", "keep"))))
			case move == 17:
				send(r.sign("payer", record.Amend, "p", `{"params":{"payout":`+oneOf("1", "2000")+`}}`))
			case move == 18:
				send(r.sign("payer", record.Cancel, "p", `{}`))
				send(r.sign("payer", record.Renew, "p", oneOf(`{}`, `{"until":`+insuredAt(900*ledgerDay)+`}`)))
			case move == 19:
				send(r.sign("payer", record.Watch, "p", oneOf(`{"every":"10s"}`, "null")))
			case move == 20:
				r.order([]record.OrderAction{record.Quarantine, record.Release, record.Release}[dice.IntN(3)], "p")
			case move == 21:
				oneOff := r.sign(party, record.Ask, "", `{"question":"Closed?","sources":["http://a.example/"],"answer":"bool","patience":"10s"`+oneOf("}", `,"appeal_window":"90s"}`))
				oneOff.Subject = record.OneOffContract(record.QuestionFor(party, oneOff.Key))
				send(oneOff)
			default:
				trouble = oneOf("", "no-pages", "no-pages", "conflict")
			}
			r.run(time.Duration(dice.IntN(6)) * blockTime)
		}
		trouble = ""
		r.order(record.Release, "p")
		r.offer(r.sign("payer", record.Watch, "p", "null"))
		for _, loss := range []string{"first", "second", "latest"} {
			r.must("claimant", record.Ask, "p", fmt.Sprintf(`{"incident":%q,"@edition":1}`, loss))
		}
		for range 60 {
			if r.hall.Open() > 0 {
				r.run(10 * time.Second)
			}
		}
		paid := map[string]int64{}
		for _, q := range r.final {
			r.wantExportable(q)
			paid[ledgerIncident(q)] += q.Paid
		}
		if paid["first"] != 1000 || paid["second"] != 1000 || paid["latest"] != 1000 || r.hall.Open() > 0 {
			t.Errorf("it paid %v, and %d questions are open", paid, r.hall.Open())
		}
	})
}
