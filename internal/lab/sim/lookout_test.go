package sim

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/scenarios"
)

// A reveal is ahead of its hall if its batch names a height before that of its own commitment.
func TestSeatsRevealAheadOfTheirHallsAndSeldomTwice(t *testing.T) {
	t.Parallel()
	type seat struct {
		record.HearingID
		record.Validator
	}
	committed, reveals, ahead := map[seat]uint64{}, 0, 0
	tap := func(block hall.Block) hall.Block {
		for _, batch := range block.Batches {
			for _, c := range batch.Commits {
				committed[seat{c.Hearing, batch.From}] = block.Height
			}
			for _, r := range batch.Reveals {
				reveals++
				if batch.Height < committed[seat{r.Hearing, batch.From}] {
					ahead++
				}
			}
		}
		return block
	}
	s := must(parse(string(scenarios.Source("peak"))).With(scenario.Overrides{Validators: 40}))
	s.Duration, s.Stories = 8*time.Second, nil
	play(t, s, Options{LogDelay: LoopDelay, Loop: must(ParseLoop("real")), tap: tap})
	if seats := len(committed); ahead < seats/5 || reveals > seats+seats/20 {
		t.Errorf("%d seats made %d reveals, of which %d were ahead of their halls", seats, reveals, ahead)
	}
}

// A copier reads salts from the log, whether or not the hall takes them. So that is where none may be too soon.
func TestLiarsWhoRushGetNoHonestVoteBeforeItsHearingsFirstClosing(t *testing.T) {
	t.Parallel()
	sim := must(newSimulation(parse(`
duration: 10s
cluster: {validators: 40}
load: {rate: 100}
faults: {tactic: rush, liars: {lazy: 0.3}, paused: {share: 0}}`), Options{LogDelay: LoopDelay, Loop: must(ParseLoop("real"))}))
	honest, tooSoon := 0, map[bool]int{}
	sim.tap = func(block hall.Block) hall.Block {
		for _, batch := range block.Batches {
			isHonest := sim.liars[batch.From] == nil
			for _, r := range batch.Reveals {
				if h := sim.hall.Hearing(r.Hearing); h != nil && !hasClosed(h) {
					tooSoon[isHonest]++
				} else if isHonest {
					honest++
				}
			}
		}
		return block
	}
	var latest *bulletin
	for turn := 1; !sim.over(turn); turn++ {
		latest = sim.advance(latest, turn)
	}
	if tooSoon[true] > 0 || tooSoon[false] < 100 || honest < 1000 {
		t.Errorf("%d honest reveals came too soon, and %d in time; the liars rushed %d", tooSoon[true], honest, tooSoon[false])
	}
}

func hasClosed(h *kernel.Hearing) bool {
	for i := range h.Seats() {
		if h.Seat(i).Closed() {
			return true
		}
	}
	return false
}
