package check

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

func hours(first, last int64) world.Span { return world.Span{First: 3600 * first, Last: 3600 * last} }

// Each story passes as it is told, and is caught if any one of its claims is paid a little more or less, or its whole award again.
func TestOnlyWhatIsOwedMayBePaid(t *testing.T) {
	type claim struct{ first, last, award, paid int64 } // it began from one hour to another
	for name, claims := range map[string][]claim{
		"a loss is found to be greater":     {{0, 0, 500, 500}, {0, 0, 1000, 500}, {0, 0, 500, 0}},
		"a chain pays its ends":             {{0, 0, 800, 800}, {60, 60, 800, 0}, {120, 120, 800, 800}},
		"also when its middle comes first":  {{60, 60, 800, 800}, {120, 120, 800, 0}, {0, 0, 800, 800}},
		"two great losses are too near":     {{0, 0, 100, 100}, {60, 60, 800, 700}, {120, 120, 800, 100}},
		"hour 72 is within the hours":       {{0, 0, 100, 100}, {72, 72, 100, 0}, {73, 73, 100, 100}},
		"days are apart only if they must":  {{0, 24, 100, 100}, {96, 120, 100, 0}, {100, 100, 100, 100}},
		"a month hides the losses in it":    {{0, 720, 100, 100}, {100, 100, 100, 0}, {500, 500, 100, 100}},
		"the limit cuts the loss that hits": {{0, 0, 1500, 1500}, {100, 100, 1500, 500}, {200, 200, 1500, 0}},
	} {
		violations := func(spoilt int, by int64) int {
			var docket []*Outcome
			for _, c := range claims {
				docket = append(docket, &Outcome{Final: true, Began: hours(c.first, c.last), Award: c.award, Paid: c.paid})
			}
			docket[spoilt].Paid += by
			var verdict Verdict
			replay(&verdict, name, docket, Policy{Template: "port_closure", Params: []byte(`{"cover": 2000}`)})
			return verdict.Counts[Payouts]
		}
		if violations(0, 0) > 0 {
			t.Errorf("%s: the true payments are refused", name)
		}
		for i, c := range claims {
			for _, by := range []int64{-1, 1, c.award} {
				if violations(i, by) == 0 {
					t.Errorf("%s: claim %d may be paid %d, and not only %d", name, i, c.paid+by, c.paid)
				}
			}
		}
	}
}

func TestWhatIsOwedIsTheBestOfAllChoices(t *testing.T) {
	const within = 72 * 3600
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		losses := make([]loss, random.IntN(8))
		for i := range losses {
			first := 12 * random.Int64N(40)
			losses[i] = loss{hours(first, first+[]int64{0, 0, 24, 240}[random.IntN(4)]), 1 + random.Int64N(9)}
		}
		var want int64
		for choice := range 1 << len(losses) {
			sum, apart := int64(0), true
			for i, a := range losses {
				if choice>>i&1 == 0 {
					continue
				}
				sum += a.award
				for j, b := range losses[:i] {
					apart = apart && (choice>>j&1 == 0 || a.began.First > b.began.Last+within || b.began.First > a.began.Last+within)
				}
			}
			if apart {
				want = max(want, sum)
			}
		}
		if got := owed(losses, within*time.Second); got != want {
			t.Fatalf("%v are owed %d, and not %d", losses, want, got)
		}
	}
}

// The policy pays 100 for over 48 hours, and its cover begins in 2000.
func TestAVagueAnswerIsWorthItsLeast(t *testing.T) {
	const (
		month    = `{"at_least":"2025-05-01T00:00:00Z","at_most":"2025-05-31T23:59:59Z"}`
		undated  = `{"at_least":"1900-01-01T00:00:00Z","at_most":"2027-01-01T23:59:59Z"}`
		partly   = `{"at_least":"1999-12-27T00:00:00Z","at_most":"2000-01-02T23:59:59Z"}`
		nearly50 = `{"at_least":45,"under":50}`
	)
	for _, c := range []struct {
		began, hours string
		award        int64
		outcome      client.Outcome
		want         Rule
	}{
		{month, `{"over":48}`, 100, client.OutcomeAwarded, ""},
		{month, `{"at_least":48}`, 100, client.OutcomeAwarded, Payouts},
		{month, nearly50, 0, client.OutcomeUnresolved, ""},
		{month, nearly50, 100, client.OutcomeAwarded, Payouts},
		{month, nearly50, 0, client.OutcomeDenied, TrueOutcome},
		{month, `53`, 0, client.OutcomeUnresolved, Payouts},
		{partly, `53`, 100, client.OutcomeAwarded, Payouts},
		{undated, `53`, 0, client.OutcomeUnresolved, ""},
		{undated, `53`, 0, client.OutcomeDenied, TrueOutcome},
		{undated, `31`, 0, client.OutcomeDenied, ""},
	} {
		final := traffic.Final{Answer: []byte(`{"closed":true,"began":` + c.began + `,"hours":` + c.hours + `}`), Award: c.award, Outcome: c.outcome}
		for vague, want := range map[bool]Rule{true: c.want, false: Payouts} { // Precise pages must give no such answer.
			var verdict Verdict
			setup := Setup{Vague: vague}
			setup.checkAward(&verdict, "q", Policy{"port_closure", []byte(params), coverFrom}, final, today, false)
			if verdict.Total() != oneIf(want != "") || verdict.Counts[want] != verdict.Total() {
				t.Errorf("%+v, with vague pages %t: %v", c, vague, verdict.Examples)
			}
		}
	}
}
