package model

import (
	"sync"
	"time"
)

// A learned timeout starts long, since a first call that is given up teaches little and is paid for all the same.
const (
	leastTimeout, firstTimeout, longestTimeout = 30 * time.Second, 2 * time.Minute, 10 * time.Minute

	timeoutFactor = 4  // times the slowest recent reply
	timeoutMemory = 64 // replies
)

// A Timeout learns how long to wait for a provider. The zero value is ready, and is safe for concurrent use.
type Timeout struct {
	mu      sync.Mutex
	learned time.Duration
}

// Limit returns how long the next call may take.
func (t *Timeout) Limit() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.limit()
}

func (t *Timeout) limit() time.Duration {
	if t.learned == 0 {
		return firstTimeout
	}
	return min(max(t.learned, leastTimeout), longestTimeout)
}

// Replied notes how long a reply took.
func (t *Timeout) Replied(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.learned = max(t.limit()-t.limit()/timeoutMemory, timeoutFactor*took)
}

// Expired notes that a call was given up after some time. The next gets twice that.
func (t *Timeout) Expired(after time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.learned = max(t.limit(), 2*after)
}
