package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Closing says when a hearing's commitments will be closed, so that a seat can tell that from the log before its own hall has
// applied the block. It is only a forecast. A reveal counts by the closing itself, and one that comes too soon is ignored.
type Closing struct {
	Hearing record.HearingID
	// Rungs are the ways to have enough: Bar commitments among the first so many Seats.
	Rungs ballot.Ladder
	// Later, if set, takes their place once any commitment has been closed.
	Later ballot.Ladder
	// Of the seats that are closed next, the first so many will be asked for their passages, and for at least their texts.
	Passages, Texts int

	Seats  []record.Validator // all that have been called, in order
	Stages []Stage            // of those, as of the call
}

// Foretell follows a call. It tells all the seats whose commitments are still open when those will be closed. It is no move,
// since it changes only effects. A host serves few of the seats, so forecast is seldom called, and must change nothing either.
func (k *Kernel) Foretell(h *Hearing, forecast func() Closing) {
	if !k.servesUnclosed(h) {
		return
	}
	closing := forecast()
	closing.Hearing, closing.Seats, closing.Stages = h.ID(), slices.Clone(h.order[:h.Seats()]), make([]Stage, h.Seats())
	for i := range h.steps {
		closing.Stages[i] = h.steps[i].stage
	}
	k.out.Closings = append(k.out.Closings, closing)
}

func (k *Kernel) servesUnclosed(h *Hearing) bool {
	for i := range h.EachUnrevealed {
		if h.steps[i].stage < Closed && k.host.Serves(h.order[i]) {
			return true
		}
	}
	return false
}
