package solo

import (
	"context"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge/desk"
)

// Heard is what one validator would make of a subject, whatever the terms of the policies that share it.
type Heard struct {
	Vote    contract.Vote
	Failure error // why it has no vote
	Gaps    []client.Gap
	Cost    Cost
}

// Hear has a member read a case's sources at some time.
func (m Member) Hear(ctx context.Context, web desk.Web, asked *contract.Case, now time.Time) Heard {
	s := m.Seat(web, asked, now)
	matter := s.Matter(nil)
	err := s.awaitCommit(ctx, matter)
	heard := Heard{Failure: err, Gaps: s.Gaps, Cost: s.Cost}
	if err == nil {
		packed, _ := s.commit.Open(matter.Voter(0), s.Reveal(matter).Salt)
		heard.Vote, heard.Failure = asked.Template().UnpackVote(packed)
	}
	return heard
}
