package accounts

import (
	"strings"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/payout"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A replayed is a final result of earlier rules.
type replayed struct {
	Ask   *Ask // with its Case, and when it was Seen
	Found contract.Ruled
}

// replay fills the ledger of a policy that an upgrade carries, from its final results in their order. Each revision must have
// its limit, and the money that was paid under it. It returns what the policy now owes in all, and what it has paid. The caller stores it.
func (b *Books) replay(c *Contract, results []replayed) (owed, paid int64) {
	l := b.ledgerOf(c)
	for _, r := range results {
		f, _, _ := b.lossOn(c, r.Ask, r.Found) // Terms that fail count for nothing.
		l.Claim(f)
	}
	byRevision := make([]int64, len(c.History))
	for i, r := range c.History {
		byRevision[i] = r.Paid
	}
	if !b.paysByThePiece(c) { // Such a ledger counts the awards that settle.pay has been given, and not the money.
		l.Carry(byRevision, b.Now.Unix/1000)
	}
	if l.Longest > 0 || l.Paid > 0 {
		b.keepLedger(c, l)
	}
	return l.Owed, l.Paid
}

// loadResults gives a policy what it has been awarded.
func (b *Books) loadResults(c *Contract, p *stream.Policy) {
	template := b.Template(c.Template).parsed
	if template.Sole() && len(p.Incidents) > 0 {
		c.Had = c.soleTally(p.Incidents[0])
	}
	if !template.PaysByIncident() {
		return
	}
	var results []replayed
	for _, r := range p.Results {
		if one, ok := b.replayedOf(c, r); ok {
			results = append(results, one)
		}
	}
	b.replay(c, results)
}

// soleTally returns what a policy that pays once has had.
func (c *Contract) soleTally(in stream.Incident) *payout.Tally {
	had := new(payout.Tally)
	if in.Payments != nil {
		for _, s := range in.Payments.Portions {
			*had = had.With(payout.Payment{Due: s.Had.Awarded, Owed: s.Had.Owed, Paid: s.Had.Paid})
		}
		return had
	}
	for _, r := range c.History {
		had.Paid = plus(had.Paid, r.Paid)
	}
	had.Awarded, had.Owed = in.Award, had.Paid
	for _, w := range in.Withheld {
		had.Owed = plus(had.Owed, w.Sum)
	}
	return had
}

// replayedOf takes a result to have been asked under the latest edition that has its template.
func (b *Books) replayedOf(c *Contract, r stream.Result) (_ replayed, ok bool) {
	moves := len(c.Moves)
	for moves > 0 && c.Under(c.Edition(moves)).Template != r.Template {
		moves--
	}
	template := b.Template(r.Template).parsed
	ask := &Ask{Contract: c.ID, Unix: b.Now.Unix, Version: len(c.History), Edition: c.Edition(moves)}
	ask.Args = r.Args
	answer, err := template.ParseResult(r.Answer)
	if err != nil || r.Revision < 0 || r.Revision >= len(c.History) || strings.Contains(r.Note, payout.NewEdition) {
		return replayed{}, false
	}
	ask.Case, err = c.Case(template, ask)
	found := contract.Ruled{Answer: answer, Shown: answer, Began: template.Span(answer), Ruling: contract.Ruling{Award: r.Award, Terms: r.Revision}}
	return replayed{Ask: ask, Found: found}, err == nil
}
