package sim

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// withSheets returns what becomes of a page that came at some time, and when, once its style sheets are in hand too.
// Unlike a real fetcher, it keeps a site's sheets all or none.
func (v *validator) withSheets(f *judge.Fetch, site string, page source.Page, at time.Duration) (*source.Page, time.Duration) {
	if kept, isKept := v.sheets[site]; isKept && !kept.Before(f.SheetsSince) {
		page.SheetsAt = kept
		return &page, at
	}
	var slowest time.Duration
	failed := false
	for range v.scenario.Web.Sheets {
		v.served.fetches++
		got := v.world.Fetch(v.self, world.Page{}, at, v.draw())
		slowest, failed = max(slowest, min(got.Latency, fetchLimit)), failed || got.Failed || got.Latency > fetchLimit
	}
	if failed {
		return new(source.Failed(f.URL, source.Unreachable, "")), at + slowest
	}
	if v.sheets == nil {
		v.sheets = map[string]time.Time{}
	}
	v.sheets[site] = epoch.Add(at)
	return &page, at + slowest
}
