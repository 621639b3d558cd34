package order

import (
	"context"
	"sync"
	"time"
)

// A proposer that waits for the responses to the last block makes a step one block long, and not two. But it puts the
// reader's work between every two blocks, and longer blocks bring more of that work. So waiting pays only while the reader is
// mostly idle. The shares at which that changes were measured in journal/spreading-ahead.md.
const (
	heavyShare, lightShare = 0.4, 0.3
	// workloadMemory is about how far back the share is reckoned.
	workloadMemory = 4 * time.Second
)

// A Workload tells a log's reader whether its [Config.Gather] should wait. The zero value is ready, and safe for concurrent use.
type Workload struct {
	mu    sync.Mutex
	last  time.Time // the date of the last block
	share float64   // of the log's time that the reader has lately spent on its blocks
	heavy bool
}

// Note takes a block's date, and how long the reader needed before it could respond.
// It goes by the log's time, so a reader that is catching up seems no busier than the rest.
func (w *Workload) Note(date time.Time, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	interval := min(date.Sub(w.last), workloadMemory)
	if w.last = date; interval <= 0 {
		return
	}
	// No block counts for more than its interval, or one pause of this machine would tell for long.
	w.share += (min(took, interval).Seconds() - w.share*interval.Seconds()) / workloadMemory.Seconds()
	w.heavy = w.share > heavyShare || w.heavy && w.share > lightShare
}

// IsHeavy reports whether the reader is too busy for responses to be worth waiting for.
func (w *Workload) IsHeavy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.heavy
}

// A Turnout is how many have responded to the last block.
type Turnout int

// A proposer waits for Most for as long as it may, and for NearlyAll a little longer.
const (
	TooFew Turnout = iota
	Most
	NearlyAll
)

// TurnoutOf takes how many have responded, and how many were keeping up.
func TurnoutOf(responded, expected int) Turnout {
	switch {
	case responded >= expected-expected/10:
		return NearlyAll
	case responded >= expected*3/5:
		return Most
	}
	return TooFew
}

// AwaitTurnout is for [Config.Gather]. It returns once nearly all have responded, or a short grace after most have, or when ctx ends.
// It gives up on them after about as long as a whole block takes, since they lose no more than that by missing this one.
//
// Each moment of the grace delays everybody, but saves a whole block for those who respond in it. So it is a share of the time that
// votes take. Neither limit grows with the reader's work, and so neither adds to the runaway.
func (c *Comet) AwaitTurnout(ctx context.Context, turnout func() Turnout) {
	const interval, votesPerGrace = 2 * time.Millisecond, 3
	voting := c.progress.get().voting
	ctx, cancel := context.WithTimeout(ctx, leastTimeout+voting)
	defer cancel()
	for turnout() < Most && sleep(ctx, interval) {
	}
	end := time.Now().Add(voting / votesPerGrace)
	for turnout() < NearlyAll && time.Now().Before(end) && sleep(ctx, interval) {
	}
}
