package sim

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/web"
)

// turnAt returns how long a fetch must wait for its turn at a site, at an operator's default settings.
// Unlike a real line, it serves fetches as they come, whatever their applications.
func (v *validator) turnAt(site string) (wait time.Duration, granted bool) {
	if v.turns == nil {
		v.turns = map[string]time.Time{}
	}
	now := epoch.Add(v.now)
	wait = max(v.turns[site].Sub(now), -web.BurstSeconds*time.Second)
	if wait > web.FirstWait {
		return web.FirstWait, false
	}
	gap := float64(time.Second) / web.Config{}.RateFor(v.scenario.Web.CrawlDelay())
	v.turns[site] = now.Add(wait + time.Duration(gap))
	return max(wait, 0), true
}
