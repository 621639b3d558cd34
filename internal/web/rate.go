package web

import (
	"cmp"
	"net/url"
	"time"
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
