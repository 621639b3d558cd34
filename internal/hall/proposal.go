package hall

import (
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// onProposal takes the leader's first word, and tells the committee.
func (h *Hall) onProposal(from record.Validator, p *record.Proposal) {
	b := h.ballots.find(p.Ballot)
	if b == nil || b.Kind != CommitteeBallot || b.round.Leader != from {
		return
	}
	q, r := b.question, b.round
	if r.Proposal != nil {
		if second, err := q.asCase.Template().ParseAbridged(p.Answer); err != nil || string(second.JSON()) != string(r.Proposal.Answer) {
			h.convict(from, "two proposals", b.ID, r.Proposal.At.Height, p.Answer[:min(len(p.Answer), record.MaxAnswer)])
		}
		return
	}
	proposal, err := h.prepared.admit(q, p)
	if err != nil {
		// Only those who judge a question work out its prompt and sources, so a
		// leader who cannot makes an empty proposal, and then everyone checks.
		if _, failure := q.asCase.Brief(); failure != nil {
			h.giveUp(q, "the contract failed: "+failure.Error())
			return
		}
		h.nextRound(q, BadProposal, err.Error())
		return
	}
	r.Proposal, proposal.At = proposal, h.At
	h.noteReading(b)
	for i := range b.Seats {
		h.expectCommit(b, &b.Seats[i])
	}
	b.Due, b.Stalled, b.touched = 0, 0, true
	h.changed(q)
}

// admit checks a proposal against the contract, and works out its award.
func (q *Question) admit(p record.Proposal) (*Proposal, error) {
	if len(p.Answer) > record.MaxAnswer || len(p.Evidence) > record.MaxEvidence ||
		slices.ContainsFunc(p.Evidence, func(e record.Evidence) bool {
			return len(e.Passage) > record.MaxPassage
		}) {
		return nil, fmt.Errorf("the proposal or its evidence is out of bounds")
	}
	answer, err := q.asCase.Template().ParseAbridged(p.Answer)
	if err != nil {
		return nil, err
	}
	award, err := q.asCase.Award(answer)
	if err != nil {
		return nil, err
	}
	canonical := answer.JSON()
	return &Proposal{
		Answer: canonical, Award: award, Evidence: p.Evidence,
		parsed: answer, digest: record.ProposalDigest(q.ID, canonical),
	}, nil
}
