package judge

import (
	"errors"
	"time"
)

// A judge learns how many calls its provider can take at once, up to the slots that its operator allows. That number is the limit of its
// queue, so the order of work, the calls that it spares, its backlog and the slots that it reports all follow from what it has learned.
//
//   - A refusal shows either a limit on calls at once, or a quota. The limit falls to what the provider has been serving, by whichever reading is higher.
//   - A timeout that no later call has passed shows a server that queues. The limit falls to half of the calls that were answered meanwhile.
//   - Replies raise the limit again, the faster the longer nothing has gone wrong.

const (
	// Providers count calls over a minute, and a call may wait for ten.
	quotaSeconds, secondsKept = 60, 600
	// After a refusal, one call is tried once refusalRest has passed, and twice as many each time that it passes again.
	refusalRest, mostRests = 500 * time.Millisecond, 16
	// A call that is refused again and again may be over a quota all by itself. It then says nothing of the others, and rests ever longer.
	mostTelling, mostBackoffs = 3, 5
	// refusalMemory is how long a limit stands that no refusal has borne out. An idle validator has no replies to raise it.
	refusalMemory = 10 * time.Minute
	// promptReply is a time within which a call cannot have queued for long.
	promptReply = 30 * time.Second
	// firstReplies is how many are averaged plainly, since a moving mean would take hundreds to get from a second to a minute.
	firstReplies = 64
)

type capacity struct {
	most   int
	excess float64 // the part of a slot that the limit has grown by
	run    int     // replies since the last refusal or timeout

	replied  []second  // the latest that had any reply, oldest first
	passedBy time.Time // when the latest call began that has been answered

	refusedAt time.Time // zero once that is forgotten
	tried     int       // calls since, less those that only took the place of one that was answered

	queues   bool          // the limit last fell by a timeout
	quickest time.Duration // of the replies since

	replies int // up to firstReplies
	spent   time.Duration
}

// A second has the replies that came in it.
type second struct{ unix, replies int64 }

// startCalls returns the calls that can begin.
func (j *Judge) startCalls() []*Call {
	c, limit := &j.capacity, j.calls.limit
	if c.refusedAt.IsZero() {
		return j.calls.start(j.now)
	}
	since := j.now.Sub(c.refusedAt)
	if since > refusalMemory && !c.queues {
		j.calls.limit, c.refusedAt = c.most, time.Time{}
	}
	rests := since / refusalRest
	if rests > mostRests {
		return j.calls.start(j.now)
	}
	j.calls.limit = min(limit, j.calls.running+1<<rests-1-c.tried)
	started := j.calls.start(j.now)
	j.calls.limit, c.tried = limit, c.tried+len(started)
	return started
}

// learnCapacity takes the outcome of a call, before that has left the queue.
func (j *Judge) learnCapacity(call *Call, err error) {
	c := &j.capacity
	switch {
	case err == nil || errors.Is(err, ErrMalformed):
		j.noteReply(call)
	case call.phase == probing, errors.Is(err, ErrBusy) && call.refusals >= mostTelling:
	case errors.Is(err, ErrBusy):
		busyFor := time.Duration(c.repliesAfter(c.lastReply()-quotaSeconds)) * j.calls.latency
		byQuota := int(busyFor.Seconds() / quotaSeconds * 9 / 8) // The eighth keeps chance refusals from wearing it down.
		j.lowerLimit(max(j.calls.running-1, byQuota))
		c.refusedAt, c.tried, c.queues = j.now, 0, false
	case errors.Is(err, ErrSlow) && !j.wasPassed(call):
		j.lowerLimit(c.repliesAfter(call.since.Unix()) / 2)
		c.queues, c.quickest = true, j.now.Sub(call.since)/2
	}
}

// backOff lengthens the rest of a call that has been refused.
func (c *Call) backOff(now time.Time) {
	c.since = now.Add(tick << min(c.refusals, mostBackoffs))
	c.refusals++
}

// hasMovedFrom reports whether the limit is far enough from what was last reported to be news.
func (j *Judge) hasMovedFrom(slots int) bool {
	limit := j.calls.limit
	return limit >= 2*slots || 2*limit <= slots || limit == j.capacity.most && limit != slots
}

// wasPassed reports whether a later call has been answered, so that no queue explains why this one has not.
func (j *Judge) wasPassed(call *Call) bool { return j.capacity.passedBy.After(call.since) }

func (j *Judge) lowerLimit(to int) {
	j.calls.limit, j.capacity.excess, j.capacity.run = max(min(to, j.calls.limit), 1), 0, 0
}

func (j *Judge) noteReply(call *Call) {
	c, took := &j.capacity, j.now.Sub(call.since)
	c.run++
	c.quickest = min(c.quickest, took)
	switch {
	case !c.queues:
		c.excess += min(float64(c.run)/float64(4*j.calls.limit), 1)
	case took <= max(promptReply, c.quickest*5/4), j.wasPassed(call): // More calls have not made for a longer wait.
		c.excess++
	}
	if c.excess >= 1 {
		j.calls.limit, c.excess = min(j.calls.limit+1, c.most), c.excess-1
	}
	if call.phase == probing {
		return
	}
	c.tried--
	if call.since.After(c.passedBy) {
		c.passedBy = call.since
	}
	if c.lastReply() != j.now.Unix() {
		c.replied = append(c.replied[max(len(c.replied)-secondsKept, 0):], second{unix: j.now.Unix()})
	}
	c.replied[len(c.replied)-1].replies++
	if c.replies < firstReplies {
		c.replies, c.spent = c.replies+1, c.spent+took
		j.calls.latency = max(j.calls.latency, c.spent/time.Duration(c.replies))
	}
}

// lastReply is where the minute ends by which a quota is judged. So a provider that refuses everything for a while is not taken to serve nothing.
func (c *capacity) lastReply() (unix int64) {
	if len(c.replied) == 0 {
		return 0
	}
	return c.replied[len(c.replied)-1].unix
}

func (c *capacity) repliesAfter(unix int64) (n int) {
	for i := len(c.replied) - 1; i >= 0 && c.replied[i].unix > unix; i-- {
		n += int(c.replied[i].replies)
	}
	return n
}
