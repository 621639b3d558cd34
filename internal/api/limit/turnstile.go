package limit

import (
	"context"
	"runtime"
	"time"
)

// An opening of the turnstile ends after so many requests, or about the time for which Go lets one goroutine run.
const (
	widestOpening  = 16
	longestOpening = 10 * time.Millisecond
)

// A Turnstile keeps a flood of requests from going ahead of the log. Go runs goroutines in turn,
// so each of the log's many steps would otherwise wait behind every request that has arrived.
//
// Requests pass in order. One lets all other work have a turn, and then a few pass, for no longer than that took.
// With a processor free that takes no time. It needs no guess at why a log is slow, and it refuses nobody.
type Turnstile struct {
	opening chan opening // held by the request that is passing
}

type opening struct {
	until time.Time
	room  int
}

// NewTurnstile returns a turnstile at which nobody waits.
func NewTurnstile() Turnstile {
	t := Turnstile{make(chan opening, 1)}
	t.opening <- opening{}
	return t
}

// Pass fails only if ctx ends first.
func (t Turnstile) Pass(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case o := <-t.opening:
		if began := time.Now(); o.room == 0 || began.After(o.until) {
			runtime.Gosched()
			o = opening{time.Now().Add(min(time.Since(began), longestOpening)), widestOpening}
		}
		o.room--
		t.opening <- o
		return nil
	}
}
