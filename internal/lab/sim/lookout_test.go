package sim

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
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
