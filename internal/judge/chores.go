package judge

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// maxChores bounds those that run at once, since each keeps a core busy.
const maxChores = 2

// A Chore is a computation on a page that may take too long for a judge to stop
// for, such as mapping a week of earthquakes to an answer.
type Chore struct {
	Do func() // it touches nothing that the judge does meanwhile, so any goroutine may call it

	job
	on   *Fetch
	page source.Page // a copy while it runs, since the fetch may be shed meanwhile
}

func newChore(on *Fetch, do func(*source.Page)) *Chore {
	c := &Chore{on: on}
	c.Do = func() { do(&c.page) }
	return c
}

// OnDone says that a chore has been done.
func (j *Judge) OnDone(now time.Time, c *Chore) {
	j.now, c.page = now, source.Page{}
	j.progressAll(j.chores.end(now, c, done))
}
