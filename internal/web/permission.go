package web

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/robots"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const (
	robotsLife  = time.Hour
	robotsRetry = 2 * time.Second // after a failure to fetch it
)

// A robotsFile is what is known of one origin's robots.txt.
type robotsFile struct {
	rules   robots.Rules
	known   bool
	line    *line // nil unless it states a delay
	err     error // why it is not known
	expires time.Time
}

// checkRobots returns an error unless an address is known to be allowed.
func (f *Fetcher) checkRobots(ctx context.Context, t *trip, address *url.URL) error {
	if f.hosts[address.Host].IgnoreRobots {
		return nil
	}
	file := f.robotsFor(ctx, t, address)
	if file.err == nil && !file.rules.Allow(address) {
		return source.Robots
	}
	return file.err
}

// robotsFor renews a file if need be. An application's reads share one try, and whatever comes of it.
// None waits for another application's, whose place in the line and whose holds are not its own.
func (f *Fetcher) robotsFor(ctx context.Context, t *trip, address *url.URL) robotsFile {
	origin := originOf(address)
	if file, _ := f.robots.get(origin); time.Now().Before(file.expires) {
		return file
	}
	if t.forRobots > maxRedirects {
		return robotsFile{err: errDetours}
	}
	if err := f.checkHold(ctx, address); err != nil {
		return robotsFile{err: err}
	}
	file, _, _ := f.renewals.Do(applicationOf(ctx)+" "+origin, func() (any, error) { return f.renewRobots(ctx, t, origin), nil })
	return file.(robotsFile)
}

// renewRobots keeps the old rules if the file cannot be reached. With none, the RFC forbids everything.
func (f *Fetcher) renewRobots(ctx context.Context, t *trip, origin string) robotsFile {
	if file, _ := f.robots.get(origin); time.Now().Before(file.expires) { // Another try has just ended.
		return file
	}
	rules, err := f.fetchRobots(ctx, t, origin)
	f.mu.Lock()
	defer f.mu.Unlock()
	file, _ := f.robots.get(origin)
	_, mustWait := errors.AsType[waitError](err)
	switch {
	case err == nil:
		file = robotsFile{rules: rules, known: true, line: f.statedLine(rules.Delay, file), expires: time.Now().Add(robotsLife)}
	case file.known:
		file.expires = time.Now().Add(time.Minute)
	case mustWait || errors.Is(err, source.Busy) || ctx.Err() != nil: // That says nothing of the site to anyone else.
		return robotsFile{err: fmt.Errorf("robots.txt: %w", err)}
	default:
		file = robotsFile{err: fmt.Errorf("robots.txt: %w", err), expires: time.Now().Add(robotsRetry)}
	}
	f.robots.put(origin, file, robotsOverhead+file.rules.Size())
	return file
}

func (f *Fetcher) fetchRobots(ctx context.Context, t *trip, origin string) (robots.Rules, error) {
	// Reads of every rank wait for it, and a failure is kept for all. So it has its own time, however little this one has left.
	own := trip{began: t.began, left: f.timeout, sent: t.sent, isOfPart: t.isOfPart}
	d, err := f.follow(Ranked(ctx, 0), &own, origin+"/robots.txt", forRobots, func() {})
	t.left, t.sent, t.forRobots = t.left-(f.timeout-own.left), own.sent, t.forRobots+own.sent-t.sent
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
