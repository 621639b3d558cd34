package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// In these stories one side uses an appeal or a move to escape a ruling, or to get one that it should not have.

// The report that left the claim unresolved takes in only a part of the signed day, and is ten times as wide.
func TestAVaguerDateDoesNotReplaceASignedDay(t *testing.T) {
	a := newAdjusted(t)
	a.wantPaid(1, 100, 1000)
	claim := a.unresolved(strikeBetween(50, 610))
	a.agreeOn(fmt.Sprintf(`"loss":{"claim":%q,"began":%q}`, claim.ID, ledgerAt(600 * time.Hour)[:len(time.DateOnly)]))
	id := a.rule(claim, strikeAt(600))
	a.must("payer", record.Appeal, id.String(), "")
	a.wantRuled(id, 1000, true)
}

func TestALossIsRefutedThoughTheRulingThatFellMisdatedIt(t *testing.T) {
	a := newAdjusted(t)
	early := a.unresolved("no-pages")
	a.skipTo(60 * ledgerDay)
	id := a.rule(a.unresolved("no-pages"), strikeAt(1300))
	a.allAnswer(strikeOn(600, 12))
	a.must("payer", record.Appeal, id.String(), "")
	a.wantRuled(id, 0, false)
	a.wantRefused("surveyor", record.Ask, "p", rulingOn(early, strikeAt(600)), "an appeal has refuted")
}

func TestOnlyAnAppealThatTookSomethingAwayBarsARuling(t *testing.T) {
	long := fmt.Sprintf(`{"began":%s,"hours":100}`, insuredAt(600*time.Hour))
	paysOnce := []string{"incident: {began: began, within: 72h}", "pays: once"}
	twoTiers := []string{"answer.hours > 48.0 ?", "answer.hours > 96.0 ? 2 * params.payout : answer.hours > 72.0 ? params.payout + 1 : answer.hours > 48.0 ?"}
	for name, c := range map[string]struct {
		template         []string
		first, appellant string
		leastHours       int
		inAll            int64
	}{
		"a denial fell":      {paysOnce, strikeOn(600, 12), "claimant", 24, 1000},
		"an award has grown": {twoTiers, strikeAt(599), "claimant", 80, 2000},
		"an award fell":      {paysOnce, strikeAt(600), "payer", 24, 0},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t, c.template...)
			id := a.accepted("p", c.first)
			a.allAnswer(fmt.Sprintf(`{"began":%s,"hours":{"at_least":%d,"at_most":120}}`, insuredAt(600*time.Hour), c.leastHours))
			a.must(c.appellant, record.Appeal, id.String(), "")
			claim := a.await(id, time.Minute)
			if claim.Appeals[0].Result != certificate.Won || resultOf(claim).Outcome != client.OutcomeUnresolved {
				t.Fatalf("the claim is %s", ledgerTell(claim))
			}
			if c.inAll == 0 {
				a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, long), "an appeal has refuted")
				return
			}
			a.wantRuled(a.rule(claim, long), c.inAll-claim.Paid, true)
		})
	}
}

func TestARulingDoesNotDenyALossThatAKeptEditionCovers(t *testing.T) {
	a := newAdjusted(t)
	a.must("payer", record.Move, "p", `{"params":{"feed":"new"},"earlier":"keep"}`)
	a.skipTo(70 * ledgerDay)
	claim := a.unresolved("no-pages")
	a.wantRefused("surveyor", record.Ask, "p", rulingOn(claim, strikeAt(600)), `a new claim with "@edition": 1`)
	a.wantRuled(a.rule(claim, strikeAt(-200)), 0, true) // No edition covers that.

	kept := a.try(1, "no-pages")
	a.agreeOn(dateOf(kept, 600))
	a.wantRuled(a.rule(kept, strikeAt(600)), 1000, true)
}

func TestAPayerWithAnAppellantIsNotItsOwnAdjuster(t *testing.T) {
	a := newAdjusted(t)
	const params = `"params":{"feed":"old","payout":1,"cover":1}`
	a.must("payer", record.Create, "strike", `[{"id":"q","appellants":["claimant"],`+params+`},{"id":"own",`+params+`}]`)
	a.wantRefused("payer", record.Move, "q", `{"adjuster":"payer"}`, "on one side")
	a.must("payer", record.Move, "own", `{"adjuster":"payer"}`)
}
