package client

import (
	"context"
	"sync"
	"time"
)

// bundlingTime is how soon after the last one an ask must come to be bundled, and how long it then waits for others.
const bundlingTime = 10 * time.Millisecond

// A bundler sends a busy client's single asks together, under one signature. Every validator then checks and stores one in place of many.
//
// A bundle is only a first try. An ask that gets anything but a receipt from it is then sent alone, so no
// refusal is ever taken from one. An ask that follows a pause is sent alone at once. It is safe for concurrent use.
type bundler struct {
	mu   sync.Mutex
	last time.Time
	open *bundle // nil unless one is taking asks
}

type bundle struct {
	batch
	waiting int // callers, under the bundler's lock
	cancel  context.CancelFunc
	done    chan struct{}
}

// askInBundle returns nil if the row is still to be asked.
//
// An observer is promised each ask's own exchanges, and [Client.From] a node of its own. A statement needs many witnesses.
func (c *Client) askInBundle(ctx context.Context, row Row) *Question {
	if c.cfg.Observe != nil || c.first >= 0 || !c.bundler.isBusy() {
		return nil
	}
	prepared, err := c.prepare(0, row)
	if err != nil || prepared.request.Text != nil {
		return nil
	}
	b := c.bundler.join(c, prepared)
	if b == nil {
		return nil
	}
	defer c.bundler.leave(b)
	select {
	case <-b.done:
		return b.questions[prepared.index]
	case <-ctx.Done():
		return nil
	}
}

// isBusy takes note of an ask, and reports whether it closely follows another.
func (r *bundler) isBusy() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.last
	r.last = time.Now()
	return r.last.Sub(before) < bundlingTime
}

// join returns the bundle that has taken a row, or nil if none can.
func (r *bundler) join(c *Client, row *batchRow) *bundle {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == nil || !r.open.add(row) {
		header, err := c.credentials()
		b := &bundle{batch: batch{Client: c, header: header, rests: rests{}}, done: make(chan struct{})}
		if err != nil || !b.add(row) {
			return nil
		}
		ctx, cancel := context.WithCancel(context.Background())
		r.open, b.cancel = b, cancel
		time.AfterFunc(bundlingTime, func() { r.send(ctx, b) })
	}
	row.index, r.open.waiting = len(r.open.rows)-1, r.open.waiting+1
	return r.open
}

// leave gives a bundle up once nobody waits for it.
func (r *bundler) leave(b *bundle) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if b.waiting--; b.waiting == 0 {
		r.close(b)
		b.cancel()
	}
}

func (r *bundler) close(b *bundle) {
	if r.open == b {
		r.open = nil
	}
}

func (r *bundler) send(ctx context.Context, b *bundle) {
	defer close(b.done)
	r.mu.Lock()
	r.close(b)
	r.mu.Unlock()
	if b.questions = make([]*Question, len(b.rows)); len(b.rows) > 1 {
		_ = b.send(ctx) // Each row that it leaves will meet the same failure by itself.
	}
}
