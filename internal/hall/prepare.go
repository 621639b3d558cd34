package hall

import (
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Prepared is the part of a block's work that no record can change the outcome
// of: parsing, pricing an answer, and hashing. It saves time, and nothing else.
type Prepared struct {
	batches   map[*record.Batch]batchID
	cases     map[*record.Request]*contract.Case
	proposals map[*record.Proposal]*Proposal
}

// Prepare does that work for the next block, and changes nothing. A node can
// thus call it while the block is still being voted on.
func (h *Hall) Prepare(batches []record.Verified) Prepared {
	p := Prepared{map[*record.Batch]batchID{}, map[*record.Request]*contract.Case{}, map[*record.Proposal]*Proposal{}}
	answered := map[*Ballot]bool{} // a leader gets one evaluation, as in Apply
	for _, batch := range batches {
		if len(batch.Requests) > 0 {
			p.batches[batch.Batch] = carriageOf(batch.Batch)
		}
		for i := range batch.Requests {
			if r := &batch.Requests[i]; r.Kind == record.Ask && h.Contracts[r.Subject] != nil {
				p.cases[r], _ = h.Contracts[r.Subject].terms.Ask(r.Body)
			}
		}
		for i := range batch.Proposals {
			offer := &batch.Proposals[i]
			if b := h.ballots.find(offer.Ballot); b != nil && b.round.Leader == batch.From && b.round.Proposal == nil && !answered[b] {
				answered[b] = true
				p.proposals[offer], _ = b.question.admit(*offer)
			}
		}
	}
	return p
}

func (p Prepared) carriage(batch *record.Batch) batchID {
	if id, ok := p.batches[batch]; ok {
		return id
	}
	return carriageOf(batch)
}

func (p Prepared) ask(c *Contract, r *record.Request) (*contract.Case, error) {
	if asCase := p.cases[r]; asCase != nil {
		return asCase, nil
	}
	return c.terms.Ask(r.Body)
}

func (p Prepared) admit(q *Question, offer *record.Proposal) (*Proposal, error) {
	if proposal := p.proposals[offer]; proposal != nil {
		return proposal, nil
	}
	return q.admit(*offer)
}
