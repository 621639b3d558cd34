package accounts_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestCoverBeginsWhenThePolicyIsMadeUnlessThePayerSaysOtherwise(t *testing.T) {
	s := newStage(t)
	s.pass(10 * day)
	s.create("late", "")
	s.create("loaded", `"cover":{"from":`+in(0)+`}`)
	s.create("waiting", `"cover":{"from":`+in(0)+`,"waiting":"5d","until":`+in(20*day)+`}`)
	s.pass(30 * day)
	s.pays(0, "late", 9*day, 60)
	s.pays(100, "late", 11*day, 60)
	s.pays(100, "loaded", 9*day, 60)
	s.pays(0, "waiting", 4*day, 60)
	s.pays(100, "waiting", 19*day, 60)
	s.pays(0, "waiting", 25*day, 60)
}

func TestAnIncidentIsJudgedByTheTermsInForceWhenItBegan(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.pass(10 * day)
	open := s.ask("p")
	s.want(taken, s.request("insurer", record.Amend, "p", `{"params":{"payout":7}}`))
	s.want(taken, s.request("insurer", record.Cancel, "p", `{"from":`+in(20*day)+`}`))
	s.want(taken, s.request("insurer", record.Amend, "p", `{"params":{"threshold":10},"from":`+in(15*day)+`}`))
	s.pass(30 * day)

	if paid := s.settle(open, day, 60).Paid; paid != 100 {
		t.Errorf("a claim that was open during the amendment was paid %d", paid)
	}
	s.pays(100, "p", 5*day, 60)
	s.pays(0, "p", 11*day, 20)
	s.pays(7, "p", 11*day, 60)
	s.pays(7, "p", 16*day, 20)
	s.pays(0, "p", 21*day, 60)
	last := s.ask("p")
	if first, second := s.books.Binding(last, 0), s.books.Binding(last, 1); first == second || first != s.books.Binding(open, 0) {
		t.Errorf("the terms are bound as %v and %v", first, second)
	}
}

func TestARenewalHasCoverOfItsOwn(t *testing.T) {
	s := newStage(t)
	s.create("p", `"params":{"place":"kessa","cover":100},"cover":{"until":`+in(20*day)+`,"waiting":"1d"}`)
	s.want(taken, s.request("insurer", record.Renew, "p", `{"until":`+in(40*day)+`}`))
	s.pass(50 * day)
	if s.charged() != 0 {
		t.Error("an expired policy is still charged for")
	}
	s.want(taken, s.request("insurer", record.Renew, "p", `{"until":`+in(90*day)+`}`))
	s.pass(10 * day)
	s.pays(100, "p", 20*day, 60) // no waiting, since there was no gap
	s.pays(0, "p", 30*day, 60)
	s.pays(100, "p", 5*day, 60)
	s.pays(0, "p", 45*day, 60)
	s.pays(0, "p", 50*day+time.Hour, 60) // waiting again
	s.pays(100, "p", 55*day, 60)
	if ids := idsOf(s.books.Contracts("")); s.charged() != 1 || len(ids) != 1 {
		t.Errorf("after its renewal the books list %v", ids)
	}
}

func TestBadChangesAreRefusedAndChangeNothing(t *testing.T) {
	s := newStage(t)
	s.create("p", `"cover":{"until":`+in(20*day)+`},"askers":["claimant"]`)
	s.create("open", "")
	s.pass(10 * day)
	before := record.Encode(s.books.Contract("p"))
	for _, bad := range []struct {
		kind record.Kind
		body string
		want accounts.RefusalCode
	}{
		{record.Amend, `{"params":{"payout":1},"from":` + in(9*day) + `}`, accounts.Invalid},
		{record.Amend, `{"until":` + in(9*day) + `}`, accounts.Invalid},
		{record.Amend, `{"params":{"place":"orvik"}}`, accounts.Invalid},
		{record.Amend, `{"params":{"payout":-1}}`, accounts.Invalid},
		{record.Amend, `{"params":[]}`, accounts.Invalid},
		{record.Amend, `{"askers":["stranger"]}`, accounts.Invalid},
		{record.Amend, `{}`, accounts.Invalid},
		{record.Amend, `{"params":{"payout":1},"version":2}`, accounts.Conflict},
		{record.Amend, `{"params":{"payout":1},"from":` + in(21*day) + `}`, accounts.Conflict},
		{record.Cancel, `{"from":` + in(9*day) + `}`, accounts.Invalid},
		{record.Renew, `{}`, accounts.Invalid},
		{record.Renew, `{"from":` + in(15*day) + `,"until":` + in(50*day) + `}`, accounts.Invalid},
		{record.Watch, `{"every":"1ms"}`, accounts.Invalid},
		{record.Watch, `{"every":"1m","args":{"incident":7}}`, accounts.Invalid},
	} {
		s.want(bad.want, s.request("insurer", bad.kind, "p", bad.body))
	}
	s.want(accounts.Forbidden, s.request("claimant", record.Cancel, "p", "{}"))
	s.want(accounts.Conflict, s.request("insurer", record.Renew, "open", `{"until":`+in(50*day)+`}`))
	s.want(accounts.Invalid, s.creating("q", `"cover":{"until":`+in(day)+`}`))
	if !bytes.Equal(record.Encode(s.books.Contract("p")), before) {
		t.Error("the policy changed")
	}
}

