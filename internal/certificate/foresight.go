package certificate

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Foresight is work that was done on a vote before its block was decided. It holds only what pure functions gave,
// and serves only the very case that they were given. So it changes when that work is done, and nothing else.
type Foresight struct {
	vote   contract.Vote
	asCase *contract.Case
	work   time.Duration

	isRuled bool // patiently, and against no answer
	ruled   contract.Ruled
	failure error
}

// A Foreseer takes votes as a hearing would, and leaves that as it is. The zero value is ready for [Foreseer.Begin].
type Foreseer struct {
	h       Hearing
	asCase  *contract.Case
	isFirst bool
}

// Begin turns to a hearing that is not on wordings, and to the case that its votes will probably be counted for.
// isFirst says that they will be ruled on against no answer.
func (f *Foreseer) Begin(h *Hearing, c *contract.Case, isFirst bool) {
	f.h.Votes, f.h.said, f.h.packed = append(f.h.Votes[:0], h.Votes...), append(f.h.said[:0], h.Said(c.Template())...), f.h.packed[:0]
	f.asCase, f.isFirst = c, isFirst
}

// Take returns nil for a vote that the hearing will not have to unpack.
func (f *Foreseer) Take(vote record.Vote) *Foresight {
	known := len(f.h.Votes)
	place := f.h.Take(f.asCase.Template(), vote)
	if place <= known || f.h.said[known].Twin < known {
		return nil
	}
	seen := &Foresight{vote: f.h.said[known].Vote, asCase: f.asCase, isRuled: f.isFirst}
	seen.work = f.asCase.VoteWork(seen.vote)
	if f.isFirst {
		seen.ruled, seen.failure = f.asCase.RuleVote(seen.vote, nil, true)
	}
	return seen
}

// Work is [contract.Case.VoteWork].
func (s Said) Work(c *contract.Case) time.Duration {
	if s.foreseen != nil && s.foreseen.asCase == c {
		return s.foreseen.work
	}
	return c.VoteWork(s.Vote)
}

// Rule is [contract.Case.RuleVote]. Patience matters only to a vote that would wait.
func (s Said) Rule(c *contract.Case, against *contract.Ruled, patient bool) (contract.Ruled, error) {
	if f := s.foreseen; f != nil && f.asCase == c && f.isRuled && against == nil && !f.ruled.Waits {
		return f.ruled, f.failure
	}
	return c.RuleVote(s.Vote, against, patient)
}
