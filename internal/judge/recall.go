package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/knob"
)

var kCancel = knob.Get("cancel", 0)

// cancels returns the calls to give up, so that their slots are free for others.
func (j *Judge) cancels() (calls []*Call) {
	if kCancel == 0 {
		j.running = nil
	}
	if kCancel == 0 || j.now.Sub(j.swept) < tick/8 {
		return nil
	}
	j.running = slices.DeleteFunc(j.running, func(c *Call) bool { return c.phase != running || c.cancelled })
	j.swept = j.now
	excess := j.calls.running + j.calls.queued - j.calls.limit*kCancel/100
	for _, c := range j.running {
		if len(calls) < excess && !slices.ContainsFunc(c.waiting, func(t *task) bool { return !t.done }) {
			c.cancelled, calls = true, append(calls, c)
		}
	}
	return calls
}
