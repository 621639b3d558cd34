package trial

import (
	"context"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
)

// Heard is what one validator would make of a subject, whatever the terms of the policies that share it.
type Heard struct {
	Vote    contract.Vote
	Failure error // why it has no vote
	Gaps    []client.Gap
	Cost    Cost
}

// Hear has a member read a case's sources at some time.
func (m Member) Hear(ctx context.Context, web runner.Web, asked *contract.Case, now time.Time) Heard {
	s := &seat{meter: meter{Member: m, said: map[judge.Page]said{}}, web: web, asked: asked, judge: judge.New(judge.Config{Slots: slots}), now: now}
	packed, err := s.sit(ctx, s.matter(nil))
	heard := Heard{Failure: err, Gaps: s.opinion.Gaps, Cost: s.cost}
	if err == nil {
		heard.Vote, heard.Failure = asked.Template().UnpackVote(packed)
	}
	return heard
}
