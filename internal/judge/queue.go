package judge

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// A job is what fetches and calls have in common. Tasks that need the same one
// share it, while it runs and afterward.
type job struct {
	phase    phase
	App      string    // whose turn it took
	since    time.Time // when it started or ended; while it rests, when it may start again
	failures int
	waiting  []*task
}

type phase uint8

const (
	idle phase = iota
	queued
	running
	resting // between two tries
	done
	failed
	probing // for no task, and outside the queue
)

// maxTries is how often a job is tried before its tasks must do without it.
const maxTries = 3

func (j *job) state() *job { return j }

func (j *job) over() bool { return j.phase == done || j.phase == failed }

func (j *job) wanted() bool {
	return slices.ContainsFunc(j.waiting, func(t *task) bool { return !t.done })
}

// A queue starts jobs, up to a limit. The application with the fewest running
// goes next, with the job of its oldest task. The hall's limit on open
// questions bounds it, and long before that [Judge.Overloaded] does.
type queue[J interface{ state() *job }] struct {
	limit, perApp   int
	running, queued int
	lanes           []*lane[J] // of the applications with jobs queued or running
	resting         []J
	latency         time.Duration // a moving mean, of those that succeed
}

// A lane is one application's part of a queue. A job has a ticket for each task
// that wants it, lest one application's flood hold up a page that another needs too.
type lane[J any] struct {
	app     string
	running int
	tickets tickets[J]
}

func (q *queue[J]) lane(app string) *lane[J] {
	if i := slices.IndexFunc(q.lanes, func(l *lane[J]) bool { return l.app == app }); i >= 0 {
		return q.lanes[i]
	}
	q.lanes = slices.DeleteFunc(q.lanes, func(l *lane[J]) bool { return len(l.tickets)+l.running == 0 })
	q.lanes = append(q.lanes, &lane[J]{app: app})
	return q.lanes[len(q.lanes)-1]
}

// await has a task told when a job is over, and queues the job if need be.
func (q *queue[J]) await(t *task, work J) {
	j := work.state()
	if j.over() || slices.Contains(j.waiting, t) {
		return
	}
	j.waiting = append(j.waiting, t)
	if j.phase == idle {
		j.phase = queued
		q.queued++
	}
	if j.phase == queued {
		heap.Push(&q.lane(t.Asker.Owner).tickets, ticket[J]{t, work})
	}
}

// requeue puts a job that has been tried back, for the tasks that still want it.
func (q *queue[J]) requeue(work J) {
	j := work.state()
	waiting := j.waiting
	j.phase, j.waiting = idle, nil
	for _, t := range waiting {
		if !t.done {
			q.await(t, work)
		}
	}
}

// start returns the jobs that can begin. One that nobody wants by its turn is never run.
func (q *queue[J]) start(now time.Time) (started []J) {
	for q.running < q.limit {
		l := q.neediest()
		if l == nil {
			break
		}
		next := heap.Pop(&l.tickets).(ticket[J])
		switch j := next.work.state(); {
		case j.phase != queued: // it had its turn on another ticket
		case !next.task.done:
			j.phase, j.App, j.since = running, l.app, now
			l.running, q.running, q.queued = l.running+1, q.running+1, q.queued-1
			started = append(started, next.work)
		case !j.wanted():
			j.phase, j.waiting = idle, nil
			q.queued--
		}
	}
	return started
}

func (q *queue[J]) neediest() (next *lane[J]) {
	for _, l := range q.lanes {
		if len(l.tickets) == 0 || l.running >= q.perApp {
			continue
		}
		if next == nil || cmp.Or(cmp.Compare(l.running, next.running), cmp.Compare(l.tickets[0].task.rank, next.tickets[0].task.rank)) < 0 {
			next = l
		}
	}
	return next
}

// end frees a job's place, and says what becomes of it. If it is over, it returns the tasks to tell.
func (q *queue[J]) end(now time.Time, work J, next phase) (waiting []*task) {
	j := work.state()
	q.lane(j.App).running--
	q.running--
	if next == done {
		q.latency += (now.Sub(j.since) - q.latency) / 64
	}
	j.phase, j.since = next, now
	switch next {
	case queued:
		q.requeue(work)
	case resting:
		j.since = now.Add(tick << min(j.failures, maxTries))
		q.resting = append(q.resting, work)
	default:
		waiting, j.waiting = j.waiting, nil
	}
	return waiting
}

// fail counts a failure, and returns what should become of the job. One failure is routine.
func (j *job) fail() phase {
	j.failures++
	switch {
	case j.failures == 1:
		return queued
	case j.failures < maxTries:
		return resting
	}
	return failed
}

// wake queues the jobs that have rested long enough.
func (q *queue[J]) wake(now time.Time) {
	q.resting = slices.DeleteFunc(q.resting, func(work J) bool {
		rested := !work.state().since.After(now)
		if rested {
			q.requeue(work)
		}
		return rested
	})
}

// backlog returns how long a new job would wait.
func (q *queue[J]) backlog() time.Duration {
	return q.latency * time.Duration(q.queued) / time.Duration(q.limit)
}

type ticket[J any] struct {
	task *task
	work J
}

type tickets[J any] []ticket[J]

func (h tickets[J]) Len() int           { return len(h) }
func (h tickets[J]) Less(a, b int) bool { return h[a].task.rank < h[b].task.rank }
func (h tickets[J]) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *tickets[J]) Push(t any)        { *h = append(*h, t.(ticket[J])) }

func (h *tickets[J]) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = ticket[J]{}, (*h)[:last]
	return t
}
