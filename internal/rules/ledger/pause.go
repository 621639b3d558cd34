package ledger

import "iter"

// The sum has no short cut: one more loss can change the best choice of all the others. So whoever
// cannot afford a ledger's work at once either gives it up after so many steps, or does it a part at a time.

// A meter counts steps, and interrupts the work when it has had its share.
type meter struct {
	steps int
	most  int   // after which the work is given up, or 0
	task  *Task // that the work belongs to, or nil
}

// givenUp is the panic that unwinds work which is no longer wanted. It never leaves this package.
type givenUp struct{}

// spend counts some steps, and may pause there. So its caller must not be in the middle of a look at the shelf.
func (m *meter) spend(steps int) {
	m.steps += steps
	if m.most > 0 && m.steps > m.most || m.task != nil && !m.task.goesOn(m.steps) {
		panic(givenUp{})
	}
}

// Within does some work on the ledger, unless that takes over so many steps. It reports whether the
// work was finished. If it was not, and may have entered a loss, nothing but its Steps can be used afterward.
func (l *Ledger) Within(steps int, work func()) (isDone bool) {
	l.most = l.steps + steps
	defer func() { l.most = 0 }()
	return finishes(work)
}

func finishes(work func()) bool {
	defer func() {
		if failure := recover(); failure != nil && failure != (givenUp{}) {
			panic(failure)
		}
	}()
	work()
	return true
}

// A Task is work on a ledger that is done a part at a time. It is a coroutine: it runs only
// while its caller waits in [Task.RunTo], and it pauses at the same steps on every machine.
type Task struct {
	steps, until int
	pause        func(struct{}) bool
	resume       func() (struct{}, bool)
	stop         func()
}

// Start returns a task that has done none of its work yet. The ledger's shelf must keep the same storms until
// the task is done. One that is never finished must be stopped.
func (l *Ledger) Start(work func()) *Task {
	t := new(Task)
	l.task = t
	t.resume, t.stop = iter.Pull(func(pause func(struct{}) bool) {
		t.pause = pause
		finishes(work)
		t.steps, l.task = l.steps, nil
	})
	return t
}

// RunTo goes on until the task is done, or has taken at least so many steps in all, and returns how many it has taken.
// Where it stops does not depend on where it has paused before, so a new task can take the place of one that was lost.
func (t *Task) RunTo(steps int) (taken int, isDone bool) {
	t.until = steps
	_, isPaused := t.resume()
	return t.steps, !isPaused
}

// Stop frees a task.
func (t *Task) Stop() { t.stop() }

func (t *Task) goesOn(steps int) bool {
	t.steps = steps
	return steps < t.until || t.pause(struct{}{})
}
