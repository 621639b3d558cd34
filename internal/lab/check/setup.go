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
	"fmt"
	"io"
	"maps"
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

// A Rule names one thing that is checked.
type Rule string

// The numbers are those of the promises.
const (
	NeverLost     Rule = "promise 1: an acknowledged submission is never lost"
	Ends          Rule = "promise 1: an acknowledged submission ends"
	BoundedRounds Rule = "promise 1: rounds are bounded"
	OneResult     Rule = "promises 2 and 5: a result never changes"
	NodesAgree    Rule = "promises 2 and 5: every honest node holds the same results"
	NeverBackward Rule = "promise 3: a status never goes backward"
	InOrder       Rule = "promise 3: outcomes become final in acceptance order"
	HadItsBar     Rule = "promise 4: a passed ballot had its bar"
	Audited       Rule = "promise 6: an outcome that pays passed an audit"
	SettledOnce   Rule = "each key is settled once"
	Payouts       Rule = "payouts equal a replay of the finals"
	AppealsHeard  Rule = "acknowledged appeals are heard"
	VotesOpen     Rule = "every counted vote opens an earlier commitment"
	HonestProofs  Rule = "an honest node's replies can be believed"
	KeepsRunning  Rule = "an honest node does not stop by itself"
)

// A Violation is a broken promise, with the least evidence that shows it.
type Violation struct {
	Rule     Rule     `json:"rule"`
	Subject  string   `json:"subject"` // a question, a contract or a node
	Evidence []string `json:"evidence"`
}

func (v Violation) String() string {
	text := fmt.Sprintf("%s\n  %s", v.Rule, v.Subject)
	for _, line := range v.Evidence {
		text += "\n    " + line
	}
	return text
}

// A Verdict counts all violations, and keeps the first few of each rule.
type Verdict struct {
	Counts   map[Rule]int `json:"counts,omitempty"`
	Examples []Violation  `json:"examples,omitempty"`
}

const examplesPerRule = 5

// Total counts the violations.
func (v *Verdict) Total() int {
	total := 0
	for _, n := range v.Counts {
		total += n
	}
	return total
}

func (v *Verdict) add(rule Rule, subject string, evidence ...string) {
	v.merge(Verdict{map[Rule]int{rule: 1}, []Violation{{rule, subject, evidence}}})
}

func (v *Verdict) merge(other Verdict) {
	if v.Counts == nil {
		v.Counts = map[Rule]int{}
	}
	room := map[Rule]int{}
	for rule, n := range other.Counts {
		room[rule] = examplesPerRule - v.Counts[rule]
		v.Counts[rule] += n
	}
	for _, example := range other.Examples {
		if room[example.Rule]--; room[example.Rule] >= 0 {
			v.Examples = append(v.Examples, example)
		}
	}
}

// Print writes the examples, and how many there were of each rule.
func (v *Verdict) Print(w io.Writer) {
	for _, example := range v.Examples {
		fmt.Fprintf(w, "VIOLATION of %s\n", example)
	}
	for _, rule := range slices.Sorted(maps.Keys(v.Counts)) {
		fmt.Fprintf(w, "%d against %q\n", v.Counts[rule], rule)
	}
}