func TestAReplayedAmendmentDoesNothing(t *testing.T) {
	s := newStage(t)
	create := s.creating("p", "")
	low := s.request("insurer", record.Amend, "p", `{"params":{"payout":1}}`)
	for _, r := range []record.Request{create, low, s.request("insurer", record.Amend, "p", `{"params":{"payout":500}}`), low, create} {
		s.want(taken, r)
	}
	s.pass(10 * day)
	s.pays(500, "p", day, 60)
}

func TestAnIncidentPaysOnce(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.create("other", "")
	s.pass(30 * day)
	first, second := s.ask("p"), s.ask("p")
	if a, b := s.settle(second, day, 60), s.settle(first, day+time.Hour, 60); a.Paid != 100 || b.Paid != 0 || b.Note != accounts.NoteAlreadyPaid {
		t.Errorf("two claims in flight together were paid %+v and %+v", a, b)
	}
	s.pays(100, "other", day, 60)
	s.pays(100, "p", day, 120) // it has grown into the next tier
	s.pays(0, "p", day, 120)
	s.pays(0, "p", day, 60)

	// One that began more than the hours later is another loss.
	s.pays(0, "p", 4*day, 60)
	s.pays(100, "p", 4*day+time.Second, 60)
	s.pays(0, "p", 4*day+6*time.Hour, 60)
}

func TestTheTenThousandthIncidentPaysOnce(t *testing.T) {
	s := newStage(t)
	s.forgetful = false
	s.create("p", `"cover":{"from":"0002-01-01T00:00:00Z"}`)
	ask, size := s.ask("p"), 0
	for _, want := range []int64{100, 0} {
		for i := range 10_000 {
			if got := must(s.settleOn(ask, closed(ask, -4*day*time.Duration(i), 60))); got.Paid != want {
				t.Fatalf("incident %d was paid %d, want %d", i, got.Paid, want)
			}
			if i == 1000 && size == 0 { // Its ledger's sums have their bytes by now.
				size = len(record.Encode(s.books.Contract("p")))
			}
		}
	}
	if grown := len(record.Encode(s.books.Contract("p"))) - size; grown > 10 {
		t.Errorf("the policy grew by %d bytes", grown)
	}
}

func TestAHolderAsksWithinARationAndAlwaysAppeals(t *testing.T) {
	s := newStage(t)
	s.create("p", fmt.Sprintf(`"holder":%q`, hex.EncodeToString(publicOf("ada"))))
	s.create("anothers", "")
	ada := record.HolderName(publicOf("ada"))
	s.want(accounts.Unsigned, s.requestBy(ada, "insurer", record.Ask, "p", "{}"))
	s.want(accounts.Forbidden, s.requestBy(ada, "ada", record.Ask, "anothers", "{}"))
	s.want(accounts.Forbidden, s.requestBy(ada, "ada", record.Cancel, "p", "{}"))
	for range 20 {
		s.want(taken, s.requestBy(ada, "ada", record.Ask, "p", "{}"))
	}
	s.want(accounts.Full, s.requestBy(ada, "ada", record.Ask, "p", "{}"))

	// The payer uses up all that it can, and is then suspended.
	id := s.ask("p").ID.String()
	for _, code := range []accounts.RefusalCode{taken, taken, accounts.NoAllowance} {
		s.want(code, s.request("insurer", record.Appeal, id, ""))
		if code == taken {
			s.books.Appealed("insurer", "", true)
		}
	}
	s.want(taken, s.request("insurer", record.Cancel, "p", "{}"))
	s.order(record.Suspend, "insurer", 0, 1, 2, 3, 4)
	s.want(taken, s.requestBy(ada, "ada", record.Appeal, id, ""))
	if len(s.appeals) != 3 || !s.appeals[0].Payer || s.appeals[2].Payer {
		t.Errorf("the sides are wrong: %+v", s.appeals)
	}
	s.want(accounts.Forbidden, s.request("stranger", record.Appeal, id, ""))

	s.order(record.Resume, "insurer", 0, 1, 2, 3, 4)
	s.pass(10 * time.Minute)
	s.want(taken, s.requestBy(ada, "ada", record.Ask, "p", "{}"))
}

