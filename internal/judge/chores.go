package judge

import "time"

// maxChores bounds those that run at once, since each keeps a core busy.
const maxChores = 2

// A Chore is a computation on a page that may take too long for a judge to stop
// for, such as mapping a week of earthquakes to an answer.
type Chore struct {
	Do func() // it touches nothing that the judge does meanwhile, so any goroutine may call it

	job
}

func (j *Judge) assign(t *task, do func()) *Chore {
	c := &Chore{Do: do}
	j.chores.await(t, c)
	return c
}

// OnDone says that a chore has been done.
func (j *Judge) OnDone(now time.Time, c *Chore) {
	j.now = now
	j.progressAll(j.chores.end(now, c, done))
}
