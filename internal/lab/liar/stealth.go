package liar

import (
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// stealth does all the harm that it can without being benched.
//
// Much is free: a wrong answer where the gang owns a rung, the near miss that takes the most seats
// to settle, pleading trouble in a hearing that cannot pass without it, a backlog that it does not have,
// taking every step at the last moment, and replaying old reports of trouble in its blocks.
// The rest earns marks, and it spends those where they hold up the most: on the appeals of
// busy contracts, and then on a few first hearings. It leaves the appeals of doubtful claims alone.
func stealth(l *Liar) conduct {
	tactic := l.scenario.Faults.Tactic
	c := conduct{
		plot: func(s *sitting) plan { return slow(s, tactic) },
		feign: func() record.Health {
			if tactic == scenario.Feign || tactic == scenario.Flap && l.now/time.Second%2 == 0 {
				return record.Health{Trouble: record.NoModel}
			}
			return record.Health{Backlog: time.Minute}
		},
	}
	switch tactic {
	case "", scenario.Replay, scenario.Together, scenario.Forge, scenario.Misdate, scenario.Rush:
		c.order = l.replayTrouble
	case scenario.Shun:
		c.order = l.shun
	case scenario.Straggle:
		c.feign, c.behind = nil, straggleBy
	}
	return c
}

const (
	busyPosition = 50   // a contract that has accepted so many is worth holding up
	harriedShare = 0.03 // of first hearings
	mutedShare   = 0.08
	missedShare  = 0.5
)

func slow(s *sitting, tactic scenario.Tactic) plan {
	c, allied := s.claims[0], s.allies(scenario.Stealth)
	switch {
	case tactic == scenario.Redate:
		return redate(s, c)
	case tactic == scenario.Cling:
		return cling(s, c)
	case tactic == scenario.Blur && s.Appeal && s.Offered == nil:
		return plan{deed: says, vote: s.voteFor(contract.SourcesConflict)}
	case tactic == scenario.Plant && s.Offered == nil:
		return plan{deed: says, lie: lie{c.Truth(), c.Truth()}, articles: []string{Planted}}
	case tactic == scenario.Decoy && s.Offered == nil && c.Award(c.Truth()) > 0:
		return plan{deed: decoys}
	case tactic == scenario.Drag && s.Offered == nil:
		return plan{deed: drags, lie: lie{c.Wrong(), c.Wrong()}}
	case tactic == scenario.Blur, tactic == scenario.Plant, tactic == scenario.Decoy, tactic == scenario.Drag:
		return plan{}
	case tactic == scenario.Trickle:
		return plan{deed: trickles}
	case tactic == scenario.Feign, tactic == scenario.Flap, tactic == scenario.Straggle, tactic == scenario.Mute && s.roll.For("mute").Chance(mutedShare):
		return plan{deed: staysMute}
	case tactic == scenario.Linger && !doubtful(c):
		return plan{deed: lingers}
	case tactic == scenario.Dawdle:
		return plan{deed: dawdles}
	case tactic == scenario.Harp && s.hot && !doubtful(c):
		return saying(c.Wrong())
	case tactic == scenario.Linger, tactic == scenario.Harp, tactic == scenario.Replay, tactic == scenario.Shun:
		return plan{}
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
	free := dawdling(s.miss(c, tactic))
	switch {
	case s.Appeal && c.record.Position >= busyPosition:
		return harry(s, c, 1, free)
	case s.roll.For("harried").Chance(harriedShare):
		return harry(s, c, creditToSpare, free)
	}
	return free
}

// redate tells the truth about a claim that pays, before the honest can, but moves its beginning within the
// tolerance. Of the texts that are offered it backs only its allies', in the hope that one brings its beginning along.
func redate(s *sitting, c *claim) plan {
	t := s.Case.Template()
	moved, err := t.ParseAnswer(c.Redated())
	switch {
	case err != nil || c.Award(c.Truth()) == 0:
		return plan{}
	case s.Offered == nil:
		return plan{deed: says, vote: s.voteFor(moved)}
	}
	var backed byte
	for i, offered := range s.Offered {
		if t.Beginning(offered) == t.Beginning(moved) {
			backed |= 1 << i
		}
	}
	return plan{deed: says, vote: record.Vote{backed}}
}

// cling repeats the answer that is under appeal, so that it may outlive a correction.
func cling(s *sitting, c *claim) plan {
	standing := c.record.Outcome()
	if standing == nil || s.Offered != nil {
		return plan{}
	}
	return plan{deed: says, vote: standing.Hearing.Vote(standing.Count.Leader)}
}

// Planted is an article that does not exist. An appeal that relied on it could never be heard.
const Planted = "http://harbour-times.example/news/planted"

// decoy returns one of many answers with a number a little under the truth. The count must try them one by one.
func (s *sitting) decoy(rank int) record.Vote {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pack(s.claims[0].Off(-1 + float64(rank)/float64(s.Roster.Size())))
}

// miss returns a near miss, which goes unmarked only if all who are counted on tell it. Liars who each go by their
// own credit risk the bench, but make for longer waits. Together, they count on none who is in danger, and cost more seats.
func (s *sitting) miss(c *claim, tactic scenario.Tactic) plan {
	harm := func(o outlook) int { return o.seats + s.framed(o) }
	if tactic != scenario.Together {
		return s.nearMiss(c, s.allies(scenario.Stealth), harm)
	}
	if !s.roll.For("miss").Chance(missedShare) {
		return plan{}
	}
	willing := func(v record.Validator) bool {
		return s.gang.role(v) == scenario.Stealth && !inDanger(s.validators[v].Standing, s.began)
	}
	p := s.nearMiss(c, willing, harm)
	p.needs = math.Inf(-1)
	return p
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

// A validator's marks on one subject count once at first, for so many subjects at a time.
const (
	forgiven = len(steering.Standing{}.Misreadings)
	hotAfter = 8 // hearings on the same subject
)

// isHot counts a hearing, and reports whether its subject is among the first few to be heard again and again.
func (g *Gang) isHot(subject [16]byte) bool {
	if len(g.hot) < forgiven {
		g.heard[subject]++
		if g.heard[subject] == hotAfter {
			g.hot = append(g.hot, subject)
		}
	}
	return slices.Contains(g.hot, subject)
}
