package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// An oldClaim is a final result of earlier rules, on a strike that began some hours from the founding.
type oldClaim struct {
	hour        time.Duration
	award, paid int64
}

// claimedBefore returns a policy whose cover began 20 days before the founding, with some results.
func claimedBefore(claims ...oldClaim) *stream.Policy {
	p := oldPolicy("p", oldRevision(record.Create, -20*ledgerDay, endless, oldTerms, freshState))
	for _, c := range claims {
		settled(p, 0, stream.Result{Answer: []byte(strikeAt(c.hour)), Award: c.award, Paid: c.paid})
		p.History[0].Paid += c.paid
	}
	return p
}

func (r removal) wantBalance(want int64) {
	r.t.Helper()
	if got := r.hall.Books().Peek("p").Balance(); got != want {
		r.t.Errorf("it owes %d more than it has paid, want %d", got, want)
	}
}

func TestLossesThatEarlierRulesJoinedArePaidByTheNextClaim(t *testing.T) {
	t.Parallel()
	r := newCarried(t)
	r.carry(claimedBefore(oldClaim{-240, 1000, 1000}, oldClaim{-300, 1000, 0}, oldClaim{-180, 1000, 0}))
	r.wantBalance(1000)
	r.skipTo(30 * ledgerDay)
	r.wantPaid(1, -300, 1000)
	r.wantPaid(1, -180, 0)
	r.wantPaid(1, -240, 0)
	r.wantBalance(0)
}

func TestASurplusOfEarlierRulesCutsNoLaterLossAndPassesNoLimit(t *testing.T) {
	t.Parallel()
	r := newCarried(t)
	r.carry(claimedBefore(oldClaim{-300, 100, 100}, oldClaim{-240, 1000, 900}, oldClaim{-180, 1000, 1000}))
	r.wantBalance(-900)
	r.skipTo(30 * ledgerDay)
	r.wantPaid(1, -240, 0)
	r.wantPaid(1, 200, 1000)
	r.wantPaid(1, -240, 0)
	r.wantPaid(1, -180, 0)
	r.wantPaid(1, 400, 500) // The limit is 3,500.
	r.wantPaid(1, 600, 0)
}

// The day began before the cover, and a claim that gives the hour comes only after a later loss has forgiven any surplus.
func TestAPaidLossThatTodaysRulesWouldDoubtIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	r, p := newCarried(t), claimedBefore()
	day := `{"at_least":` + insuredAt(-20*ledgerDay-12*time.Hour) + `,"at_most":` + insuredAt(-20*ledgerDay+12*time.Hour) + `}`
	r.carry(settled(p, 0, stream.Result{Answer: []byte(`{"began":` + day + `,"hours":60}`), Award: 1000, Paid: 1000}))
	r.wantBalance(0)
	r.skipTo(30 * ledgerDay)
	r.wantPaid(1, 200, 1000)
	r.wantPaid(1, -20*24+1, 0)
}

func TestAPolicyWithAPaidResultThatCannotBeReadNeedsAMove(t *testing.T) {
	t.Parallel()
	r := newCarried(t)
	r.carry(settled(claimedBefore(), 0, stream.Result{Answer: []byte(`{"began":"one day","hours":60}`), Award: 1000, Paid: 1000}))
	r.skipTo(30 * ledgerDay)
	r.wantTold(r.tryClaim("p", strikeAt(-100)), "more may be owed")
}

func TestAMoveOfEarlierRulesThatChangesAPastLimitIsDroppedOrListed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		params       string
		changesLimit bool
	}{"the limit": {`{"cover":100,"feed":"new"}`, true}, "the sources": {`{"feed":"new"}`, false}} {
		r, proposing, moved := newCarried(t), claimedBefore(), claimedBefore()
		proposing.Proposal = &stream.Proposal{Move: []byte(`{"template":"strike","params":` + c.params + `,"earlier":"replace"}`), Waiting: []string{"claimant"}}
		moved.ID, moved.Moves = "moved", []stream.Move{{At: founded.UnixMilli(), From: founded.UnixMilli(), Earlier: "replace", Template: "strike", Params: [][]byte{[]byte(oldTerms)}}}
		moved.History[0].Params = []byte(strings.Replace(oldTerms, "old", "new", 1))
		if c.changesLimit {
			moved.History[0].Params = []byte(strings.Replace(cutTerms, "old", "new", 1))
		}
		r.carry(proposing, moved)
		books := r.hall.Books()
		if isDropped, isListed := books.Peek("p").Proposal == nil, books.MovedThePast(books.Peek("moved")); isDropped != c.changesLimit || isListed != c.changesLimit {
			t.Errorf("a move of %s: the proposal is dropped: %v; the policy that took it is listed: %v", name, isDropped, isListed)
		}
	}
}
