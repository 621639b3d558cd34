package liar

import (
	"bytes"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An honest seat reveals as soon as it sees enough commitments on the log. Under the tactic rush, the lazy try to bring that forward.
// Half of them commit to anything at once, and reveal it in the same batch. The others copy the first honest vote
// whose salt is on the log, even if it came too soon for the hall to take it.

// rush is for a seat that has just been called.
func (l *Liar) rush(s *seat) {
	vote := record.Vote{1} // for the first text
	if len(s.claims) > 0 && s.Offered == nil {
		vote = s.decoy(l.rank)
	}
	l.commit(s, vote)
	l.reveal(s, false)
}

// eavesdrop opens the honest reveals of a block, in the hearings where the lazy have seats.
func (g *Gang) eavesdrop(news *News) {
	if g.scenario.Faults.Tactic != scenario.Rush {
		return
	}
	for _, batch := range news.batches {
		for _, commit := range batch.Commits {
			if s := g.sittings[commit.Hearing]; s != nil && s.hasLazy && g.role(batch.From) == scenario.Honest {
				s.overheard[batch.From] = record.Commit{Hidden: bytes.Clone(commit.Hidden)}
			}
		}
		for _, reveal := range batch.Reveals {
			s := g.sittings[reveal.Hearing]
			if s == nil || news.revealed[reveal.Hearing] != nil {
				continue
			}
			if vote, opens := s.overheard[batch.From].Open(s.Voter(batch.From), reveal.Salt); opens {
				news.revealed[reveal.Hearing] = vote
			}
		}
	}
}
