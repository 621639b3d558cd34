package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Rehearse opens the reveals of the next block, and unpacks and rules on the votes that are new. That is the costliest
// part of taking them, and can be done while the block is still being voted on. [Kernel.Take] checks each reveal all the same.
func (k *View) Rehearse(vs *Votes) {
	var foreseer certificate.Foreseer
	var begun *Hearing
	var room record.Pad
	for group := range slices.Chunk(vs.rows, fetchedTogether) {
		seats := k.fetchSeats(group, revealing, &vs.fetched)
		for i, s := range seats[:len(group)] {
			h := s.hearing
			if h == nil || h.is.Record.Offered != nil || h.is.Record.Seats[s.seat].Closed == 0 || h.voteOf(s.seat) >= 0 {
				continue
			}
			vote, opens := h.open(s.seat, &group[i], &room)
			if !opens {
				continue
			}
			if h != begun {
				begun = h
				h.beginForeseeing(&foreseer)
			}
			if seen := foreseer.Take(vote); seen != nil {
				vs.foreseen = append(vs.foreseen, seen)
				group[i].foreseen = uint32(len(vs.foreseen) - 1)
			}
		}
	}
}

// beginForeseeing chooses the first question's case. No ration keeps that one from being counted.
func (h *Hearing) beginForeseeing(f *certificate.Foreseer) {
	asked := h.matter.Case
	if len(h.waiting) > 0 {
		asked = h.waiting[0].asked
	}
	f.Begin(&h.is.Record, asked, h.matter.Against == nil)
}
