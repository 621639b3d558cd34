package liar

import (
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

// lazy never reads for a vote. Half of the lazy agree to everything; the others
// copy. None does both, or being caught at one would spoil the other.
func lazy(l *Liar) conduct {
	if !l.agreesBlindly(l.self) {
		return copycat(l)
	}
	return conduct{
		vote: func(*hall.Matter) record.Vote { return record.Agree },
		take: func(duty hall.Duty) bool { return duty.Kind == hall.Sit && duty.Proposal == nil },
	}
}

func (g *Gang) agreesBlindly(v record.Validator) bool {
	return slices.Index(g.members[scenario.Lazy], v)%2 == 0
}

// copycat repeats the first honest commitment that it sees in each of its ballots, and then that member's reveal.
func copycat(l *Liar) conduct {
	type copying struct {
		since     uint64
		committed bool
		from      record.Validator
	}
	const patience = 200 // blocks
	ballots, height := map[record.BallotID]*copying{}, uint64(0)
	return conduct{
		take: func(duty hall.Duty) bool {
			if duty.Kind == hall.Sit && ballots[duty.Ballot] == nil {
				ballots[duty.Ballot] = &copying{since: height}
			}
			return duty.Kind == hall.Sit || duty.Kind == hall.Reveal
		},
		watch: func(news *News) {
			height = news.height
			for _, batch := range news.batches {
				for _, commit := range batch.Commits {
					if c := ballots[commit.Ballot]; c != nil && !c.committed && l.role(batch.From) == scenario.Honest {
						c.committed, c.from = true, batch.From
						l.lies.Commits = append(l.lies.Commits, commit)
					}
				}
				for _, reveal := range batch.Reveals {
					if c := ballots[reveal.Ballot]; c != nil && c.committed && c.from == batch.From {
						delete(ballots, reveal.Ballot)
						l.lies.Reveals = append(l.lies.Reveals, reveal)
					}
				}
			}
			maps.DeleteFunc(ballots, func(_ record.BallotID, c *copying) bool { return height > c.since+patience })
		},
	}
}
