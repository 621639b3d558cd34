// Package judge decides what one validator does about its duties, and in what
// order: which pages to fetch, what to ask its model, and how to vote.
//
// Like the hall it is a pure machine. Duties, pages and replies come in as
// events, and [Work] goes out. Package desk runs it against the real world,
// and the simulator runs the same code in simulated time.
//
// A judge takes nobody's word for what a page said. Every vote rests on pages
// that it fetched itself, read by its own model.
//
//	work.go     what it asks of its caller
//	judge.go    duties, and the passing of time
//	task.go     one duty, and what it needs next
//	sources.go  which version of each page it reads
//	weigh.go    whether one answer bears out another
//	planted.go  pages that give the model orders
//	lead.go     its own answer, and the evidence for it
//	vote.go     its vote on another's
//	recheck.go  reading again, when its own readings disagree
//	excuse.go   saying why it is getting nowhere
//	spoken.go   proposing, committing and revealing, once on each ballot
//	library.go  the versions of each page that it has seen
//	watch.go    keeping up with pages that churn
//	fetches.go  fetches, shared among tasks, and whose goes next
//	calls.go    model calls, shared among tasks
//	queue.go    which call goes next
//	overload.go when there are too many
//	race.go     making a call twice, to have the quicker reply
package judge

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// tick is how often a judge with work in hand looks at its timers.
const tick = 200 * time.Millisecond

// A Judge is not safe for concurrent use.
type Judge struct {
	cfg   Config
	now   time.Time
	clock hall.Clock // of the latest block

	tasks    []*task // oldest first, with some that are done
	byBallot map[record.BallotID]*task
	spoken   *spoken

	library   library
	watch     watch
	turnstile turnstile
	queue     queue
	work      Work
	wakeAt    time.Time
}

// New returns a judge with no duties.
func New(cfg Config) *Judge {
	return &Judge{
		cfg:       cfg,
		byBallot:  make(map[record.BallotID]*task),
		spoken:    newSpoken(),
		turnstile: turnstile{latency: fetchPatience / 4},
		queue:     newQueue(cfg.Slots),
	}
}

// OnDuties takes the duties of one block. Call it for every block, since the
// hall's clock is how the judge dates what it sees.
func (j *Judge) OnDuties(now time.Time, clock hall.Clock, duties []hall.Duty) {
	j.now, j.clock = now, clock
	j.library.age(clock)
	first := len(j.tasks)
	for _, duty := range duties {
		t := j.byBallot[duty.Ballot]
		switch {
		case duty.Kind == hall.Watch:
			j.heed(duty)
		case duty.Kind == hall.Reveal:
			j.reveal(duty)
			fallthrough
		case duty.Kind == hall.Release:
			j.spoken.Remove(duty.Ballot)
			j.drop(t)
		case t != nil:
			t.Matter = duty.Matter // now with the proposal
			j.progress(t)
		case !j.spoken.Contains(duty.Ballot):
			t = j.newTask(duty)
			j.tasks, j.byBallot[duty.Ballot] = append(j.tasks, t), t
		}
	}
	// New tasks start last, so that one released in the same breath costs nothing.
	for _, t := range j.tasks[first:] {
		j.progress(t)
	}
	j.keepWatch()
}

// OnTick is the call that [Work.WakeAt] asked for.
func (j *Judge) OnTick(now time.Time) {
	j.now, j.wakeAt = now, time.Time{}
	j.queue.retry(now)
	j.tasks = slices.DeleteFunc(j.tasks, func(t *task) bool { return t.done })
	for _, t := range j.tasks {
		if !t.wakeAt.After(now) {
			j.progress(t)
		}
	}
}

// Ready returns the work that has gathered since it was last called.
func (j *Judge) Ready() Work {
	work := j.work
	j.work = Work{}
	work.Fetches, work.Calls = j.turnstile.start(j.now, j.clock), j.queue.start(j.now)
	if j.wakeAt.IsZero() && len(j.tasks) > 0 {
		j.wakeAt = j.now.Add(tick)
	}
	work.WakeAt = j.wakeAt
	return work
}

func (j *Judge) drop(t *task) {
	if t != nil {
		t.done = true
		delete(j.byBallot, t.Ballot)
	}
}
