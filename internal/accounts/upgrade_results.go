package accounts

import (
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// An upgrade fills each ledger from its policy's final results, which are sealed, and not from the tallies that earlier
// rules kept. Each result is entered once, in its order. It counts for the award that it shows, and never for more.

// loadResults gives a policy what it has been awarded. It reports whether it could read every result that was paid.
func (b *Books) loadResults(c *Contract, p *stream.Policy) (isWhole bool) {
	switch template := b.Template(c.Template).parsed; {
	case template.PaysByIncident():
		return len(p.Results) == 0 || b.replay(c, p.Results, p.Arrears)
	case template.Sole() && p.Sole != nil:
		c.Had = &payout.Tally{Awarded: p.Sole.Award}
		for _, r := range p.Results {
			c.Had.Paid = plus(c.Had.Paid, r.Paid)
		}
		c.Had.Owed = plus(c.Had.Paid, p.Sole.Withheld)
		b.loadProvisional(p)
	}
	return true
}

// replay counts arrears as paid, since their payer was told to settle them. The caller stores the policy.
func (b *Books) replay(c *Contract, results []stream.Result, arrears int64) (isWhole bool) {
	l, paid, last := b.ledgerOf(c), make([]int64, len(c.History)), 0
	isWhole = true
	for _, r := range results {
		f, err := b.lossOfResult(c, r)
		if r.Paid > 0 && len(l.EntriesOf(f)) == 0 {
			f, isWhole = b.asPaid(c, l, f, r), isWhole && err == nil
		}
		l.Claim(f)
		paid[r.Revision], last = plus(paid[r.Revision], r.Paid), r.Revision
	}
	paid[last] = plus(paid[last], arrears)
	if !b.paysByThePiece(c) { // Such a ledger counts the awards that settle.pay has been given, and not the money.
		l.Carry(paid, b.Now.Unix/1000)
	}
	if l.Longest > 0 || l.Paid > 0 {
		b.keepLedger(c, l)
	}
	return isWhole
}

// lossOfResult returns a result as a ledger takes it. Under any other version that could count, it is worth what they award its answer, up to its own award.
func (b *Books) lossOfResult(c *Contract, r stream.Result) (ledger.Finding, error) {
	template := b.Template(r.Template).parsed
	answer, err := template.ParseResult(r.Answer)
	if err != nil {
		return ledger.Finding{}, err
	}
	// A result does not say when its loss was first seen reported, which is seldom long after the question.
	ask := &Ask{Contract: c.ID, Unix: r.AskedAt, Seen: r.AskedAt, Version: len(c.History), Edition: c.Edition(c.movesBefore(r))}
	ask.Args = r.Args
	if ask.Case, err = c.Case(template, ask); err != nil {
		return ledger.Finding{}, err
	}
	found := contract.Ruled{Answer: answer, Shown: answer, Began: template.Span(answer), Ruling: contract.Ruling{Award: r.Award, Terms: r.Revision}}
	for _, earlier := range ask.Case.Earlier(answer) {
		if earlier.Terms != r.Revision {
			found.Earlier = append(found.Earlier, contract.Ruling{Award: min(earlier.Award, r.Award), Terms: earlier.Terms})
		}
	}
	f, _, err := b.lossOn(c, ask, found)
	f.RunsOn = 0 // Earlier rules have paid the losses that followed it, and those payments must not become a surplus.
	return f, err
}

// movesBefore returns the edition that a result was asked under: the one that it names, or else the newest at that time.
func (c *Contract) movesBefore(r stream.Result) (moves int) {
	if _, named := cutEdition(r.Args); named != nil {
		e, _ := c.editionFor(r.Args) // It may have been replaced since.
		return e.Moves
	}
	for moves < len(c.Moves) && (c.Moves[moves].At <= r.AskedAt || c.Moves[moves].Template != r.Template) {
		moves++
	}
	for moves > 0 && c.Under(c.Edition(moves)).Template != r.Template { // It was asked in the block of a move, and before it.
		moves--
	}
	return moves
}

// asPaid mends a finding that was paid, and that today's rules would not count. It takes any edition's word, and then, if it must,
// only the part of the span that the paying version covers. If the ledger lacked the loss, it could be paid again once a surplus is forgiven.
func (b *Books) asPaid(c *Contract, l *ledger.Ledger, f ledger.Finding, r stream.Result) ledger.Finding {
	f.Judges = nil
	if len(l.EntriesOf(f)) > 0 {
		return f
	}
	template := b.Template(c.Template)
	cover, beginningFrom := c.Covers(template, len(c.History))[r.Revision], c.beginnings(template.parsed)
	f.Lo, f.Hi = max(f.Lo, beginningFrom(cover.From)), min(f.Hi, beginningFrom(cover.Until)-1)
	if f.Lo > f.Hi {
		return ledger.Finding{}
	}
	return f
}

// Balance returns how much more a policy that pays by the incident owes than it has paid. That is 0, but for one
// that earlier rules paid. Later claims bring what is owed, and a surplus counts against the losses from before the upgrade.
func (c *Contract) Balance() int64 {
	if c.Ledger == nil {
		return 0
	}
	return c.Ledger.Owed - c.Ledger.Paid
}

// loadProvisional notes the one award of a policy that pays once, if earlier rules gave it on bounds.
func (b *Books) loadProvisional(p *stream.Policy) {
	for _, r := range slices.Backward(p.Results) {
		if !p.IsRefined && (r.Paid > 0 || !strings.Contains(r.Note, payout.AlreadyPaid)) {
			b.noteProvisional(p.ID, provisional{Ruling: contract.Ruling{Award: r.Award, Terms: r.Revision, Note: r.Note}, Args: r.Args, Answer: r.Answer})
			return
		}
	}
}
