package liar

import (
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

// sleeper cheats only in ballots that the gang can win by its own seats, so it
// is never seen on the losing side of a vote.
func sleeper(l *Liar) conduct {
	cheat := cheat(l)
	return conduct{
		propose: func(m *hall.Matter) []byte {
			if answer := cheat.propose(m); answer != nil && l.wins(m, record.Agree) {
				return answer
			}
			return nil
		},
		vote: func(m *hall.Matter) record.Vote {
			if vote := cheat.vote(m); vote != 0 && l.wins(m, vote) {
				return vote
			}
			return 0
		},
	}
}

// wins reports whether those who would cast a vote on a fraudulent claim reach
// a bar on the ballot's ladder before the others do.
func (g *Gang) wins(m *hall.Matter, vote record.Vote) bool {
	seats := m.Foresee(m.Ladder.Top().Seats)
	for _, rung := range m.Ladder {
		allies, others := 0, 0
		for _, v := range seats[:min(rung.Seats, len(seats))] {
			switch role := g.role(v); {
			case role == scenario.Cheat, role == scenario.Sleeper, role == scenario.Contrarian, g.agreesBlindly(v) && vote == record.Agree:
				allies++
			case role != scenario.Silent && role != scenario.Withhold:
				others++
			}
		}
		ours, theirs := rung.Pass, rung.Fall
		if vote.Dissents() {
			ours, theirs = theirs, ours
		}
		if ours > 0 && allies >= ours {
			return true
		}
		if theirs > 0 && others >= theirs {
			return false
		}
	}
	return false
}
