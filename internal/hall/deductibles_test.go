package hall_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

var ledgerDeductible = strings.NewReplacer(
	"params: {", "params: {deductible: int, ",
	"state: {paid_so_far: {", "state: {losses: {type: int, initial: 0}, paid_so_far: {",
	"math.least(award, math.greatest(params.cover - state.paid_so_far, 0))", "math.greatest(award - math.greatest(params.deductible - state.losses, 0), 0)",
	"state: {paid_so_far: state", "state: {losses: state.losses + award, paid_so_far: state",
).Replace(ledgerByIncident) + "limit: params.cover\n"

// withDeductible has a policy that pays nothing of its first 5,000 of losses, on day 10. Closures of 200 hours are worth 4,000 each.
func withDeductible(t *testing.T, template string) *stage {
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", template)
	l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":50000,"deductible":5000}`)
	l.skipTo(10 * ledgerDay)
	return l
}

// Claims come in any order, so a deductible that changed would leave some of them paid short.
func TestWhatSettlePayDependsOnCannotBeAmended(t *testing.T) {
	t.Parallel()
	byState := strings.Replace(ledgerDeductible, "params.deductible - state.losses", "5000 - state.losses", 1)
	for how, template := range map[string]string{
		"itself":            ledgerDeductible,
		"through an update": strings.Replace(byState, "state.losses + award", "state.losses + award + params.deductible", 1),
		"through another":   strings.NewReplacer("state.losses + award", "state.paid_so_far", "state.paid_so_far + paid", "params.deductible").Replace(byState),
		"through initial":   strings.Replace(byState, "losses: {type: int, initial: 0}", "losses: {type: int, initial: params.deductible}", 1),
	} {
		l := withDeductible(t, template)
		refusal := l.offer(l.sign("payer", record.Amend, "p", `{"params":{"deductible":9000}}`))
		if refusal == nil || !strings.Contains(refusal.Detail, "renew the policy") {
			t.Errorf("where pay reads it %s, the amendment gets %v", how, refusal)
		}
		if refusal := l.offer(l.sign("payer", record.Amend, "p", `{"params":{"payout":7}}`)); refusal != nil && !strings.Contains(refusal.Detail, "consent") {
			t.Errorf("where pay reads it %s, a lower payout gets %v", how, refusal)
		}
	}
	withDeductible(t, ledgerDeductible).must("payer", record.Amend, "p", `{"params":{"cover":9000,"payout":7}}`)
}

func TestAnEarlyRenewalChangesADeductible(t *testing.T) {
	t.Parallel()
	l := withDeductible(t, ledgerDeductible)
	l.must("payer", record.Amend, "p", fmt.Sprintf(`{"until":%q}`, ledgerAt(11*ledgerDay)))
	l.must("payer", record.Renew, "p", fmt.Sprintf(`{"until":%q,"params":{"deductible":1000}}`, ledgerAt(90*ledgerDay)))
	l.skipTo(40 * ledgerDay)
	for _, c := range []struct {
		day  time.Duration
		paid int64
	}{{20, 3000}, {5, 0}, {1, 3000}, {30, 4000}} {
		if q := l.claim("p", ledgerLasted(c.day*ledgerDay, 200)); q.Paid != c.paid {
			t.Errorf("the closure of day %d is %s, want %d paid", c.day, ledgerTell(q), c.paid)
		}
	}
}

// Limits rise, closures are claimed in any order, and some turn out longer. After every result the policy has had just
// what its closures so far come to, so nothing is ever left owing. No closure has more than its award, and no repeat pays.
func TestADeductibleComesToTheSameInAnyOrder(t *testing.T) {
	t.Parallel()
	counted := strings.Replace(ledgerDeductible, "state.losses + award", "state.losses + award - paid", 1)
	for seed := range uint64(60) {
		l, random := withDeductible(t, []string{ledgerDeductible, counted, costlyAward(ledgerDeductible)}[seed%3]), rand.New(rand.NewPCG(seed, 1))
		for i := range 2 {
			l.skipTo(time.Duration(28+30*i) * ledgerDay)
			raise := fmt.Sprintf(`"params":{"cover":%d}`, 60000+i)
			if seed%3 == 1 { // That settle.pay is no plain deductible, so any new params need consent.
				removal{l}.moveByConsent("p", raise)
			} else {
				l.must("payer", record.Amend, "p", "{"+raise+"}")
			}
		}
		l.skipTo(90 * ledgerDay)
		var awards, had [9]int64
		var losses int64
		for range 14 {
			i, tier := random.IntN(9), random.IntN(3)
			q := l.claim("p", ledgerLasted(time.Duration(1+10*i)*ledgerDay, 50*(1+tier)))
			more := max(1000<<tier-awards[i], 0)
			awards[i], had[i], losses = awards[i]+more, had[i]+q.Paid, losses+more
			if q.Paid > more || had[i] > awards[i] || l.paidOn("p") != max(losses-5000, 0) {
				t.Fatalf("seed %d: losses of %d have been paid %d, and the last claim is %s", seed, losses, l.paidOn("p"), ledgerTell(q))
			}
		}
		if q := l.claim("p", "nothing"); q.Paid != 0 {
			t.Errorf("seed %d: a claim that finds nothing is %s", seed, ledgerTell(q))
		}
	}
}

