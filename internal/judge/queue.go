package judge

import (
	"container/heap"
	"errors"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
)

// shares is how the model's slots are divided while every class has work, so
// that none can starve another. What a class leaves idle, the others borrow.
var shares = [...]int{hall.CommitteeBallot: 4, hall.AuditBallot: 4, hall.AppealBallot: 2}

const (
	// maxReadings bounds the calls remembered for one version of a page, and
	// the judgments remembered for one reading.
	maxReadings = 64
	// maxBacklog is the queue, in calls' latencies, past which new questions
	// are refused. A shorter one would refuse a burst that the models can absorb.
	maxBacklog = 3
)

type callPhase uint8

const (
	idle callPhase = iota
	queued
	running
	resting // after a failure
	answered
)

// callState is the judge's own part of a [Call]. Tasks that need the same call
// share it, while it runs and afterwards.
type callState struct {
	phase    callPhase
	class    hall.BallotKind
	priority hall.Clock // lowest first
	since    time.Time  // when it started; while resting, when it may again
	failures int
	waiting  []*task

	versions  []*version // that it reads
	onAppeal  bool
	reply     Reply
	judgments []*Call // made about its answer
}

func (c *Call) slots() int { return max(len(c.Pages), 1) }

func (c *Call) wanted() bool {
	return slices.ContainsFunc(c.waiting, func(t *task) bool { return !t.done })
}

// reading returns the call that reads those versions for a task. An appeal
// asks for a second opinion, so it does not reuse the reading under appeal.
func (t *task) reading(versions []*version) *Call {
	template, onAppeal := t.Case.Template(), t.Class == hall.AppealBallot
	return remembered(&versions[0].readings, func(c *Call) bool {
		return c.Template == template && c.onAppeal == onAppeal && c.Prompt == t.brief.Prompt && slices.Equal(c.versions, versions)
	}, func() *Call {
		c := &Call{Template: template, Prompt: t.brief.Prompt, Pages: make([]Page, len(versions)), callState: callState{versions: versions, onAppeal: onAppeal}}
		for i, v := range versions {
			c.Pages[i] = v.Page
		}
		return c
	})
}

// judging returns the call that makes a judgment about c's answer. Each reading
// has its own, so that one wrong judgment cannot sway a quorum of sources.
func (c *Call) judging(judgment contract.Judgment) *Call {
	return remembered(&c.judgments, func(other *Call) bool { return other.Judgment == judgment },
		func() *Call { return &Call{Template: c.Template, Prompt: c.Prompt, Judgment: judgment} })
}

func remembered(calls *[]*Call, matches func(*Call) bool, create func() *Call) *Call {
	if i := slices.IndexFunc(*calls, matches); i >= 0 {
		return (*calls)[i]
	}
	if len(*calls) == maxReadings {
		*calls = slices.Delete(*calls, 0, 1)
	}
	c := create()
	*calls = append(*calls, c)
	return c
}

// await has a task told when the call is answered, and queues it if need be.
func (j *Judge) await(t *task, c *Call) {
	if c.phase == answered {
		return
	}
	if !slices.Contains(c.waiting, t) {
		c.waiting = append(c.waiting, t)
	}
	if c.phase == idle {
		// The oldest question goes first, with a head start for the outcomes
		// that it may be holding up on its contract.
		c.class, c.priority = t.Class, t.Asked-min(hall.Clock(t.Behind)*10*time.Millisecond, 10*time.Second)
		j.queue.push(c)
	}
}

// OnAnswered takes the outcome of a call.
func (j *Judge) OnAnswered(now time.Time, c *Call, reply Reply, err error) {
	j.now = now
	if err == nil && len(c.Pages) > 0 && reply.Answer.IsZero() {
		err = errors.New("the reply has no answer")
	}
	j.queue.finish(now, c, err)
	waiting := c.waiting
	if err == nil {
		c.reply, c.waiting = reply, nil
	}
	for _, t := range waiting {
		j.progress(t)
	}
}

