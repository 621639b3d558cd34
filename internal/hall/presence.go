package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// absent reports whether a validator should not be waited for.
func (h *Hall) absent(v record.Validator) bool { return h.cfg.Rules.Climb && h.Members[v].Absent }

// callRoll finds who has dropped off the log, or lags far behind it. Everyone sends a share of each
// seal, so a validator that stops is noticed within a couple of steps, well
// before any deadline. Only blocks that hear from most of the network count,
// so neither an idle network nor a censor makes anyone look absent.
func (h *Hall) callRoll(block Block, elapsed Clock) {
	heard, speakers := make([]bool, len(h.Members)), 0
	for _, batch := range block.Batches {
		if v := int(batch.From); v < len(heard) && !h.gone.Has(v) && batch.Height > h.Members[v].Heard && batch.Height < h.At.Height && h.recent(batch.Height) {
			s := &h.Members[v]
			if s.UnheardIn >= 3 {
				s.Returned = h.At.Clock
			}
			s.Heard, s.UnheardFor, s.UnheardIn, s.Absent = batch.Height, 0, 0, false
			if !heard[v] {
				heard[v], speakers = true, speakers+1
			}
		}
	}
	for _, v := range block.BadShares {
		h.convict(v, "a false share of a seal", 0, 0, nil)
	}
	if 2*speakers <= h.size() {
		return
	}
	fading := 0
	for v := range h.Members {
		if s := &h.Members[v]; !heard[v] && !s.Absent {
			if s.UnheardFor, s.UnheardIn = s.UnheardFor+elapsed, s.UnheardIn+1; s.UnheardIn >= 2 {
				fading++
			}
		}
	}
	patience := h.timeToMiss()
	if fading > 1+h.size()/25 {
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
	for _, b := range h.live {
		if someoneLeft && !b.touched {
			b.touched = h.absent(b.round.Leader) || slices.ContainsFunc(b.seated, h.absent)
		}
	}
}

// recent reports whether a validator that has only just applied that height is
// keeping up. One that is not would miss its deadlines, and it is cheaper to
// count it absent until it catches up than to bench it, which raises every bar.
func (h *Hall) recent(height uint64) bool {
	clocks := &h.Pace.Clocks
	return h.At.Height-height < uint64(len(clocks)) &&
		(h.At.Height-height <= 4 || h.At.Clock-clocks[height%uint64(len(clocks))] <= h.timeToReveal()+h.timeToMiss())
}

// fromThisLife reports whether a batch was signed since its sender last
// started. What it said before, it may have forgotten and may say otherwise.
func (h *Hall) fromThisLife(batch record.Verified) bool {
	s := &h.Members[batch.From]
	if batch.Hello && len(batch.Nonces) > 0 && !slices.Contains(s.Hellos, batch.Nonces[0]) {
		s.Life, s.Hellos = h.At.Height, remember(s.Hellos, batch.Nonces[0])
	}
	return batch.Height >= s.Life
}

// A roll is the bench together with those who were absent, from some height on.
type roll struct {
	Height uint64
	Last   ballot.Bench
}

// keepRoll notes who to draw last for committees. One absent seat in five
// doubles a committee, so the absent are treated like the benched: drawn last,
// and assumed honest by the bars. That is only done for as many as leave the
// first rung's bar where it was.
func (h *Hall) keepRoll() {
	if !h.cfg.Rules.Bench {
		return
	}
	room := h.size()/14 - h.Bench.Len()
	last := ballot.BenchOf(len(h.Members), func(v int) bool {
		if !h.Bench.Has(v) && h.Members[v].Absent && !h.gone.Has(v) && room > 0 {
			room--
			return true
		}
		return h.Bench.Has(v)
	})
	if first := func(b ballot.Bench) ballot.Rung {
		return h.table(b.Len()).Ladder(ballot.Terms{Risk: ballot.OrdinaryRisk})[0]
	}; first(last).Pass != first(h.Bench).Pass {
		last = h.Bench
	}
	for len(h.Rolls) > 1 && (h.Rolls[1].Height <= h.NewestSeal.Height || len(h.Rolls) > keep) {
		h.Rolls = h.Rolls[1:]
	}
	if len(h.Rolls) == 0 || !slices.Equal(last, h.Rolls[len(h.Rolls)-1].Last) {
		h.Rolls = append(h.Rolls, roll{h.At.Height, last})
	}
}

// drawnLast returns the roll as it stood before the newest seal could be known,
// so that coming or going does not reshuffle a committee. If that roll is gone
// or lacks someone newly benched, it falls back to the bench.
func (h *Hall) drawnLast() ballot.Bench {
	for _, r := range slices.Backward(h.Rolls) {
		if r.Height <= h.NewestSeal.Height {
			if r.Last.Covers(h.Bench) {
				return r.Last
			}
			break
		}
	}
	return h.Bench
}
