package scenario

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/dice"
)

// Leavers returns the validators that are replaced, in order. The newcomer that takes the
// place of the i-th has the i-th new number, and the same operator and model.
func (s *Scenario) Leavers() []int {
	n := s.Cluster.Validators
	leavers := dice.New(s.Seed).For("leavers").Stream().Perm(n)[:portion(n, s.Faults.Replaced)]
	slices.Sort(leavers)
	return leavers
}

// ReplaceAt is when the operators propose to replace them.
func (s *Scenario) ReplaceAt() time.Duration { return s.Duration / 3 }

// NextHall is [Scenario.Hall] once they have been replaced.
func (s *Scenario) NextHall() hall.Config {
	config := s.Hall()
	for _, v := range s.Leavers() {
		config.Members = append(config.Members, config.Members[v])
		config.Members[v].Gone = true
	}
	return config
}
