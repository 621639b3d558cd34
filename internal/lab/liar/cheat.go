package liar

import "github.com/tallyhall/tallyhall/internal/lab/scenario"

// cheat tries to get every fraudulent claim paid. It gives the paying answer that honest
// models are likeliest to reach by mistake, and it gives it without reading, so that its
// commitments are in before theirs. On all other claims it is honest.
func cheat(*Liar) conduct {
	return conduct{plot: func(s *sitting) plan {
		if c := s.first(isFraud); c != nil {
			return saying(c.Paying())
		}
		return plan{}
	}}
}

// sleeper cheats only in hearings that the gang can win by its own seats, so it
// is never seen on the losing side of a count.
func sleeper(*Liar) conduct {
	return conduct{plot: func(s *sitting) plan {
		c := s.first(isFraud)
		if c != nil && s.ambush(c, s.allies(scenario.Cheat, scenario.Sleeper, scenario.Contrarian), c.Paying()) {
			return saying(c.Paying())
		}
		return plan{}
	}}
}
