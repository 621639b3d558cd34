package model

import (
	"sync"
	"time"
)

const (
	failuresToRest = 3
	restFor        = 10 * time.Second
)

// health spares calls the wait for a provider that keeps failing. While it
// rests, one call now and then finds out whether it is back.
type health struct {
	mu       sync.Mutex
	failures int // in a row
	tryAt    time.Time
}

func (h *health) note(now time.Time, answered bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if answered {
		h.failures = 0
	} else {
		h.failures, h.tryAt = h.failures+1, now.Add(restFor)
	}
}

func (h *health) resting(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.failures < failuresToRest {
		return false
	}
	if now.Before(h.tryAt) {
		return true
	}
	h.tryAt = now.Add(restFor)
	return false
}
