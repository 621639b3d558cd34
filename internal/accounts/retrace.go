package accounts

import (
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
)

// After a divergence, the books start from a checkpoint and take again what the network has sealed since:
// the requests that have receipts, and the results. The work that time alone brings waits until the network runs again.

// Reach moves on to a later block, and does none of the work of [Books.Begin].
func (b *Books) Reach(now Now) {
	b.forgetIdle(recentContracts)
	b.Now = now
}

// Regreet takes again the model that a batch names, since results are sealed with that.
func (b *Books) Regreet(batch *record.Batch) {
	if batch.Hello && b.isMember(batch.From) {
		b.noteModel(batch)
	}
}

// Forgive clears every debt for work, as an upgrade does.
func (b *Books) Forgive() {
	b.TurnsOwed = 0
	for _, a := range b.Accounts {
		a.Asking, a.Holders.Asking, a.Building = 0, 0, 0
	}
}

// Retake takes a request again if the network took it, which wasTaken tells from the reply that it would have now.
// Nothing is charged for it, and nobody lacks room. It reports whether the request has been taken.
func (b *Books) Retake(r *record.Request, questions Questions, wasTaken func(Reply) bool) bool {
	defer func(most int) { b.settings.MaxOpen = most }(b.settings.MaxOpen)
	b.settings.MaxOpen = math.MaxInt32
	v := &requestState{Request: r, readRequest: read(r), questions: questions}
	apply, refusal := b.probe(v)
	reply := Reply{Request: v.digest, Kind: r.Kind, Question: v.question, Bound: v.bound, Period: v.period}
	isSigned := v.key.Public == nil || b.host.Signed(r, v.key.Public) // A validator's own has no signature but its batch's.
	if refusal != nil || !isSigned || !wasTaken(reply) {
		return false
	}
	if apply != nil {
		apply()
	}
	return true
}

// SettleAs is [Books.Settle] for a result that has been sealed. If these books would pay another sum, they record the one that was paid.
func (b *Books) SettleAs(ask *Ask, found contract.Ruled, paid int64) {
	defer func(clock time.Duration) { b.Now.Clock = clock }(b.Now.Clock)
	b.leaveLine(ask.Owner, func(reckoning) bool { return true })
	settled, _ := b.Settle(ask, found) // If the contract fails now, it has paid nothing.
	for settled.Wait > 0 {
		b.Now.Clock += settled.Wait
		settled, _ = b.Settle(ask, found)
	}
	more := paid - settled.Paid
	if more == 0 {
		return
	}
	c, _ := b.borrow(ask.Contract)
	c.History[found.Ruling.Terms].Paid += more
	if c.Ledger != nil {
		c.Ledger = new(*c.Ledger)
		c.Ledger.Paid += more
	} else if ask.Case.Template().Sole() {
		had := payout.Tally{Awarded: found.Ruling.Award}
		if c.Had != nil {
			had = *c.Had
		}
		had.Paid += more
		had.Owed = max(had.Owed, had.Paid)
		c.Had = &had
	}
	b.store(c)
}

// PlaceThrough counts a contract's positions up to this one as handed out.
func (b *Books) PlaceThrough(contract string, position uint64) {
	if placed := b.count(contract, 0, 0, 0).Positions; placed < position {
		b.count(contract, position-placed, 0, 0)
	}
}
