package model

import (
	"cmp"
	"context"
	"net/http"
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
	mu        sync.Mutex
	requests  *rate.Limiter
	tokens    window
	notBefore time.Time
}

// Providers count requests over less than a minute, so those come in bursts of
// at most ten seconds' worth. One page may take most of a minute's tokens.
func (l *limits) set(cfg Config) {
	l.requests = rate.NewLimiter(rate.Inf, 1)
	if n := cfg.RequestsPerMinute; n > 0 {
		l.requests = rate.NewLimiter(rate.Limit(n)/60, max(1, n/6))
	}
	l.tokens = window{most: cfg.TokensPerMinute}
}

// A window has what was sent in the last minute. A bucket that is full would let twice its rate through in one.
type window struct {
	most, total int       // most is 0 if there is no limit
	sent        []sending // oldest first
}

type sending struct {
	at     time.Time
	tokens int
}

// roomAt returns when so many tokens may be sent. A call that is larger than the limit gets a minute to itself.
func (w *window) roomAt(now time.Time, tokens int) time.Time {
	for len(w.sent) > 0 && now.Sub(w.sent[0].at) >= time.Minute {
		w.total, w.sent = w.total-w.sent[0].tokens, w.sent[1:]
	}
	at, over := now, w.total+tokens-w.most
	for i := 0; over > 0 && i < len(w.sent); i++ {
		at, over = w.sent[i].at.Add(time.Minute), over-w.sent[i].tokens
	}
	return at
}

func (w *window) add(at time.Time, tokens int) {
	if w.most == 0 {
		return
	}
	if last := len(w.sent) - 1; last >= 0 && at.Before(w.sent[last].at) {
		at = w.sent[last].at
	}
	w.total, w.sent = w.total+tokens, append(w.sent, sending{at, tokens})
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
	return sleep(ctx, wait)
}

func sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// heldFor returns how long the provider has asked to be left alone.
func (l *limits) heldFor(now time.Time) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.notBefore.Sub(now)
}

// reserve takes room for a call, and says how long it must wait. If it refuses, it takes nothing.
func (l *limits) reserve(now time.Time, tokens int, patience time.Duration) (wait time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Before(l.notBefore) {
		return 0, false
	}
	request := l.requests.ReserveN(now, 1)
	wait = max(request.DelayFrom(now), l.tokens.roomAt(now, tokens).Sub(now))
	if wait > patience {
		request.CancelAt(now)
		return 0, false
	}
	l.tokens.add(now.Add(wait), tokens)
	return wait, true
}

// heed holds calls back for as long as a reply's Retry-After asks, in seconds, milliseconds or by a date.
func (l *limits) heed(now time.Time, header http.Header) {
	retryAfter := header.Get("Retry-After")
	seconds, _ := strconv.ParseFloat(retryAfter, 64)
	if until, err := http.ParseTime(retryAfter); err == nil {
		theirNow, _ := http.ParseTime(header.Get("Date")) // Their clock may not be ours.
		seconds = until.Sub(cmp.Or(theirNow, now)).Seconds()
	}
	if ms, err := strconv.ParseFloat(header.Get("Retry-After-Ms"), 64); err == nil {
		seconds = ms / 1000
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if until := now.Add(time.Duration(min(seconds, maxRetryAfter.Seconds()) * float64(time.Second))); seconds > 0 && until.After(l.notBefore) {
		l.notBefore = until
	}
}
