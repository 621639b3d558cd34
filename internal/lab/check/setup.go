// Package check holds what clients saw, and what the vote records say, against
// each promise in docs/PROTOCOL.md.
//
// It shares no deciding code with the hall: it counts votes, recomputes
// commitments and replays payouts by itself, so one mistake is unlikely to be
// made in both places.
//
// A [Checker] takes the events and the record of any set of questions, in any
// order, and keeps a few hundred bytes for each. Its [Findings] are small
// enough to send to another machine, where [Conclude] checks what only shows
// across questions and across nodes.
package check

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

// A Setup is what the checker knows about a run besides its history.
type Setup struct {
	Validators int `json:"validators"`
	Committee  int `json:"committee"`
	MaxRounds  int `json:"max_rounds"` // the bound that the network declares

	// Later lists the sets of validators that the run's changes made, if it had any.
	Later []Set `json:"later,omitempty"`

	Plain bool `json:"plain"` // the rules promise only a majority, and no audit

	MaxAppeals   int           `json:"max_appeals"`
	AppealWindow time.Duration `json:"appeal_window_ns"`
	Deadline     time.Duration `json:"deadline_ns,omitempty"` // by which clients must have seen every end

	Liars     map[int]scenario.Behaviour `json:"liars,omitempty"`
	Contracts map[string]Policy          `json:"contracts,omitempty"` // payouts are replayed for these

	// ClockAllowance is how far the clocks of two machines may differ. It is
	// granted only between questions that different checkers saw.
	ClockAllowance time.Duration `json:"clock_allowance_ns,omitempty"`
}

// A Set is the validators numbered below Numbers, but for those that are Gone.
type Set struct {
	Numbers int   `json:"numbers"`
	Gone    []int `json:"gone,omitempty"`
}

func (s *Setup) had(d client.Draw) bool {
	return d.Numbers == s.Validators && len(d.Gone) == 0 ||
		slices.ContainsFunc(s.Later, func(set Set) bool { return set.Numbers == d.Numbers && slices.Equal(set.Gone, d.Gone) })
}

// A Policy is a contract made from one of the example templates.
type Policy struct {
	Template string          `json:"template"`
	Params   json.RawMessage `json:"params"`
}

// SetupFor describes a run of a scenario under the named rules.
func SetupFor(s *scenario.Scenario, t *traffic.Traffic, rules string, maxRounds int) Setup {
	setup := Setup{
		Validators: s.Cluster.Validators, Committee: s.Cluster.Committee, AppealWindow: s.Cluster.AppealWindow,
		MaxAppeals: s.Cluster.MaxAppeals, Deadline: s.Duration + s.Drain, MaxRounds: maxRounds,
		Liars: map[int]scenario.Behaviour{}, Contracts: make(map[string]Policy, len(t.Policies)),
	}
	setup.Follow(rules)
	for v, role := range s.Cast() {
		if role.Liar != scenario.Honest {
			setup.Liars[v] = role.Liar
		}
	}
	for _, p := range t.Policies {
		setup.Contracts[p.ID] = Policy{p.Template, p.Params}
	}
	return setup
}

// Follow relaxes the checks that the named rules do not promise. Rules that are
// not known here get every check.
func (s *Setup) Follow(rules string) {
	s.Plain = rules == "plain"
}
