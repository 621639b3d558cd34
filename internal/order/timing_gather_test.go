package order

import (
	"context"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAWorkloadTurnsHeavyAndLightAgainOnlyWellBelow(t *testing.T) {
	const interval = 250 * time.Millisecond
	var w Workload
	date := time.Unix(1e9, 0)
	for _, stretch := range []struct {
		name   string
		blocks int
		share  float64
		heavy  bool
	}{
		{"a light load", 100, 0.15, false},
		{"a pause of five seconds", 1, 20, false},
		{"a rising load", 100, 0.35, false},
		{"a heavy one", 100, 0.45, true},
		{"a falling one", 100, 0.35, true},
		{"a light one again", 100, 0.25, false},
	} {
		for range stretch.blocks {
			date = date.Add(interval)
			w.Note(date, time.Duration(stretch.share*float64(interval)))
		}
		if w.IsHeavy() != stretch.heavy {
			t.Errorf("after %s, heavy is %t", stretch.name, !stretch.heavy)
		}
	}
}

func TestAProposerGivesTheSlowOnlyAShortGrace(t *testing.T) {
	const ms, limit, endless = time.Millisecond, 700 * time.Millisecond, time.Hour
	for name, c := range map[string]struct{ most, nearlyAll, want time.Duration }{
		"the rest come soon":   {50 * ms, 80 * ms, 80 * ms},
		"the rest never come":  {50 * ms, endless, 150 * ms},
		"the halls are slow":   {250 * ms, endless, 350 * ms},
		"too few ever respond": {endless, endless, 400 * ms},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			log, began := &Comet{progress: &progress{now: moment{voting: 300 * ms}}}, time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			log.AwaitTurnout(ctx, func() Turnout {
				if since := time.Since(began); since >= c.nearlyAll {
					return NearlyAll
				} else if since >= c.most {
					return Most
				}
				return TooFew
			})
			if took := time.Since(began); took != c.want {
				t.Errorf("it waited for %v", took)
			}
		})
	}
}
