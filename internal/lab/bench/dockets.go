package bench

import (
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

// A client that waits holds a socket, and signs a read every few seconds. With long windows there are far more open
// questions than one process has sockets, and new ones could not be sent. So a client rests while its question cannot
// end: until its window is nearly over, and the one ahead of it on its contract has ended.
const (
	longWindow = 30 * time.Second
	wakeBefore = 2 * time.Second
)

// dockets are the questions in long windows whose ends have not been seen: by contract, and then by position.
type dockets struct {
	mu   sync.Mutex
	open map[string]map[uint64]chan struct{}
}

// enter adds a question. The caller must call ended, once.
func (d *dockets) enter(q *client.Question) (ended func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open == nil {
		d.open = map[string]map[uint64]chan struct{}{}
	}
	if d.open[q.Contract] == nil {
		d.open[q.Contract] = map[uint64]chan struct{}{}
	}
	over := make(chan struct{})
	d.open[q.Contract][q.Position] = over
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.open[q.Contract], q.Position)
		close(over)
	}
}

// ahead returns what is closed once the nearest question ahead of q has ended, or nil if there is none.
func (d *dockets) ahead(q *client.Question) (over <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var nearest uint64
	for position, ended := range d.open[q.Contract] {
		if nearest < position && position < q.Position {
			nearest, over = position, ended
		}
	}
	return over
}

// awaitEnd waits for an accepted question to end. It returns nil if the time runs out first.
func (a *asker) awaitEnd(q *client.Question) *client.Question {
	if window := a.Scenario.Cluster.AppealWindow; window > longWindow {
		defer a.dockets.enter(q)()
		sleepUntil(a.ctx, time.Now().Add(window-wakeBefore))
		if ended := a.dockets.ahead(q); ended != nil {
			<-ended // It gives up when this one would.
		}
	}
	return a.wait(client.UntilFinal)
}
