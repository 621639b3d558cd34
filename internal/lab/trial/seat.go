package trial

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/solo"
)

// A seat is one member's part in a trial.
type seat struct {
	solo.Seat

	ruled   contract.Ruled
	fault   error           // of the contract, in that ruling
	own     contract.Answer // zero if it came to none
	opinion Opinion

	reading, checking Cost // of its answer, and of the same as a watch's check
}

// noAnswer is the field on which a seat differs if it has nothing to compare.
const noAnswer = "no answer"

// answer has the seat give its own answer, with the words that no rule checks.
func (s *seat) answer(ctx context.Context) {
	matter, template := s.Matter(nil), s.Asked.Template()
	vote, err := s.Sit(ctx, matter)
	s.reading = s.Cost
	if err == nil {
		err = s.rule(vote)
	}
	if err != nil {
		s.opinion.Error = err.Error()
		return
	}
	wording := s.Reveal(matter).Explanation.Wording
	s.own = template.Reworded(s.ruled.Shown, wording)
	if worded, err := template.ParseAbridged(wording); err == nil {
		s.own, _ = template.WithTextOf(s.own, worded)
	}
	s.own = s.Asked.Resolve(s.own)
	s.checking = s.Check(ctx)
}

// rule works out what a count would make of the seat's vote, and fails if that would wait.
func (s *seat) rule(packed record.Vote) error {
	vote, err := s.Asked.Template().UnpackVote(packed)
	if err != nil {
		return err
	}
	s.ruled, s.fault = s.Asked.RuleVote(vote, nil, true)
	if s.ruled.Waits {
		return errors.New("a site that is unheard could change the award")
	}
	return nil
}

// vote returns the field on which the seat differs from another's answer, or "" if they agree.
func (s *seat) vote(ctx context.Context, other contract.Answer) (field string) {
	if other.IsZero() || s.own.IsZero() {
		return noAnswer
	}
	field, err := s.Asked.Differs(other, s.own)
	if err != nil {
		s.opinion.Error = err.Error()
		return "award"
	}
	judgments := s.Asked.Judgments(other, s.own)
	if field != "" || len(judgments) == 0 {
		return field
	}
	field = judgments[0].Field
	vote, err := s.Sit(ctx, s.Matter([]contract.Answer{other}))
	if err != nil {
		s.opinion.Error = fmt.Sprintf("judging %s: %v", field, err)
	} else if vote[0] == 1 {
		return ""
	}
	return field
}