// The template is costly, and the first closure is claimed after 36 later ones, which have borne the deductible.
func TestALateClaimLeavesNothingOwing(t *testing.T) {
	t.Parallel()
	l := withDeductible(t, costlyAward(ledgerDeductible))
	l.must("payer", record.Amend, "p", `{"params":{"cover":900000}}`)
	l.skipTo(200 * ledgerDay)
	for day := time.Duration(20); day < 200; day += 5 {
		l.claim("p", ledgerLasted(day*ledgerDay, 200))
	}
	if q := l.claim("p", ledgerLasted(ledgerDay, 200)); q.Paid != 4000 || l.paidOn("p") != 37*4000-5000 {
		t.Errorf("%d was paid, and the late claim is %s", l.paidOn("p"), ledgerTell(q))
	}
}

// The state cannot go below 0 under the new terms, but the closure began under the old.
func TestALimitLoweredToNothingFailsNoEarlierClaim(t *testing.T) {
	t.Parallel()
	l := withDeductible(t, strings.NewReplacer(
		"state: {losses: {", "state: {left: {type: int, min: 0, initial: params.cover}, losses: {",
		"state: {losses: state", "state: {left: params.cover - state.paid_so_far - paid, losses: state").Replace(ledgerDeductible))
	l.must("payer", record.Amend, "p", `{"params":{"cover":0}}`)
	l.claim("p", ledgerLasted(ledgerDay, 200))
	if q := l.claim("p", ledgerLasted(5*ledgerDay, 200)); q.Paid != 3000 || l.stateOf("p") != `{"left":47000,"losses":8000,"paid_so_far":3000}` {
		t.Errorf("it is %s, and the state %s", ledgerTell(q), l.stateOf("p"))
	}
}

