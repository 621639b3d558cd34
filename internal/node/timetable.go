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
// A proposer waits for the quicker validators' responses to the last block, which make its seal. So blocks slow down
// with the middle machine, and the busier that is, the fewer there are to pay for. The slower validators
// apply each block while the next is voted on, and all that they have to say leaves in time for the one after.
// A proposer whose own hall is busy for much of the time does not wait, or blocks would grow without end: see [order.Workload].
// It gives only the short grace, which is enough for the reveals that need no hall.
//
// In a network that spans regions, a proposer does not wait at all. Most records respond to no block, and the wait for a crossing would delay them all.
// Blocks there are long, so each validator also sends what it has at the last call, which reaches the next proposer with the last votes.

// gather lets most responses to one block catch the next.
func (n *node) gather(ctx context.Context, height uint64) {
	if n.working.Load() == nil {
		return // It does not know whom to expect.
	}
	began := time.Now()
	least := order.TooFew
	if n.workload.IsHeavy() {
		least = order.Most
	}
	if _, far := n.log.Peers(); far == 0 {
		n.log.AwaitTurnout(ctx, func() order.Turnout { return max(least, n.replica.Turnout(height-1, n.home.Settings.Self)) })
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
	}
}
