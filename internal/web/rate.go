package web

import (
	"cmp"
	"context"
	"net/url"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Rates are in requests a second, from one validator to one site.
const (
	DefaultRate = 2
	// DefaultMaxRate is about all the pages that a validator has the processors to read.
	DefaultMaxRate = 250
	// leastStatedRate keeps a delay that was meant for search engines from putting a page and its style sheets beyond a hearing's time.
	leastStatedRate = 1
)

// RateFor returns the rate for a host whose robots.txt states a Crawl-delay, or states none if that is 0.
func (c Config) RateFor(delay time.Duration) float64 {
	usual := cmp.Or(c.Rate, DefaultRate)
	if delay == 0 {
		return usual
	}
	return min(max(1/delay.Seconds(), min(usual, leastStatedRate)), c.ceiling())
}

func (c Config) ceiling() float64 { return max(c.RateFor(0), cmp.Or(c.MaxRate, DefaultMaxRate)) }

// linesFor returns the lines in which a request must take a turn. A host that states a rate has a line of its own.
// It cannot speak for the rest of its site, and all the site's hosts that grant more stay under one ceiling.
func (f *Fetcher) linesFor(address *url.URL) []*line {
	s := f.siteOf(address)
	switch file, _ := f.robots.get(originOf(address)); {
	case file.line == nil || f.hosts[address.Host].Rate > 0:
		return []*line{s.line}
	case file.line.rate() > s.line.rate():
		return []*line{file.line, s.ceiling}
	default:
		return []*line{file.line, s.line}
	}
}

// statedLine returns the line for a delay, or nil if none is stated. It keeps the earlier one if it can, with those who wait in it.
func (f *Fetcher) statedLine(delay time.Duration, earlier robotsFile) *line {
	switch delay {
	case 0:
		return nil
	case earlier.rules.Delay:
		return earlier.line
	}
	return newLine(f.rates.RateFor(delay))
}

// Rate returns the rate for an address's host, and who set it: "operator", "robots.txt" or "unknown". It reads that file if need be.
func (f *Fetcher) Rate(ctx context.Context, application string, address *url.URL) (perSecond float64, setBy string) {
	address = &url.URL{Scheme: address.Scheme, Host: source.Host(address.Host)}
	usual := f.siteOf(address).line.rate()
	if host := f.hosts[address.Host]; host.Rate > 0 || host.IgnoreRobots {
		return usual, "operator"
	}
	// Reads may come to share this try, so it must not end with the caller's patience.
	files := make(chan robotsFile, 1)
	go func() {
		files <- f.robotsFor(For(context.WithoutCancel(ctx), application), &trip{began: time.Now(), left: f.timeout}, address)
	}()
	var file robotsFile
	select {
	case file = <-files:
	case <-ctx.Done():
	}
	switch {
	case !file.known:
		return usual, "unknown"
	case file.line == nil:
		return usual, "operator"
	}
	return file.line.rate(), "robots.txt"
}
