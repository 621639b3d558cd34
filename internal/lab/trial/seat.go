package trial

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
)

// A seat is one member's work on one case. It leads and votes as package judge
// does when nothing is late and no page changes.
type seat struct {
	meter
	asked *contract.Case
	brief contract.Brief

	readings []contract.Answer // of the pages that it could read
	judged   map[contract.Judgment]bool
	own      contract.Answer // zero if it read too few
	opinion  Opinion
}

// noAnswer is the field on which a seat differs if it has nothing to compare.
const noAnswer = "no answer"

func (s *seat) read(ctx context.Context, pages []judge.Page) {
	for _, page := range pages {
		reading := Reading{Source: page.URL}
		reply, err := s.ask(ctx, &judge.Call{Template: s.asked.Template(), Prompt: s.brief.Prompt, Pages: []judge.Page{page}})
		if err != nil {
			reading.Error = err.Error()
			s.opinion.Error = reading.Error
		} else {
			reading.Answer, reading.Passage = reply.Answer.JSON(), reply.Passages[0]
			s.readings = append(s.readings, reply.Answer)
		}
		s.opinion.Readings = append(s.opinion.Readings, reading)
	}
	s.own = s.conclude(ctx)
}

// conclude returns an answer that a quorum of readings bears out, or else that the sources conflict.
func (s *seat) conclude(ctx context.Context) contract.Answer {
	for i, answer := range s.readings {
		if _, err := s.asked.Award(answer); err != nil {
			return answer // The contract is at fault, and its author should see that first.
		}
		behind := 1
		for _, other := range s.readings[i+1:] {
			if behind < s.brief.Quorum && s.differs(ctx, answer, other) == "" {
				behind++
			}
		}
		if behind >= s.brief.Quorum {
			return answer
		}
	}
	if len(s.readings) < len(s.brief.Sources) {
		return contract.Answer{} // A validator would wait for the rest.
	}
	return contract.SourcesConflict
}

// vote returns the field on which the seat dissents from a proposal, or "" if it agrees.
func (s *seat) vote(ctx context.Context, proposal contract.Answer) (field string) {
	switch {
	case proposal.IsZero() || s.own.IsZero():
		return noAnswer
	case proposal.Inconclusive() == contract.SourcesConflict.Inconclusive():
		return s.differs(ctx, proposal, s.own)
	}
	behind := 0
	for _, reading := range s.readings {
		if differs := s.differs(ctx, proposal, reading); differs != "" {
			field = cmp.Or(field, differs)
		} else if behind++; behind >= s.brief.Quorum {
			return ""
		}
	}
	// What it would itself have proposed says more than one odd page does.
	return cmp.Or(s.differs(ctx, proposal, s.own), field)
}

func (s *seat) differs(ctx context.Context, proposed, own contract.Answer) string {
	comparison, err := s.asked.Compare(proposed, own)
	if err != nil {
		s.opinion.Error = err.Error()
		return "award"
	}
	for _, judgment := range comparison.Judgments {
		yes, known := s.judged[judgment]
		if !known {
			reply, err := s.ask(ctx, &judge.Call{Template: s.asked.Template(), Judgment: judgment})
			if err != nil {
				s.opinion.Error = fmt.Sprintf("judging %s: %v", judgment.Field, err)
			}
			yes, s.judged[judgment] = reply.Yes, reply.Yes
		}
		if !yes {
			return judgment.Field
		}
	}
	return comparison.Differs
}