func TestCoverLeftFollowsAnAmendment(t *testing.T) {
	t.Parallel()
	l := ledgerPort(t, 20000)
	l.skipTo(10 * ledgerDay)
	l.claim("p", ledgerClosed(ledgerDay, 53))
	for _, c := range []struct{ cover, left int64 }{{6000, 1000}, {1000, 0}, {90000, 85000}} {
		l.must("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"cover":%d}}`, c.cover))
		policy := l.hall.Books().Contract("p")
		left, _ := l.hall.Books().CoverLeft(policy, len(policy.History)-1)
		state := string(l.hall.Books().ShownState(policy, len(policy.History)-1))
		if left != c.left || !strings.Contains(state, fmt.Sprintf(`"cover_left":%d,"paid_so_far":5000`, c.left)) {
			t.Errorf("of %d, %d is said to be left, and the state is %s", c.cover, left, state)
		}
	}
}

func TestNoCoverIsLeftAfterASolePayment(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", ledgerPaysOnce)
	l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":5000}`)
	for _, want := range []int64{5000, 0} {
		if left, _ := l.hall.Books().CoverLeft(l.hall.Books().Contract("p"), 0); left != want {
			t.Errorf("%d is said to be left, and not %d", left, want)
		}
		l.claim("p", ledgerLasted(-ledgerDay, 53))
	}
}

func TestVerifyWorksOutWhatWasPaid(t *testing.T) {
	t.Parallel()
	l := withDeductible(t, ledgerDeductible)
	l.must("payer", record.Amend, "p", `{"params":{"cover":6000}}`)
	l.skipTo(40 * ledgerDay)
	for _, c := range []struct {
		day   time.Duration
		hours int
		paid  int64
	}{{1, 200, 0}, {5, 100, 1000}, {5, 200, 2000}, {5, 200, 0}, {20, 200, 3000}, {30, 1, 0}} {
		q := *l.claim("p", ledgerLasted(c.day*ledgerDay, c.hours))
		for _, paid := range []int64{c.paid - 1, c.paid, c.paid + 1, q.Outcome().Ruling.Award + 1} {
			q.Paid = paid
			if err := certificate.Verify(&q, certificate.Context{Case: l.hall.Case(&q), Roster: l.hall.RosterOf, Seal: sealOf}); (err == nil) != (paid == c.paid) {
				t.Errorf("%d is due for day %d, and a record that pays %d gets %v", c.paid, c.day, paid, err)
			}
		}
	}
}

// A limit of 10,000 is lowered to 5,000. The two earlier closures are owed 8,000 in any order, and leave the later ones nothing.
func TestALoweredLimitTakesNothingFromAnEarlierIncident(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		days []time.Duration
		paid []int64
	}{{[]time.Duration{1, 20, 5, 25}, []int64{4000, 1000, 3000, 0}}, {[]time.Duration{20, 1, 25, 5}, []int64{4000, 1000, 0, 3000}}} {
		l := newLedgerHall(t, 4)
		l.must("payer", record.Publish, "", ledgerByIncident)
		l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":10000}`)
		l.skipTo(10 * ledgerDay)
		l.must("payer", record.Amend, "p", `{"params":{"cover":5000}}`)
		l.skipTo(40 * ledgerDay)
		for i, day := range c.days {
			if q := l.claim("p", ledgerLasted(day*ledgerDay, 200)); q.Paid != c.paid[i] {
				t.Errorf("of the days %d, the closure of day %d is %s, want %d paid", c.days, day, ledgerTell(q), c.paid[i])
			}
		}
	}
}

// The payer makes a later closure worth all that a number can hold, under a limit of 1, and claims it. No more losses can be added to that state.
func TestLaterTermsThatFillTheStateVoidNoEarlierClaim(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", ledgerDeductible)
	l.create("tiered", "p", `{"threshold":48,"payout":1000,"cover":50000,"deductible":0}`)
	l.skipTo(10 * ledgerDay)
	l.must("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"cover":1,"payout":%d}}`, int64(1e15)))
	l.skipTo(40 * ledgerDay)
	l.claim("p", ledgerLasted(20*ledgerDay, 53))
	for i, day := range []time.Duration{1, 5} { // The 1 that was paid counts toward the first, which leaves nothing of that limit.
		if q := l.claim("p", ledgerLasted(day*ledgerDay, 200)); l.paidOn("p") != 4000*int64(i+1) {
			t.Errorf("the closure of day %d is %s", day, ledgerTell(q))
		}
	}
}

// costlyAward makes a template's award costly by its price, though it takes no time.
func costlyAward(template string) string {
	list := "[" + strings.Repeat("1,", 14) + "1]"
	return strings.Replace(template, "params.payout : 0", "params.payout : false && "+list+".all(a, "+list+".all(b, a > 0)) ? 1 : 0", 1)
}

// These are the losses of rule 5 in docs/POLICIES.md.
func TestTheKeyDeductibleIsTakenOffInAnyOrder(t *testing.T) {
	t.Parallel()
	for deductible, want := range map[string][3]int64{"1000": {0, 4600, 5400}, "{amount: 1000, share: 80}": {0, 3680, 6320}} {
		for _, order := range [][3]int{{0, 1, 2}, {1, 0, 2}} {
			r := removal{newLedgerHall(t, 4)}
			r.publish(1, "answer.hours > 48.0 ? params.payout : 0'", "int(answer.hours)'\ndeductible: "+deductible)
			r.create("strike", "p", `{"feed":"old","payout":1,"cover":10000}`)
			r.skipTo(40 * ledgerDay)
			var owed int64
			for n, i := range order {
				r.claim("p", fmt.Sprintf(`{"began":%s,"hours":%d}`, insuredAt(time.Duration(1+10*i)*ledgerDay), []int{600, 5000, 8000}[i]))
				if owed += want[i]; n > 0 && r.paidOn("p") != owed {
					t.Errorf("with %s, claims %v were paid %d, want %d", deductible, order[:n+1], r.paidOn("p"), owed)
				}
			}
		}
	}
}
