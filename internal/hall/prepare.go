package hall

import (
	"github.com/tallyhall/tallyhall/internal/record"
)

// Prepared is the part of a block's work that no record can change the outcome
// of: parsing and pricing an answer. It saves time, and nothing else.
type Prepared struct {
	proposals map[*record.Proposal]*Proposal
}

// Prepare does that work for the next block, and changes nothing. A node can
// thus call it while the block is still being voted on.
func (h *Hall) Prepare(batches []record.Verified) Prepared {
	p := Prepared{map[*record.Proposal]*Proposal{}}
	answered := map[*Ballot]bool{} // a leader gets one evaluation, as in Apply
	for _, batch := range batches {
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

func (p Prepared) admit(q *Question, offer *record.Proposal) (*Proposal, error) {
	if proposal := p.proposals[offer]; proposal != nil {
		return proposal, nil
	}
	return q.admit(*offer)
}
