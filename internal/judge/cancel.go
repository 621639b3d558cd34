package judge

import "slices"

// A seat votes as soon as it has heard enough, and leaves its slowest calls running. Those hold about a fifth of a busy model's
// slots. While there is room they are let finish, since another hearing may want their replies. Otherwise they are cancelled.

// leftovers are the calls that were running when a task that wanted them ended.
type leftovers struct {
	calls      []*Call // oldest first; some have since ended, or are wanted again
	cancelling int     // calls that have been cancelled, and have yet to be answered
}

// awaitCall has a task told when a call is over, and queues the call if need be.
func (j *Judge) awaitCall(t *task, c *Call) {
	if !c.over() && !slices.Contains(t.calls, c) {
		t.calls = append(t.calls, c)
	}
	j.calls.await(t, c)
}

// take notes the calls that a task leaves running.
func (l *leftovers) take(t *task) {
	for _, c := range t.calls {
		if c.phase == running {
			l.calls = append(l.calls, c)
		}
	}
	t.calls, t.firstCalls = nil, [len(t.firstCalls)]*Call{}
}

// cancels returns as many calls that nobody wants as would leave a fifth of the slots free, for the work that comes next.
func (j *Judge) cancels() (calls []*Call) {
	l := &j.leftovers
	for len(l.calls) > 0 {
		c := l.calls[0]
		if c.phase == running && !c.cancelled && !c.isWanted() {
			if 5*(j.calls.running+j.calls.queued-l.cancelling) <= 4*j.calls.limit {
				break
			}
			c.cancelled, calls = true, append(calls, c)
			l.cancelling++
		}
		l.calls[0], l.calls = nil, l.calls[1:]
	}
	return calls
}

// endCancelled takes the end of a call, and reports whether it was cut off by being cancelled. That says nothing of the
// model, and a task that has come to want the call meanwhile has it made afresh.
func (j *Judge) endCancelled(c *Call, err error) bool {
	if !c.cancelled {
		return false
	}
	c.cancelled = false
	j.leftovers.cancelling--
	if err != nil {
		j.calls.end(j.now, c, queued)
	}
	return err != nil
}
