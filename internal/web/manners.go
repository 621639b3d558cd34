package web

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	usualWait    = 10 * time.Second // after a 429 that names no time
	longestWait  = 24 * time.Hour
	usualAddress = 256 // bytes; a hold on a longer one takes more room
)

// A site is all the hosts under one registered domain. They share a rate, and a
// part of the fetcher's memory and workers, since new names cost their owner nothing.
type site struct {
	name    string
	line    *line
	ceiling *line // in its place, for hosts that grant a higher rate
	bytes   *semaphore.Weighted
}

func (f *Fetcher) siteOf(address *url.URL) *site {
	name, perSecond := f.domains.getOrAdd(address.Host, func() string { return source.SiteOf(address) }), f.rates.RateFor(0)
	if own := f.hosts[address.Host].Rate; own > 0 {
		name, perSecond = "host "+address.Host, own
	}
	return f.sites.getOrAdd(name, func() *site {
		return &site{name, newLine(perSecond), newLine(f.rates.ceiling()), semaphore.NewWeighted(siteBytes)}
	})
}

// A waitError is a fetch that must not be made yet.
type waitError struct {
	until  time.Time
	noTurn bool // by the rate, and not because the site refused anything
}

func (e waitError) Error() string { return "wait until " + e.until.UTC().Format(time.RFC3339) }

// takeTurn waits until a request may be sent. A read that has sent none soon gives up, so that its caller learns of the line.
// One that has would waste those turns, so it waits until its application has surely had the next.
func (f *Fetcher) takeTurn(ctx context.Context, t *trip, address *url.URL) error {
	if err := f.checkHold(ctx, address); err != nil {
		return err
	}
	for _, line := range f.linesFor(address) {
		if slices.Contains(t.paid, line) {
			continue
		}
		longest := FirstWait
		if t.sent > 0 {
			longest = redirectWait + line.lap()
		}
		if !line.await(ctx, t.began, longest) {
			return cmp.Or(ctx.Err(), error(waitError{until: time.Now(), noTurn: true}))
		}
	}
	t.sent, t.paid = t.sent+1, nil
	return f.checkHold(ctx, address)
}

// A hold is a host's wish to be left alone.
type hold struct {
	until       time.Time
	application string // whose request was refused
}

// Any application can name an address that asks for time, so one refusal holds that address for all, and the rest
// of the host only for that application. The host is held for all once it has refused a second.
func holdsOn(address *url.URL, application string) (ofAddress, ofApplication, ofAll string) {
	return "at " + address.String(), "for " + application + " " + originOf(address), "all " + originOf(address)
}

func (f *Fetcher) checkHold(ctx context.Context, address *url.URL) error {
	if f.holds.isEmpty() {
		return nil
	}
	ofAddress, ofApplication, ofAll := holdsOn(address, applicationOf(ctx))
	for _, key := range []string{ofAddress, ofApplication, ofAll} {
		if h, _ := f.holds.get(key); time.Now().Before(h.until) {
			return waitError{until: h.until}
		}
	}
	return nil
}

// noteRetryAfter holds back requests to a host that has asked for time.
func (f *Fetcher) noteRetryAfter(ctx context.Context, address *url.URL, response *http.Response) error {
	if response.StatusCode < http.StatusBadRequest {
		return nil
	}
	wait, stated := retryAfter(response.Header)
	if !stated && response.StatusCode != http.StatusTooManyRequests {
		return nil
	}
	if !stated {
		wait = usualWait
	}
	refused := hold{time.Now().Add(min(wait, longestWait)), applicationOf(ctx)}
	ofAddress, ofApplication, ofAll := holdsOn(address, refused.application)
	if source.IsDependent(refused.application) { // A payer can pose as its own holder, and must not hold the host for the others.
		f.extendHold(ofAddress, refused)
		return waitError{until: refused.until}
	}
	if longest, _ := f.holds.get(originOf(address)); longest.application != refused.application {
		f.extendHold(ofAll, hold{until: slices.MinFunc([]time.Time{longest.until, refused.until}, time.Time.Compare)})
	}
	for _, key := range []string{originOf(address), ofAddress, ofApplication} {
		f.extendHold(key, refused)
	}
	return waitError{until: refused.until}
}

func (f *Fetcher) extendHold(key string, h hold) {
	if earlier, _ := f.holds.get(key); h.until.After(earlier.until) {
		f.holds.put(key, h, 1+len(key)/usualAddress)
	}
}

func retryAfter(header http.Header) (wait time.Duration, stated bool) {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 64); err == nil {
		return time.Duration(min(seconds, uint64(longestWait/time.Second))) * time.Second, true
	}
	until, err := http.ParseTime(value)
	theirNow, _ := http.ParseTime(header.Get("Date")) // Their clock may not be ours.
	return until.Sub(cmp.Or(theirNow, time.Now())), err == nil
}

func originOf(address *url.URL) string { return address.Scheme + "://" + address.Host }
