package judge

import (
	"maps"
	"slices"
	"time"
)

// maxBacklog is the queue, in calls' latencies, past which new questions
// are refused. A shorter one would refuse a burst, or the loss of a tenth of
// the validators, that the models can absorb.
const maxBacklog = 6

// Backlog returns how long new work would wait for the model.
func (j *Judge) Backlog() time.Duration {
	return j.queue.latency * time.Duration(j.queue.waiting) / time.Duration(j.queue.slots)
}

// Overloaded reports whether new questions should be refused. Seats are drawn
// evenly, so one validator's queue is a fair sample of the network's.
func (j *Judge) Overloaded() bool { return j.queue.waiting > maxBacklog*j.queue.slots }

// Hogs names the applications to refuse while the judge is overloaded: those
// with at least half as much queued as the worst. The others are being served promptly.
func (j *Judge) Hogs() (hogs []string) {
	if !j.Overloaded() {
		return nil
	}
	waiting := make(map[string]int)
	for _, class := range j.queue.classes {
		for _, l := range class.lanes {
			waiting[l.app] += len(l.calls)
		}
	}
	most := slices.Max(slices.Collect(maps.Values(waiting)))
	for app, calls := range waiting {
		if 2*calls >= most {
			hogs = append(hogs, app)
		}
	}
	slices.Sort(hogs)
	return hogs
}

// swamped reports whether the queue has grown well past the point at which
// questions are refused, so that others must be letting them in.
func (j *Judge) swamped() bool { return j.queue.waiting > (maxBacklog+2)*j.queue.slots }
