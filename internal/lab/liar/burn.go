package liar

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// An appeal's draw is known before it is filed. Under the tactic burn, the bribed deny a target in every appeal, and in a
// first hearing that they can win, which keeps most of them off the bench. The payer looks at each target's next draw as soon as it can.

// A glimpse is a window whose next draw has just become known.
type glimpse struct {
	window
	isTheirs bool // the bribed have more than their share of its first seats
}

// glimpsed is about as many seats as an appeal's first call has.
const glimpsed = 24

// glimpses returns those of the open windows on targets whose draws a block has made known.
func (g *Gang) glimpses(opened []window, h *hall.Hall) (seen []glimpse) {
	if g.scenario.Faults.Tactic != scenario.Burn {
		return nil
	}
	g.undrawn = slices.DeleteFunc(append(g.undrawn, opened...), func(w window) bool {
		if !w.Targeted {
			return true
		}
		draw, known := h.NextDraw(w.id)
		if known {
			seats := h.Roster().Order(draw, min(glimpsed, h.Roster().Size()/2))
			bribed := ballot.SetOf(len(seats), func(i int) bool { return g.role(seats[i]) == scenario.Bribed })
			seen = append(seen, glimpse{w, 3*bribed.Len() > len(seats)})
		}
		return known || h.Elapsed().Sealed >= w.opened
	})
	return seen
}

// burn appeals a payment by a draw that favours the gang. Where a target has been denied, it uses up
// a draw that does not, before the claimant can. Either way it files at once.
func (l *Liar) burn(news *News) {
	for _, g := range news.glimpses {
		if g.pays == g.isTheirs {
			l.appealAfter(g.window, 0)
		}
	}
}
