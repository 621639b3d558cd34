// Package doctor checks that a validator has what it needs: a model, the web,
// its peers, its share of the seal's key, a true clock, a disk and its archive. It may run
// beside the validator, which it then asks how it is, and disturbs nothing.
package doctor

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

// A Verdict says how much a finding matters.
type Verdict string

// A validator can work in spite of a warning, but not of a failure.
const (
	OK      Verdict = "ok"
	Warning Verdict = "warning"
	Failure Verdict = "failure"
)

// A Finding is the result of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
	Fix     string  `json:"fix,omitempty"`
}

func found(verdict Verdict, fix, format string, args ...any) Finding {
	return Finding{Verdict: verdict, Detail: fmt.Sprintf(format, args...), Fix: fix}
}

// Examine makes every check. page is a URL that the validator should be able
// to read, on a server whose clock is trusted. Before a founding, h has only its settings.
func Examine(ctx context.Context, h *home.Home, page string) []Finding {
	type check struct {
		name string
		run  func() Finding
	}
	var checks []check
	for i, cfg := range h.Settings.Model.Providers() {
		name := "model"
		if i > 0 {
			name = "fallback"
		}
		checks = append(checks, check{name, func() Finding { return checkModel(ctx, cfg, h.Settings.Slots) }})
	}
	checks = append(checks, check{"web", func() Finding { return checkWeb(ctx, h.Settings.Web, page) }})
	if h.Genesis == nil {
		checks = append(checks, check{"address", func() Finding { return checkAddress(ctx, h) }})
	} else {
		checks = append(checks,
			check{"peers", func() Finding { return checkPeers(ctx, h) }},
			check{"share", func() Finding { return checkShare(h) }})
	}
	checks = append(checks, []check{
		{"clock", func() Finding { return checkClock(ctx, h.Settings.Web, page) }},
		{"disk", func() Finding { return checkDisk(h) }},
	}...)
	if servesInTheClear(h.Settings) {
		checks = append(checks, check{"api", func() Finding { return inTheClear(h.Settings) }})
	}
	if h.Settings.Archive != nil {
		checks = append(checks, check{"archive", func() Finding { return checkArchive(ctx, h) }})
	}
	if h.Holder() != 0 {
		checks = append(checks, check{"node", func() Finding { return checkNode(ctx, h.Settings) }})
	}

	findings := make([]Finding, len(checks))
	var checking sync.WaitGroup
	for i, c := range checks {
		checking.Go(func() {
			findings[i] = c.run()
			findings[i].Check = c.name
		})
	}
	checking.Wait()
	return findings
}

func since(began time.Time) time.Duration { return time.Since(began).Round(time.Millisecond) }