func TestContractsArePrivateUnlessMadePublic(t *testing.T) {
	s := newStage(t)
	s.create("p", `"appellants":["claimant"]`)
	if c := s.books.Contract("p"); c.ReadableBy("stranger") || c.ReadableBy("") || !c.ReadableBy("claimant") || !c.ReadableBy("insurer") {
		t.Error("the wrong parties can read it")
	}
	s.want(taken, s.request("insurer", record.Amend, "p", `{"public":true}`))
	if c := s.books.Contract("p"); !c.ReadableBy("") || len(c.History) != 1 {
		t.Errorf("once made public it is %+v", c)
	}
}

func TestContractsAreListedInOrderWhereverTheyAreKept(t *testing.T) {
	s := newStage(t)
	for i, id := range []string{"a", "a-1", "a.", "ab", "b", "c"} {
		s.create(id, `"cover":{"until":`+in(time.Duration(1+i%2*10)*day)+`}`)
	}
	s.pass(2 * day)
	if got := fmt.Sprint(idsOf(s.books.Contracts("a-"))); got != "[a-1 a. ab b c]" || s.charged() != 3 {
		t.Errorf("got %s, with %d charged for", got, s.charged())
	}
}

func TestAHoldersPoliciesAreFoundWithoutReadingOthers(t *testing.T) {
	s := newStage(t)
	held := func(name string) string { return fmt.Sprintf(`"holder":"%x"`, publicOf(name)) }
	s.create("c", held("ada"))
	s.create("b", held("ben"))
	s.create("a", held("ada")+`,"cover":{"until":`+in(day)+`}`)
	s.pass(2 * day)
	for from, want := range map[string]string{"": "[a c]", "b": "[c]"} {
		if got := fmt.Sprint(idsOf(s.books.HeldBy(publicOf("ada"), from))); got != want {
			t.Errorf("from %q she holds %s", from, got)
		}
	}
}

// Two policies have the same terms, which change twice. One hears each closure's true beginning. The other hears it moved as far
// as a doubt allows, though not across a change, which no count lets pass. That one is never paid more, and is paid less only once a claim has been in doubt.
func TestWhatIsSettledInDoubtIsWhatIsOwed(t *testing.T) {
	t.Parallel()
	random, settled, inDoubt := rand.New(rand.NewPCG(6, 0)), 0, 0
	hours := func(most int) time.Duration { return time.Duration(random.IntN(most+1)) * time.Hour }
	for history := range 40 {
		s, changes := newStage(t), []time.Duration{10*day + hours(12), 13*day + hours(12)}
		for _, policy := range []string{"true", "moved"} {
			s.create(policy, "")
			for i, from := range changes {
				s.want(taken, s.request("insurer", record.Amend, policy, fmt.Sprintf(`{"params":{"payout":%d},"from":%s}`, 70+60*i, in(from))))
			}
		}
		s.pass(30 * day)
		short, wasInDoubt := int64(0), false
		for range 12 {
			began, lasted := 7*day+3*day*time.Duration(random.IntN(3))+hours(10), 60+60*float64(random.IntN(2))
			earlier, later := hours(2), hours(2)
			if random.IntN(3) > 0 || slices.ContainsFunc(changes, func(at time.Duration) bool { return (at - began).Abs() <= earlier+later }) {
				earlier, later = 0, 0
			}
			ask := s.ask("moved")
			found := ruled(ask, closed(ask, began+[]time.Duration{earlier, 0, -later}[random.IntN(3)], lasted))
			found.Began.First -= int64(earlier.Seconds())
			found.Began.Last += int64(later.Seconds())
			got := must(s.books.Settle(ask, found))
			s.books.Ended(ask)
			if got.Note == accounts.NoteInDoubt {
				inDoubt, wasInDoubt = inDoubt+1, true
			} else {
				settled++
			}
			if short += s.settle(s.ask("true"), began, lasted).Paid - got.Paid; short < 0 || short > 0 && !wasInDoubt {
				t.Fatalf("in history %d, a closure that began at %v was paid %+v", history, began, got)
			}
		}
	}
	if inDoubt == 0 || settled < inDoubt {
		t.Errorf("%d claims were settled, and %d were not", settled, inDoubt)
	}
}
