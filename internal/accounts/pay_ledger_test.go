package accounts_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The owner's claims make one unbroken run of closures. Each is 40 hours after the last, so every other one is paid.
func TestAnOwnerCannotMakeItsLedgerTooDear(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	s.forgetful = false
	s.create("p", fmt.Sprintf(`"cover":{"from":"2000-01-01T00:00:00Z"},"askers":["claimant"],"holder":"%x"`, publicOf("ada")))
	nth := func(n int) time.Duration { return -40 * time.Hour * time.Duration(n) }
	ask, paid := s.ask("p"), int64(0)
	var first, last accounts.Settlement
	for n := range 2048 {
		last = must(s.settleOn(ask, closed(ask, nth(n), 60)))
		if paid += last.Paid; n == 0 {
			first = last
		}
	}
	if paid != 1024*100 || last.Work < 100*first.Work {
		t.Errorf("it paid %d; its first claim took %v, and its last %v", paid, first.Work, last.Work)
	}
	if s.books.Accounts["insurer"].Asking < s.now.Clock+1000*last.Work {
		t.Errorf("its owner owes only %v", s.books.Accounts["insurer"].Asking-s.now.Clock)
	}
	s.pass(time.Hour)
	s.want(accounts.Forbidden, s.request("insurer", record.Ask, "p", "{}"))

	s.want(taken, s.request("claimant", record.Ask, "p", "{}"))
	s.want(taken, s.requestBy(record.HolderName(publicOf("ada")), "ada", record.Ask, "p", "{}"))
	for i, ask := range s.drain() {
		if got := s.settle(ask, nth(2048), 60*float64(1+i)); got.Paid != 100 {
			t.Errorf("the claim of %s was paid %+v", ask.App, got)
		}
	}
	if owner := s.books.Accounts["insurer"]; owner.Holders.Asking >= s.now.Clock+last.Work || owner.Building < s.now.Clock+last.Work {
		t.Errorf("at %v, its holders owe until %v, and it owes until %v for building", s.now.Clock, owner.Holders.Asking, owner.Building)
	}
}

// No final finding is left out, so what is open must count too.
func TestAnOwnersOpenQuestionsCountTowardItsLedger(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	s.create("p", `"askers":["claimant"]`)
	for payout := range 63 {
		s.want(taken, s.request("insurer", record.Amend, "p", fmt.Sprintf(`{"params":{"payout":%d}}`, payout)))
	}
	var last *accounts.Ask
	for range 2048 / 64 {
		last = s.ask("p")
	}
	s.pass(time.Minute)
	s.want(accounts.Full, s.request("insurer", record.Ask, "p", "{}"))
	s.want(taken, s.request("claimant", record.Ask, "p", "{}"))
	s.books.Closed(last)
	s.want(taken, s.request("insurer", record.Ask, "p", "{}"))
}

func TestAClaimThatAwardsNothingLeavesTheLedgerAlone(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.pass(30 * day)
	s.pays(100, "p", day, 60)
	ask := s.ask("p")
	before := record.Encode(s.books.Contract("p"))
	if got := s.settle(ask, day, 10); got.Work != 0 || got.Basis.Ledger != nil || string(record.Encode(s.books.Contract("p"))) != string(before) {
		t.Errorf("it came to %+v", got)
	}
}

// A heavyLedger is a policy that was renewed at dawn + 1 day, ten years ago. A closure is awarded its hours, and those within an hour are one.
type heavyLedger struct {
	*stage
	open *accounts.Ask
}

var hourlyClosure = strings.NewReplacer("within: 2h", "within: 1s", "within: 72h", "within: 1h", "answer.hours > 100.0 ? 2 * params.payout", "answer.hours > 100.0 ? int(answer.hours)")

func newHeavyLedger(t testing.TB, parties string) heavyLedger {
	s := bareStage(t)
	s.want(taken, s.request("insurer", record.Publish, "", hourlyClosure.Replace(closure)))
	s.create("p", `"cover":{"until":`+in(day)+`}`+parties)
	s.want(taken, s.request("insurer", record.Renew, "p", `{"until":`+in(9000*day)+`}`))
	s.pass(3650 * day)
	return heavyLedger{s, s.ask("p")}
}

// findDearly enters the nth of a run of losses around the renewal. Each greater one before it rules out a greater one after it.
func (h heavyLedger) findDearly(n int) accounts.Settlement {
	began, hours := day-time.Hour+time.Duration(n+1)*time.Second, float64(1000+n)
	if n%2 == 1 {
		began, hours = began+time.Hour, float64(9000-2*n)
	}
	return must(h.settleOn(h.open, closed(h.open, began, hours)))
}

// findVaguely enters a loss that began between two times.
func (h heavyLedger) findVaguely(first, last time.Duration) accounts.Settlement {
	vague := must(h.open.Case.Template().ParseResult(fmt.Appendf(nil, `{"began":{"at_least":%s,"at_most":%s},"hours":9999}`, in(first), in(last))))
	return must(h.settleOn(h.open, vague))
}

// mayAsk waits until no ration is in the way.
func (h heavyLedger) mayAsk(r record.Request) bool {
	h.pass(time.Hour)
	return h.books.Vet(&r, h) == nil
}

// wantBounded has somebody ask for as long as it may, and then checks what one claim takes of any block. No run of losses is long, until that claim's vague date joins them all.
func (h heavyLedger) wantBounded(asks func() record.Request) {
	for n := range 20000 {
		must(h.settleOn(h.open, closed(h.open, 2*day+time.Duration(n)*2*time.Hour, 60)))
	}
	for n := 0; n < 300 && h.mayAsk(asks()); n++ {
		h.findDearly(n)
	}
	if work := h.findVaguely(day, 3000*day).Work; work > 25*time.Millisecond {
		h.t.Errorf("one claim took %v", work)
	}
	// The joined ledger still pays a greater loss its difference, and a new one in full.
	for began, want := range []int64{1000 - 100, 1000} {
		if got := must(h.settleOn(h.open, closed(h.open, 2*day+time.Duration(began)*3100*day, 1000))); got.Paid != want || got.Work > 25*time.Millisecond {
			h.t.Errorf("a later claim was paid %d, and took %v; want %d", got.Paid, got.Work, want)
		}
	}
}

func TestAnOwnerCannotMakeItsLedgerTooDearWithOneVagueLoss(t *testing.T) {
	t.Parallel()
	h := newHeavyLedger(t, "")
	h.wantBounded(func() record.Request { return h.request("insurer", record.Ask, "p", "{}") })
}

// The payer has named a key of its own as the holder, and waits out that key's ration.
func TestAPayerThatIsItsOwnHolderCannotMakeItsLedgerTooDear(t *testing.T) {
	t.Parallel()
	h := newHeavyLedger(t, fmt.Sprintf(`,"holder":"%x"`, publicOf("ada")))
	h.wantBounded(func() record.Request {
		return h.requestBy(record.HolderName(publicOf("ada")), "ada", record.Ask, "p", "{}")
	})
}