// Backlog returns how long new work would wait for the model.
func (j *Judge) Backlog() time.Duration {
	return j.queue.latency * time.Duration(j.queue.waiting) / time.Duration(j.queue.slots)
}

// Overloaded reports whether new questions should be refused. Seats are drawn
// evenly, so one validator's queue is a fair sample of the network's.
func (j *Judge) Overloaded() bool { return j.queue.waiting > maxBacklog*j.queue.slots }

// swamped reports whether the queue has grown well past the point at which
// questions are refused, so that others must be letting them in.
func (j *Judge) swamped() bool { return j.queue.waiting > (maxBacklog+2)*j.queue.slots }

// A queue hands out the model's slots. It is bounded by the hall's limit on
// open questions, and long before that by [Judge.Overloaded].
type queue struct {
	slots   int
	classes [len(shares)]struct {
		calls callHeap
		busy  int // slots
	}
	busy, waiting int // slots
	resting       []*Call
	latency       time.Duration // a moving mean
}

func newQueue(slots int) queue { return queue{slots: max(slots, 1), latency: time.Second} }

// roomy reports whether there are slots to spare for a call that may not be
// needed. A small ballot waits for its slowest seat, so any free slot is worth
// spending on it. An audit is wide, and can do without its last few.
func (q *queue) roomy(class hall.BallotKind) bool {
	if class == hall.AuditBallot {
		return 3*(q.busy+q.waiting) < 2*q.slots
	}
	return q.busy+q.waiting < q.slots
}

func (q *queue) push(c *Call) {
	c.phase = queued
	q.waiting += c.slots()
	heap.Push(&q.classes[c.class].calls, c)
}

// start returns the calls that can begin, each from the class furthest below its share.
func (q *queue) start(now time.Time) (started []*Call) {
	for q.waiting > 0 {
		next := -1
		for i, class := range q.classes {
			if len(class.calls) > 0 && (next < 0 || class.busy*shares[next] < q.classes[next].busy*shares[i]) {
				next = i
			}
		}
		class := &q.classes[next]
		c := class.calls[0]
		wanted := c.wanted()
		if wanted && q.busy > 0 && q.busy+c.slots() > q.slots {
			break
		}
		heap.Pop(&class.calls)
		q.waiting -= c.slots()
		if !wanted {
			c.phase, c.waiting = idle, nil
			continue
		}
		c.phase, c.since = running, now
		class.busy, q.busy = class.busy+c.slots(), q.busy+c.slots()
		started = append(started, c)
	}
	return started
}

func (q *queue) finish(now time.Time, c *Call, err error) {
	q.classes[c.class].busy -= c.slots()
	q.busy -= c.slots()
	if err == nil {
		c.phase = answered
		q.latency += (now.Sub(c.since) - q.latency) / 64
		return
	}
	if c.failures++; c.failures == 1 && !errors.Is(err, ErrBusy) {
		q.push(c) // one bad reply is routine
		return
	}
	c.phase, c.since = resting, now.Add(backoff(c.failures))
	q.resting = append(q.resting, c)
}

// retry queues the calls that have rested long enough.
func (q *queue) retry(now time.Time) {
	q.resting = slices.DeleteFunc(q.resting, func(c *Call) bool {
		if c.since.After(now) {
			return false
		}
		q.push(c)
		return true
	})
}

// backoff is the wait after so many failures. The hall bounds the retries, by
// releasing the duty.
func backoff(failures int) time.Duration { return 100 * time.Millisecond << min(failures, 4) }

type callHeap []*Call

func (h callHeap) Len() int           { return len(h) }
func (h callHeap) Less(a, b int) bool { return h[a].priority < h[b].priority }
func (h callHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *callHeap) Push(c any)        { *h = append(*h, c.(*Call)) }

func (h *callHeap) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return c
}
