package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
)

// A Fault is something done to a validator from outside.
type Fault string

// The faults are described in scenarios/README.md.
const (
	Kill        Fault = "kill"
	Wipe        Fault = "wipe"
	Rollback    Fault = "rollback"
	Corrupt     Fault = "corrupt"
	Pause       Fault = "pause"
	Partition   Fault = "partition"
	ModelOutage Fault = "model_outage"
	WebOutage   Fault = "web_outage"
	ClockSkew   Fault = "clock_skew"
)

// EveryFault lists them all.
var EveryFault = []Fault{Kill, Wipe, Rollback, Corrupt, Pause, Partition, ModelOutage, WebOutage, ClockSkew}

// An Action begins a fault, or undoes one: restarts, resumes, heals or resets a clock.
//
// Faults may overlap. A beginning names all its victims, even those already
// down or paused. An undoing leaves out those that another fault still keeps
// down, paused or cut off from a service, so that it can be carried out
// blindly. Partitions and skews add up instead, and are undone whole.
type Action struct {
	At      time.Duration
	Do      Fault
	Undo    bool
	Victims []int         // sorted; a partition's victims still reach each other
	By      time.Duration // of a clock skew
	Until   time.Duration // when the fault ends
	ID      int           // shared by a fault's beginning and its undoing
}

// Schedule returns all that is done to the validators until the drain ends, in order of time.
func (s *Scenario) Schedule() []Action {
	var actions []Action
	for id, begin := range append(s.events(), s.pauses()...) {
		begin.ID = id
		undo := begin
		undo.At, undo.Undo = begin.Until, true
		actions = append(actions, begin, undo)
	}
	slices.SortStableFunc(actions, func(a, b Action) int { return cmp.Compare(a.At, b.At) })

	type hold struct {
		by     Fault
		victim int
	}
	holds := map[hold]int{}
	for i, action := range actions {
		by := action.Do
		switch by {
		case Partition, ClockSkew:
			continue
		case Wipe, Rollback, Corrupt:
			by = Kill
		}
		actions[i].Victims = slices.DeleteFunc(slices.Clone(action.Victims), func(v int) bool {
			if !action.Undo {
				holds[hold{by, v}]++
				return false
			}
			holds[hold{by, v}]--
			return holds[hold{by, v}] > 0
		})
	}
	return slices.DeleteFunc(actions, func(a Action) bool { return len(a.Victims) == 0 })
}

// Partitions returns the actions that begin one.
func (s *Scenario) Partitions() []Action {
	return slices.DeleteFunc(s.Schedule(), func(a Action) bool { return a.Do != Partition || a.Undo })
}

func (s *Scenario) events() []Action {
	n := s.Cluster.Validators
	var actions []Action
	for i, event := range s.Faults.Events {
		victims := dice.New(s.Seed).For("events").Nth(i).Stream().Perm(n)[:portion(n, event.Share)]
		slices.Sort(victims)
		actions = append(actions, Action{At: event.At, Do: event.Do, Victims: victims, By: event.By, Until: event.At + event.For})
	}
	return actions
}

// pauses keeps the same number of validators paused at every moment. They are
// relieved one at a time, evenly spaced, by one that was running.
func (s *Scenario) pauses() []Action {
	n, length, end := s.Cluster.Validators, s.Faults.Paused.For, s.Duration+s.Drain
	count := portion(n, s.Faults.Paused.Share)
	if count == 0 {
		return nil
	}
	stream := dice.New(s.Seed).For("pauses").Stream()
	order := stream.Perm(n)
	paused, running := order[:count], order[count:]
	var actions []Action
	for turn := 0; ; turn++ {
		seat := turn % count
		until := length*time.Duration(turn/count) + length*time.Duration(seat+1)/time.Duration(count)
		at := max(0, until-length)
		if at >= end {
			return actions
		}
		if turn >= count && len(running) > 0 {
			next := stream.IntN(len(running))
			paused[seat], running[next] = running[next], paused[seat]
		}
		actions = append(actions, Action{At: at, Do: Pause, Victims: []int{paused[seat]}, Until: min(until, end)})
	}
}
