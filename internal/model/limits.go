package model

import (
	"context"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxWait       = time.Second // for room; beyond this the caller's own queue orders calls better
	maxRetryAfter = time.Minute
)

// limits keep calls within the operator's rates, and within the provider's own word.
type limits struct {
	mu               sync.Mutex
	requests, tokens *rate.Limiter
	notBefore        time.Time
}

// Providers count requests over less than a minute, so those come in bursts of
// at most ten seconds' worth. One page may take most of a minute's tokens.
func (l *limits) set(cfg Config) {
	l.requests = perMinute(cfg.RequestsPerMinute, cfg.RequestsPerMinute/6)
	l.tokens = perMinute(cfg.TokensPerMinute, cfg.TokensPerMinute)
}

func perMinute(n, burst int) *rate.Limiter {
	if n == 0 {
		return rate.NewLimiter(rate.Inf, 1)
	}
	return rate.NewLimiter(rate.Limit(n)/60, max(1, burst))
}

// admit returns once a call may begin, or [ErrBusy] if that is too far off.
func (l *limits) admit(ctx context.Context, tokens int, mayWait bool) error {
	var patience time.Duration
	if mayWait {
		patience = maxWait
	}
	wait, ok := l.reserve(time.Now(), tokens, patience)
	if !ok {
		return ErrBusy
	}
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// reserve takes room for a call, and says how long it must wait. If it refuses, it takes nothing.
func (l *limits) reserve(now time.Time, tokens int, patience time.Duration) (wait time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Before(l.notBefore) {
		return 0, false
	}
	request, text := l.requests.ReserveN(now, 1), l.tokens.ReserveN(now, min(tokens, l.tokens.Burst()))
	if wait = max(request.DelayFrom(now), text.DelayFrom(now)); wait > patience {
		request.CancelAt(now)
		text.CancelAt(now)
		return 0, false
	}
	return wait, true
}

// heed holds calls back for as long as a Retry-After header asks.
func (l *limits) heed(now time.Time, retryAfter string) {
	if seconds, err := strconv.ParseFloat(retryAfter, 64); err == nil && seconds > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.notBefore = now.Add(time.Duration(min(seconds, maxRetryAfter.Seconds()) * float64(time.Second)))
	}
}
