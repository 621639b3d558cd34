// Package check holds what clients saw, and what the records say, against
// each promise in docs/PROTOCOL.md.
//
// It runs [certificate.Verify] on every record, as tallyhall verify does. That shares its
// rules with the kernel, so the checker also states each promise in code of its own, with
// what only the lab knows: who lied. One mistake is unlikely to be made in both places.
//
// A [Checker] takes the events and the record of any set of questions, in any
// order, and keeps a few hundred bytes for each. Its [Findings] are small
// enough to send to another machine, where [Conclude] checks what only shows
// across questions and across nodes.
package check

import (
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Setup is what the checker knows about a run besides its history.
type Setup struct {
	MaxRounds int                 // the bound that the network declares
	Limits    *certificate.Limits // that every question must have been given, if they are known
	Deadline  time.Duration       // by which clients must have seen every end, if not 0
	Liars     map[int]scenario.Behaviour
	// Faults is for how long, in all, the run's events cut anyone off from anything, if that is known.
	Faults *time.Duration

	// Grounds, if they are set, take the place of those that come with each record.
	Grounds Grounds
	// Policies, if it is set, finds those whose awards and payments are replayed.
	Policies func(id string) (Policy, bool)
	// Vague says that pages or models may give spans of time and wide ranges. Otherwise an answer that has one is a violation.
	Vague bool

	// ClockAllowance is how far the clocks of two machines may differ. It is
	// granted only between questions that different checkers saw.
	ClockAllowance time.Duration
}

// Grounds are what a record is counted again with.
type Grounds struct {
	Case   func(*certificate.Question) (*contract.Case, error)
	Roster func(epoch uint64) *certificate.Roster // nil if there is no such epoch
}

// A Policy is a contract made from one of the four insurance examples, and never amended.
type Policy struct {
	Template string
	Params   []byte
	From     time.Time // when its cover begins
}

// Seals returns the seed of a height's seal, and whether it is known.
type Seals func(height uint64) (record.Digest, bool)

// SetupFor describes a run of a scenario.
func SetupFor(s *scenario.Scenario, t *traffic.Traffic) Setup {
	config := s.Hall()
	rosters := []*certificate.Roster{config.Roster()}
	if next := s.NextHall(); len(s.Leavers()) > 0 {
		rosters = append(rosters, next.Roster())
	}
	setup := Setup{
		MaxRounds: config.MaxRounds(), Limits: new(config.Limits(new(contract.Template))),
		Deadline: s.Duration + s.Drain, Liars: map[int]scenario.Behaviour{}, Vague: s.HasVagueReports(),
	}
	setup.Faults = new(time.Duration)
	for _, event := range s.Faults.Events {
		if event.Do != scenario.ClockSkew {
			*setup.Faults += event.For
		}
	}
	setup.Policies = func(id string) (Policy, bool) {
		p, known := t.Policy(id)
		if !known {
			return Policy{}, false
		}
		return Policy{p.Template, p.Params, p.Request().Cover.From}, true
	}
	setup.Grounds.Case = casesOf(t)
	setup.Grounds.Roster = func(epoch uint64) *certificate.Roster {
		if epoch >= uint64(len(rosters)) {
			return nil
		}
		return rosters[epoch]
	}
	for v, role := range s.Cast() {
		if role.Liar != scenario.Honest {
			setup.Liars[v] = role.Liar
		}
	}
	return setup
}

// casesOf makes each question anew from the scenario's policies, and takes no node's word for its terms.
func casesOf(t *traffic.Traffic) func(*certificate.Question) (*contract.Case, error) {
	templates := map[string]*contract.Template{}
	for _, kind := range scenario.Kinds {
		template, err := contract.Parse(t.Template(kind))
		if err != nil {
			panic(fmt.Sprintf("check: the examples must be sound: %v", err))
		}
		templates[kind] = template
	}
	return func(q *certificate.Question) (*contract.Case, error) {
		policy, known := t.Policy(q.Contract)
		if !known {
			return nil, fmt.Errorf("the scenario has no policy %s", q.Contract)
		}
		terms, err := templates[policy.Template].Bind(policy.Params)
		if err != nil {
			return nil, err
		}
		cover := contract.Cover{{From: policy.Request().Cover.From, Terms: terms}}
		return cover.Ask(q.Submission.Args, time.UnixMilli(q.Asked.Unix))
	}
}

func (s *Setup) policy(id string) (Policy, bool) {
	if s.Policies == nil {
		return Policy{}, false
	}
	return s.Policies(id)
}

// limitsOf returns those that a question is due. A watch's claim is always counted surely, and may insist on fresher pages.
func (s *Setup) limitsOf(q *certificate.Question) certificate.Limits {
	limits := *s.Limits
	if q.Submission.App == client.Watcher {
		limits.Sure, limits.MaxAge = true, min(limits.MaxAge, q.Limits.MaxAge)
	}
	limits.Sure = limits.Sure || record.IsRuling(q.Submission.Args)
	return limits
}

func (s *Setup) lies(v record.Validator) bool {
	_, lies := s.Liars[int(v)]
	return lies
}
