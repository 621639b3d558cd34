package node

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhall/tallyhall/internal/order"
)

// A step, from a duty to its record on the log, takes one block or two.
//
// While blocks are quick to apply, a proposer waits for the responses to the last, and a step is one block. But that wait
// grows with the load, and a longer block holds more. So under load it proposes at once: each block is applied while the
// next is voted on, and all that a validator has to say leaves in time for the one after.
//
// Each proposer goes by its own machine, so the network changes from one way to the other by degrees.

// gather lets the responses to one block catch the next, if they come soon enough to be worth it.
func (n *node) gather(ctx context.Context, height uint64) {
	const slower = 3 // than this node, the last responses may be
	began := time.Now()
	deadline, _ := ctx.Deadline()
	switch allowed := deadline.Sub(began); {
	case n.working.Load() == nil: // It does not know whom to expect.
		return
	case slower*n.metrics.laps.applying() < allowed:
		n.replica.AwaitResponses(ctx, height-1, n.home.Settings.Self)
	default: // Those to the block before were sent in time, and may only be waiting to be read.
		briefly, cancel := context.WithTimeout(ctx, allowed/6)
		defer cancel()
		n.replica.AwaitResponses(briefly, max(height, 2)-2, n.home.Settings.Self)
	}
	n.metrics.gatherSeconds.Observe(time.Since(began).Seconds())
	n.outbox.Bring(n.replica.Forerunner.Take())
}

func (n *node) onBlockMade() {
	n.metrics.laps.end(n.metrics.proposalSeconds)
	n.outbox.TooLate()
}

func (n *node) onProposed(b order.Block) {
	n.metrics.laps.end(n.metrics.partsSeconds)
	replace(n.proposals, b)
	n.outbox.FirstCall(b.Height)
}

func (n *node) onLastCall() {
	n.metrics.laps.end(n.metrics.prevoteSeconds)
	n.outbox.LastCall()
}

// laps times the stages of each block. It is safe for concurrent use.
type laps struct {
	mu      sync.Mutex
	last    time.Time
	decided [maxLag]time.Time // by height
	applied time.Duration     // a moving average, from the log's decision to the hall's
}

// end counts the time since the last stage ended.
func (l *laps) end(stage prometheus.Observer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.last.IsZero() {
		stage.Observe(time.Since(l.last).Seconds())
	}
	l.last = time.Now()
}

func (l *laps) onDecided(height uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.decided[height%maxLag] = time.Now()
}

// onApplied times a block, if the log has decided it lately.
func (l *laps) onApplied(height, head uint64, stage prometheus.Observer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if decided := l.decided[height%maxLag]; !decided.IsZero() && head-height < maxLag {
		stage.Observe(time.Since(decided).Seconds())
		l.applied += (time.Since(decided) - l.applied) / 3
	}
}

func (l *laps) applying() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.applied
}
