package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Closing says when a hearing's commitments will be closed, so that a seat can tell that from the log before its own hall has
// applied the block. It is only a forecast. A reveal counts by the closing itself, and one that comes too soon is ignored.
type Closing struct {
	// Rungs are the ways to have enough: Bar commitments among the first so many Seats.
	Rungs ballot.Ladder
	// Of the seats that are closed next, the first so many will be asked for their passages, and for at least their texts.
	Passages, Texts int

	Seats  []record.Validator // all that have been called, in order
	Stages []Stage            // of those, as of the call
}

// lastCalled returns the duties that [Kernel.Seat] has just given, for the validators that the host serves.
func (k *Kernel) lastCalled(h *Hearing) []Duty {
	first := len(k.out.Duties)
	for ; first > 0; first-- {
		if d := &k.out.Duties[first-1]; d.Kind != Sit || d.Hearing != h.ID() || d.Closing != nil {
			break
		}
	}
	return k.out.Duties[first:]
}

// Foretell tells the seats that have just been called when their commitments will be closed. It is no move, since it changes
// only duties. A host serves few of the seats, so forecast is seldom called, and must change nothing either.
func (k *Kernel) Foretell(h *Hearing, forecast func() Closing) {
	called := k.lastCalled(h)
	if len(called) == 0 {
		return
	}
	closing := forecast()
	closing.Seats, closing.Stages = slices.Clone(h.order[:h.Seats()]), make([]Stage, h.Seats())
	for i := range h.steps {
		closing.Stages[i] = h.steps[i].stage
	}
	for i := range called {
		called[i].Closing = &closing
	}
}
