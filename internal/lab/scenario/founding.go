package scenario

import (
	"fmt"

	"github.com/tallyhall/tallyhall/internal/hall"
)

// Members returns what is public about each validator.
func (s *Scenario) Members() (members []hall.Member) {
	for _, role := range s.Cast() {
		members = append(members, hall.Member{Operator: fmt.Sprint("operator-", role.Operator), Family: fmt.Sprint("family-", role.Family)})
	}
	return members
}

// Hall returns what the founders of the scenario's network agree on, but for its applications.
func (s *Scenario) Hall(rules hall.Rules) hall.Config {
	config := hall.DefaultConfig(s.Members(), rules)
	config.Committee, config.AppealWindow, config.MaxAppeals = s.Cluster.Committee, s.Cluster.AppealWindow, s.Cluster.MaxAppeals
	return config
}
