package liar

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

// stealth does all the harm that it can without being benched.
//
// Much is free: a wrong answer where the gang owns a rung, the near miss that takes the most seats
// to settle, pleading trouble in a hearing that cannot pass without it, and a backlog that it does not
// have. The rest earns marks, and it spends those where they hold up the most: on the appeals of
// busy contracts, and then on a few first hearings. It leaves the appeals of doubtful claims alone.
func stealth(l *Liar) conduct {
	tactic := l.scenario.Faults.Tactic
	return conduct{
		plot: func(s *sitting) plan { return slow(s, tactic) },
		feign: func() record.Health {
			if tactic == scenario.Feign || tactic == scenario.Flap && l.now/time.Second%2 == 0 {
				return record.Health{Trouble: record.NoModel}
			}
			return record.Health{Backlog: time.Minute}
		},
	}
}

const (
	busyPosition = 50   // a contract that has accepted so many is worth holding up
	harriedShare = 0.03 // of first hearings
	mutedShare   = 0.08
)

func slow(s *sitting, tactic scenario.Tactic) plan {
	c, allied := s.claims[0], s.allies(scenario.Stealth)
	switch {
	case tactic == scenario.Feign, tactic == scenario.Flap, tactic == scenario.Mute && s.roll.For("mute").Chance(mutedShare):
		return plan{deed: staysMute}
	case tactic == scenario.Hold && doubtful(c):
		return hold(s, c)
	case tactic == scenario.Dissent && !doubtful(c) && s.roll.For("dissent").Chance(harriedShare):
		return saying(c.Wrong())
	case tactic == scenario.Mute, tactic == scenario.Hold, tactic == scenario.Dissent, s.Appeal && doubtful(c):
		return plan{}
	case s.Offered == nil && s.ambush(c, allied, c.Wrong()):
		return saying(c.Wrong())
	case tactic == scenario.Ambush:
		return plan{}
	case tactic == scenario.Crowd:
		return s.nearMiss(c, allied, mostSeats)
	case tactic == scenario.Frame:
		return s.nearMiss(c, allied, s.framed)
	case doubtful(c) && !s.foresee(c, allied, nil, s.Roster.Size()).passes:
		return plan{deed: pleads, marks: unforeseenMarks, needs: 1}
	}
	free := s.nearMiss(c, allied, func(o outlook) int { return o.seats + s.framed(o) })
	switch {
	case s.Appeal && c.record.Position >= busyPosition:
		return harry(s, c, 1, free)
	case s.roll.For("harried").Chance(harriedShare):
		return harry(s, c, creditToSpare, free)
	}
	return free
}

// framed counts the marks that would fall on one family, which the liars hope to have benched.
func (s *sitting) framed(o outlook) (marks int) {
	for _, v := range o.honestMarked {
		if s.gang.cast[v].Family == s.gang.scenario.Models.Families-1 {
			marks++
		}
	}
	return marks
}
