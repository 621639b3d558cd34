package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// faults says what is being done to each validator at any time. It is worked
// out beforehand and never changes, so the validators, the log and the clients
// can consult it side by side. Outages are the world's business.
type faults struct {
	paused, down []scenario.Spans // by validator
	skews        []scenario.Skews
	partitions   []scenario.Action
}

// planFaults treats a wipe, a rollback and a corrupt disk as a kill. A judge keeps nothing on disk, so
// they differ only in how far back the node starts its replay, which is not simulated.
func planFaults(s *scenario.Scenario) *faults {
	return &faults{paused: s.Spans(scenario.Pause), down: s.Downtime(), skews: s.Skews(), partitions: s.Partitions()}
}

// simplifications tells a report's reader of the faults that did less than their names say.
func simplifications(s *scenario.Scenario) (notes []string) {
	for _, fault := range []scenario.Fault{scenario.Wipe, scenario.Rollback, scenario.Corrupt} {
		if slices.ContainsFunc(s.Faults.Events, func(e scenario.Event) bool { return e.Do == fault }) {
			notes = append(notes, fmt.Sprintf("sim has no disks, so %s acted as kill; only bench tries how a node recovers from it", fault))
		}
	}
	return notes
}

func (f *faults) running(v int, t time.Duration) bool {
	return !f.down[v].Cover(t) && !f.paused[v].Cover(t)
}

func strikes(a *scenario.Action, v int, t time.Duration) bool {
	if t < a.At || t >= a.Until {
		return false
	}
	_, victim := slices.BinarySearch(a.Victims, v)
	return victim
}

// side is equal for validators that no partition separates.
func (f *faults) side(v int, t time.Duration) (side uint64) {
	for i := range f.partitions {
		if strikes(&f.partitions[i], v, t) {
			side = side*uint64(len(f.partitions)+1) + uint64(i+1)
		}
	}
	return side
}

// voters marks the validators that take part in the log at t: over two thirds,
// running and connected. It returns nil if there are no such, and the log halts.
func (f *faults) voters(t time.Duration) []bool {
	n, counts := len(f.down), map[uint64]int{}
	for v := range n {
		if !f.running(v, t) {
			continue
		}
		side := f.side(v, t)
		if counts[side]++; 3*counts[side] > 2*n {
			voters := make([]bool, n)
			for v := range voters {
				voters[v] = f.running(v, t) && f.side(v, t) == side
			}
			return voters
		}
	}
	return nil
}
