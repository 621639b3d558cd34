package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/internal/turns"
	"github.com/tallyhall/tallyhall/internal/web/robots"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	burstSeconds = 5                // a site that was left alone may be sent this many seconds' requests at once
	usualWait    = 10 * time.Second // after a 429 that names no time
	longestWait  = 24 * time.Hour
	usualAddress = 256 // bytes; a hold on a longer one takes more room

	robotsLife  = time.Hour
	robotsRetry = 2 * time.Second // after a failure to fetch it
)

// A site is all the hosts under one registered domain. They share a rate, and a
// part of the fetcher's memory and workers, since new names cost their owner nothing.
type site struct {
	name    string
	limiter *rate.Limiter
	line    *turns.Queue // for the limiter, so that applications share the rate
	bytes   *semaphore.Weighted
}

func (f *Fetcher) siteOf(address *url.URL) *site {
	name, perSecond := source.Site(address.String()), f.rate
	if own := f.hosts[address.Host].Rate; own > 0 {
		name, perSecond = "host "+address.Host, own
	}
	return f.sites.getOrAdd(name, func() *site {
		burst := int(min(max(perSecond*burstSeconds, 2), 1e6))
		return &site{name, rate.NewLimiter(rate.Limit(perSecond), burst), turns.NewLine(), semaphore.NewWeighted(siteBytes)}
	})
}

// A waitError is a fetch that must not be made yet.
type waitError struct {
	until  time.Time
	noTurn bool // by the operator's rate, and not at the site's wish
}

func (e waitError) Error() string { return "wait until " + e.until.UTC().Format(time.RFC3339) }

type rankKey struct{}

// Ranked gives the reads under a context a place in their sites' lines. Of one application's, the lowest goes first.
// So a read that found no turn loses nothing by coming again, and validators that rank alike finish the same work first.
func Ranked(ctx context.Context, rank uint64) context.Context {
	return context.WithValue(ctx, rankKey{}, func() uint64 { return rank })
}

func rankOf(ctx context.Context) func() uint64 {
	if rank, ranked := ctx.Value(rankKey{}).(func() uint64); ranked {
		return rank
	}
	return func() uint64 { return 0 }
}

// takeTurn waits until a request may be sent, unless that would take too long, or half of the time that a context has left.
func (f *Fetcher) takeTurn(ctx context.Context, address *url.URL, longest time.Duration) error {
	if err := f.checkHold(ctx, address); err != nil {
		return err
	}
	s := f.siteOf(address)
	if deadline, ends := ctx.Deadline(); ends {
		longest = min(longest, time.Until(deadline)/2)
	}
	latest := time.Now().Add(longest)
	inLine, cancel := context.WithDeadline(ctx, latest)
	defer cancel()
	done, err := s.line.AwaitRanked(inLine, rankOf(ctx), applicationOf(ctx))
	if err != nil {
		return cmp.Or(ctx.Err(), error(waitError{until: time.Now(), noTurn: true}))
	}
	defer done()
	turn := s.limiter.Reserve()
	wait := turn.Delay()
	if wait == 0 {
		return f.checkHold(ctx, address)
	}
	if wait > time.Until(latest) {
		turn.Cancel()
		return waitError{until: time.Now().Add(wait), noTurn: true}
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
		return ctx.Err()
	}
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

// A robotsFile is one origin's robots.txt, which one fetch at a time may renew.
type robotsFile struct {
	lock    *semaphore.Weighted
	putOffs atomic.Int64 // renewals at which the site asked for time; read without the lock
	rules   robots.Rules
	known   bool
	err     error // why it is not known
	expires time.Time
}

// checkRobots returns an error unless an address is known to be allowed.
func (f *Fetcher) checkRobots(ctx context.Context, t *trip, address *url.URL) error {
	if f.hosts[address.Host].IgnoreRobots {
		return nil
	}
	rules, err := f.rulesFor(ctx, t, address)
	if err == nil && !rules.Allow(address) {
		return source.Robots
	}
	return err
}

func (f *Fetcher) rulesFor(ctx context.Context, t *trip, address *url.URL) (robots.Rules, error) {
	origin := originOf(address)
	file := f.robots.getOrAdd(origin, func() *robotsFile { return &robotsFile{lock: semaphore.NewWeighted(1)} })
	waiting, cancel := context.WithTimeout(ctx, f.timeout+t.longest)
	defer cancel()
	putOffs := file.putOffs.Load()
	if file.lock.Acquire(waiting, 1) != nil {
		inLine := file.putOffs.Load() == putOffs // Nothing else keeps the lock for so long.
		return robots.Rules{}, cmp.Or(ctx.Err(), error(waitError{until: time.Now(), noTurn: inLine}))
	}
	defer file.lock.Release(1)
	if time.Now().After(file.expires) {
		if err := f.checkHold(ctx, address); err != nil { // It may be on this application alone, so it must not be kept for all.
			return robots.Rules{}, err
		}
		f.renewRobots(ctx, t, origin, file)
	}
	return file.rules, file.err
}

// renewRobots keeps the old rules if the file cannot be reached. With none, the RFC forbids everything.
func (f *Fetcher) renewRobots(ctx context.Context, t *trip, origin string, file *robotsFile) {
	rules, err := f.fetchRobots(ctx, t, origin)
	var wait waitError
	switch {
	case err == nil:
		file.rules, file.known, file.err, file.expires = rules, true, nil, time.Now().Add(robotsLife)
		f.robots.put(origin, file, robotsOverhead+rules.Size())
	case file.known:
		file.expires = time.Now().Add(time.Minute)
	case ctx.Err() == context.Canceled: // Our caller left, which says nothing of the site.
		file.err = err
	case errors.As(err, &wait): // Holds are kept apart, each for those whom it binds.
		file.err = fmt.Errorf("robots.txt: %w", err)
		if !wait.noTurn {
			file.putOffs.Add(1)
		}
	default:
		file.err, file.expires = fmt.Errorf("robots.txt: %w", err), time.Now().Add(robotsRetry)
	}
}

func (f *Fetcher) fetchRobots(ctx context.Context, t *trip, origin string) (robots.Rules, error) {
	// Reads of every rank and application wait for it, so it has its own time, however little this one has left.
	own := trip{left: f.timeout, longest: t.longest}
	d, err := f.follow(Ranked(ctx, 0), &own, origin+"/robots.txt", forRobots, func() {})
	t.left, t.longest = t.left-(f.timeout-own.left), own.longest
	switch {
	case err == errRedirects:
		return robots.Rules{}, nil
	case err != nil:
		return robots.Rules{}, err
	}
	defer d.release()
	switch {
	case d.status >= http.StatusInternalServerError:
		return robots.Rules{}, fmt.Errorf("HTTP %d", d.status)
	case d.status >= http.StatusMultipleChoices:
		return robots.Rules{}, nil
	}
	return robots.Parse(d.body, agentName), nil
}
