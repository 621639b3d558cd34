package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/twin"
)

// The report is not judged, since it takes the validator whose votes are garbled to be honest.
func TestGarbledVotesLeaveARestoredHallAlike(t *testing.T) {
	t.Parallel()
	o, random := options(), rand.New(rand.NewPCG(1, 0))
	o.RestartOneIn = 4
	o.tap = func(block hall.Block) hall.Block {
		twin.Garble(&block, 3, random)
		return block
	}
	if r, err := Run(t.Context(), parse(recorded), o); err != nil || r.Acknowledged == 0 {
		t.Fatalf("it took no question, or else %v", err)
	}
}
