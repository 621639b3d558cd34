package judge

import (
	"cmp"
	"container/heap"
	"slices"
	"sort"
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

// afterFailure says what becomes of a job each time that it fails. The first is routine.
var afterFailure = [...]phase{queued, resting, failed}

func (j *job) state() *job { return j }

func (j *job) over() bool { return j.phase == done || j.phase == failed }

func (j *job) isWanted() bool {
	return slices.ContainsFunc(j.waiting, func(t *task) bool { return !t.done })
}

// A queue starts jobs, up to a limit. The application with the fewest running goes next, and of equals
// the one that has waited longest. The hall's limit on open questions bounds it, and long before that [Judge.Hogs] does.
type queue[J interface{ state() *job }] struct {
	limit, perApp   int
	running, queued int
	lanes           map[string]*lane[J] // of the applications with jobs queued or running
	opened          int                 // how many lanes there have been
	drained         []*lane[J]          // those that may be empty. If so, they go when the next is opened
	resting         []J
	startable       byNeed[J]     // only room, for [queue.ready]
	latency         time.Duration // a moving mean, of those that succeed
}

// A lane is one application's part of a queue. A job has a ticket for each application of each task
// that wants it, lest one application's flood hold up a page that another needs too.
type lane[J any] struct {
	app              string
	number           int  // in the order of opening
	drained          bool // it is among the queue's
	running, started int
	servedAt         time.Time
	firsts, appeals  []ticket[J] // the oldest question first
}

type ticket[J any] struct {
	task *task
	work J
}

// appealEvery gives appeals one start in so many, while both they and first hearings wait. So neither can starve the other.
const appealEvery = 3

func (l *lane[J]) queued() int { return len(l.firsts) + len(l.appeals) }

// line returns the tickets whose turn it is.
func (l *lane[J]) line() *[]ticket[J] {
	if len(l.firsts) == 0 || len(l.appeals) > 0 && l.started%appealEvery == 0 {
		return &l.appeals
	}
	return &l.firsts
}

func (q *queue[J]) lane(app string) *lane[J] {
	if l := q.lanes[app]; l != nil {
		return l
	}
	for _, l := range q.drained {
		if l.drained = false; l.empty() {
			delete(q.lanes, l.app)
		}
	}
	if len(q.lanes) == 0 {
		q.lanes = map[string]*lane[J]{} // A map that has been large stays slow to go through.
	}
	l := &lane[J]{app: app, number: q.opened, drained: true}
	q.lanes[app], q.drained = l, []*lane[J]{l}
	q.opened++
	return l
}

func (l *lane[J]) empty() bool { return l.queued()+l.running == 0 }

// noteDrained must follow whatever takes from a lane.
func (q *queue[J]) noteDrained(l *lane[J]) {
	if l.empty() && !l.drained {
		l.drained, q.drained = true, append(q.drained, l)
	}
}

// await has a task told when a job is over, and queues the job if need be.
func (q *queue[J]) await(t *task, work J) {
	j := work.state()
	if j.over() || t.done || slices.Contains(j.waiting, t) {
		return
	}
	j.waiting = append(j.waiting, t)
	if j.phase == idle {
		j.phase = queued
		q.queued++
	}
	if j.phase != queued {
		return
	}
	for _, app := range t.applications() {
		q.lane(app).add(t, ticket[J]{t, work})
	}
}

// lineOf returns the line that a task's tickets stand in, and the place after them.
func (l *lane[J]) lineOf(t *task) (line *[]ticket[J], end int) {
	line = &l.firsts
	if t.Appeal {
		line = &l.appeals
	}
	return line, sort.Search(len(*line), func(i int) bool { return t.before((*line)[i].task) })
}

func (l *lane[J]) add(t *task, tickets ...ticket[J]) {
	line, end := l.lineOf(t)
	*line = slices.Insert(*line, end, tickets...)
}

// welcome gives a task's new guest the tickets that its owner holds.
func (q *queue[J]) welcome(t *task, guest string) {
	line, end := q.lane(t.Asker.Owner).lineOf(t)
	start := sort.Search(end, func(i int) bool { return !(*line)[i].task.before(t) })
	q.lane(guest).add(t, (*line)[start:end]...)
}

// before orders tasks alike at every validator, so that hearings end one by one, and not all late.
func (t *task) before(other *task) bool {
	return cmp.Or(cmp.Compare(t.place(), other.place()), cmp.Compare(t.Asker.Asked.Clock, other.Asker.Asked.Clock), cmp.Compare(t.Hearing, other.Hearing)) < 0
}

// turn is the height at which the hall let a task's hearing be under way. Only so many are at once, so those
// ahead of it are few. Any number may have been asked earlier, and would pass it with each of their tries.
func (t *task) turn() uint64 { return max(t.Asker.Asked.Height, t.Resumed) }

// requeue puts a job that has been tried back, for the tasks that still want it.
func (q *queue[J]) requeue(work J) {
	j := work.state()
	waiting := j.waiting
	j.phase, j.waiting = idle, nil
	for _, t := range waiting {
		q.await(t, work)
	}
}

// start returns the jobs that can begin. One that nobody wants by its turn is never run.
func (q *queue[J]) start(now time.Time) (started []J) {
	if q.running >= q.limit {
		return nil
	}
	for ready := q.ready(); len(*ready) > 0 && q.running < q.limit; {
		if q.queued == 0 { // The tickets that are left are all for jobs that have had their turn.
			for _, l := range *ready {
				l.firsts, l.appeals = nil, nil
				q.noteDrained(l)
			}
			break
		}
		l := heap.Pop(ready).(*lane[J])
		line := l.line()
		next := (*line)[0]
		(*line)[0], *line = ticket[J]{}, (*line)[1:]
		switch j := next.work.state(); {
		case j.phase != queued: // it had its turn on another ticket
		case !next.task.done:
			j.phase, j.App, j.since = running, l.app, now
			q.running, q.queued = q.running+1, q.queued-1
			l.running, l.started, l.servedAt = l.running+1, l.started+1, now
			started = append(started, next.work)
		case !j.isWanted():
			j.phase, j.waiting = idle, nil
			q.queued--
		}
		if q.mayStart(l) {
			heap.Push(ready, l)
		}
		q.noteDrained(l)
	}
	return started
}

func (q *queue[J]) mayStart(l *lane[J]) bool { return l.queued() > 0 && l.running < q.perApp }

// ready returns the lanes that could start a job.
func (q *queue[J]) ready() *byNeed[J] {
	q.startable = q.startable[:0]
	for _, l := range q.lanes {
		if q.mayStart(l) {
			q.startable = append(q.startable, l)
		}
	}
	heap.Init(&q.startable)
	return &q.startable
}

// byNeed is a heap of lanes, whose first goes next. A hearing can have thousands of guests, each with a ticket to get past.
type byNeed[J any] []*lane[J]

func (h byNeed[J]) Less(i, k int) bool {
	return cmp.Or(h[i].running-h[k].running, h[i].servedAt.Compare(h[k].servedAt), h[i].number-h[k].number) < 0
}

func (h byNeed[J]) Len() int      { return len(h) }
func (h byNeed[J]) Swap(i, k int) { h[i], h[k] = h[k], h[i] }
func (h *byNeed[J]) Push(l any)   { *h = append(*h, l.(*lane[J])) }

func (h *byNeed[J]) Pop() (l any) {
	l, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return l
}

// end frees a job's place, and says what becomes of it. If it is over, it returns the tasks to tell.
func (q *queue[J]) end(now time.Time, work J, next phase) (waiting []*task) {
	j := work.state()
	l := q.lane(j.App)
	l.running--
	q.noteDrained(l)
	q.running--
	if next == done {
		q.latency += (now.Sub(j.since) - q.latency) / 64
	}
	j.phase, j.since = next, now
	switch next {
	case queued:
		q.requeue(work)
	case resting:
		j.since = now.Add(tick << j.failures)
		q.resting = append(q.resting, work)
	default:
		waiting, j.waiting = j.waiting, nil
	}
	return waiting
}

// fail counts a failure, and returns what should become of the job.
func (j *job) fail() phase {
	j.failures++
	return afterFailure[j.failures-1]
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

func (t *task) place() uint64 {
	if t.Urgent || t.Offered != nil {
		return t.turn()
	}
	return t.turn() + uint64(kHead)
}
