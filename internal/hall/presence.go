package hall

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A validator can fail to do its part in four ways, each with its own word:
//
//	absent    its batches have stopped reaching the log, or are far out of date
//	trailing  its batches come, but from behind the middle of the network
//	idle      it keeps up with the log, and does no work (idling.go)
//	benched   it has done more harm than good (standing.go)
//
// All four are drawn last (roll.go). The absent and the idle are also written off.

// writtenOff reports whether a validator should not be waited for.
func (h *Hall) writtenOff(v record.Validator) bool {
	return h.cfg.Rules.Climb && (h.Members[v].Absent || h.Members[v].Idling.Idle)
}

// lags reports whether a validator is absent, or has trailed for more than a moment.
func (s *Standing) lags() bool { return s.Absent || s.TrailedIn >= 2 }

// callRoll finds who has dropped off the log, or lags far behind it. Everyone sends a share of each
// seal, so a validator that stops is noticed within a couple of steps, well
// before any deadline. Only blocks that hear from most of the network count,
// so neither an idle network nor a censor makes anyone look absent.
func (h *Hall) callRoll(block Block, elapsed Clock) {
	heard, speakers := make([]bool, len(h.Members)), 0
	for _, batch := range block.Batches {
		h.noteShares(batch)
		if v := int(batch.From); v < len(heard) && !h.gone.Has(v) && batch.Height > h.Members[v].Heard && batch.Height < h.At.Height {
			s := &h.Members[v]
			if s.Heard = batch.Height; !h.recent(batch.Height) {
				continue
			}
			if s.UnheardIn >= 3 || s.Absent { // a newcomer is absent from the start
				s.Returned = h.At.Clock
			}
			s.UnheardFor, s.UnheardIn, s.Absent = 0, 0, false
			if !heard[v] {
				heard[v], speakers = true, speakers+1
			}
		}
	}
	for _, v := range block.BadShares {
		h.convict(v, "a false share of a seal", 0, 0, nil)
	}
	if 2*speakers <= h.validators() {
		return
	}
	h.findTrailing()
	fading := 0
	for v := range h.Members {
		if s := &h.Members[v]; !heard[v] && !s.Absent {
			if s.UnheardFor, s.UnheardIn = s.UnheardFor+elapsed, s.UnheardIn+1; s.UnheardIn >= 2 {
				fading++
			}
		}
	}
	patience := h.timeToMiss()
	if fading > 1+h.validators()/25 {
		// When many go quiet at once it is usually a hiccup, and replacing them
		// in every ballot would cost far more than waiting for them.
		patience = max(patience, hiccup)
	}
	someoneLeft := false
	for v := range h.Members {
		if s := &h.Members[v]; !s.Absent && s.UnheardIn >= 3 && s.UnheardFor >= patience {
			s.Absent, someoneLeft = true, true
		}
	}
	if someoneLeft {
		h.stopWaiting()
	}
}

func (h *Hall) noteShares(batch record.Verified) {
	for _, share := range batch.Shares {
		if v := int(batch.From); v < len(h.Members) && share.Height > h.Members[v].Signed && share.Height < h.At.Height {
			s := &h.Members[v]
			if h.clockAt(h.NewestSeal.Height)-h.clockAt(s.Signed) > h.timeToReveal() {
				s.Signing = h.At.Clock
			}
			s.Signed = share.Height
		}
	}
}

// stopWaiting has every ballot steered that waits for someone who is written off.
func (h *Hall) stopWaiting() {
	for _, b := range h.live {
		b.touched = b.touched || h.writtenOff(b.round.Leader) || slices.ContainsFunc(b.seated, h.writtenOff)
	}
}

// recent reports whether a validator that has only just applied that height is
// keeping up. One that is not would miss its deadlines, and it is cheaper to
// count it absent until it catches up than to bench it, which raises every bar.
func (h *Hall) recent(height uint64) bool {
	return h.At.Height-height <= 4 || h.since(height) <= h.timeToReveal()+h.timeToMiss()
}

// findTrailing marks those who are some way behind the middle of the network,
// until they draw level with it. When all are slow, nobody is.
func (h *Hall) findTrailing() {
	heights := make([]uint64, 0, len(h.Members))
	for v := range h.Members {
		if !h.gone.Has(v) {
			heights = append(heights, h.Members[v].Heard)
		}
	}
	slices.Sort(heights)
	middle := heights[len(heights)/2]
	for v := range h.Members {
		switch s := &h.Members[v]; {
		case s.Heard >= middle:
			s.TrailedIn = 0
		case s.Heard+2 <= middle && h.since(s.Heard)-h.since(middle) >= h.timeToMiss():
			s.TrailedIn++
		}
	}
}

// since returns the time since a height, or a long time if it has been forgotten.
func (h *Hall) since(height uint64) Clock {
	clocks := &h.Pace.Clocks
	if h.At.Height-height >= uint64(len(clocks)) {
		return time.Hour
	}
	return h.At.Clock - clocks[height%uint64(len(clocks))]
}

// clockAt returns the clock at a height, or one long past if it has been forgotten.
func (h *Hall) clockAt(height uint64) Clock { return h.At.Clock - h.since(height) }

// fromThisLife reports whether a batch was signed since its sender last
// started. What it said before, it may have forgotten and may say otherwise.
func (h *Hall) fromThisLife(batch record.Verified) bool {
	s := &h.Members[batch.From]
	if batch.Hello && len(batch.Nonces) > 0 && !slices.Contains(s.Hellos, batch.Nonces[0]) {
		s.Life, s.Hellos = h.At.Height, remember(s.Hellos, batch.Nonces[0])
		s.Idling.Outrun = 0
	}
	return batch.Height >= s.Life
}
