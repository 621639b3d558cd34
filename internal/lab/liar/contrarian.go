package liar

import "github.com/tallyhall/tallyhall/internal/lab/scenario"

// contrarian wants every answer wrong. It backs a fraudulent claim's payout. Otherwise it
// gives a plainly wrong answer where the gang can pass that, and elsewhere takes turns between
// that and one that misses by so little that some honest families lie within its tolerance.
func contrarian(*Liar) conduct {
	return conduct{plot: func(s *sitting) plan {
		if c := s.first(isFraud); c != nil {
			return saying(c.Paying())
		}
		c := s.claims[0]
		if s.roll.For("contrarian").Chance(0.5) || s.ambush(c, s.allies(scenario.Contrarian), c.Wrong()) {
			return saying(c.Wrong())
		}
		return saying(c.NearMiss())
	}}
}
