package accounts

import "github.com/tallyhall/tallyhall/internal/record"

// Earlier rules let a move change a past limit or an aggregate deductible, if the claimant's side consented. A ledger cannot follow that.

// dropStaleProposal drops a move that was proposed under earlier rules, if today's would refuse it once it had its consents.
func (b *Books) dropStaleProposal(c *Contract) {
	if c.Proposal == nil {
		return
	}
	m, refused := b.readMove(c, c.Proposal.Move)
	if refused == nil && m.Holder == "" {
		refused = m.apply(b, new(requestState), new(c.copy()), b.Now.Unix)
	}
	if refused != nil && refused.Code == Conflict {
		c.Proposal = nil
	}
}

// MovedThePast reports whether a move under earlier rules changed a limit, or an aggregate deductible, whose cover had begun. The newest edition's then count.
func (b *Books) MovedThePast(c *Contract) bool {
	for i, ended := range c.Moves {
		m, before := &moving{from: b.Template(ended.Template), to: b.Template(c.Template)}, c.Under(record.Edition{Moves: i}).copy()
		before.History = before.History[:len(ended.Params)]
		if before.setLimits(m.from.parsed) == nil && m.keepsThePast(&before, new(c.copy()), ended.Ends()) != nil {
			return true
		}
	}
	return false
}
