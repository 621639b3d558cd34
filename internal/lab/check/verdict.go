package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// A Rule names one thing that is checked.
type Rule string

// The numbers are those of the promises.
const (
	NeverLost     Rule = "promise 1: an acknowledged submission is never lost"
	Ends          Rule = "promise 1: an acknowledged submission ends"
	EndsInTime    Rule = "promise 1: each stage ends near its patience"
	BoundedRounds Rule = "promise 1: rounds are bounded"
	OneResult     Rule = "promises 2 and 5: a result never changes"
	NodesAgree    Rule = "promises 2 and 5: every honest node holds the same results"
	NeverBackward Rule = "promise 3: a status never goes backward"
	InOrder       Rule = "promise 3: outcomes become final in acceptance order"
	HadItsBar     Rule = "promise 4: a count that passed had its bar"
	Audited       Rule = "promise 6: an outcome that pays had a sure count"
	NotStopped    Rule = "promise 7: a valid claim is not stopped"
	TrueCause     Rule = "promise 8: undetermined has a true cause"
	WholeWindow   Rule = "promise 9: each side gets its window"
	Verifies      Rule = "the record's draws, commitments, counts and windows verify"
	SettledOnce   Rule = "each key is settled once"
	Payouts       Rule = "payouts equal a replay of the finals"
	TrueOutcome   Rule = "an answer that may be worth more is called unresolved"
	TrueRuling    Rule = "a ruling follows an unresolved claim, spans its loss, and yields only to a sure count"
	AppealsHeard  Rule = "acknowledged appeals are heard"
	HonestProofs  Rule = "an honest node's replies can be believed"
	KeepsRunning  Rule = "an honest node does not stop by itself"
	Replaces      Rule = "a change of validators takes place"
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
