package hall

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An openWindow is a window's place in the queue of those that must close.
type openWindow struct {
	_        struct{} `cbor:",toarray"`
	Question record.QuestionID
	Opened   Moment
}

func (w openWindow) compareHeight(height uint64) int { return cmp.Compare(w.Opened.Height, height) }

// stillOpen returns the window's question, unless the window has been closed
// by an appeal or by the outcome's fall.
func (h *Hall) stillOpen(w openWindow) *Question {
	if q := h.Questions[w.Question]; q != nil && q.round().Window != nil && q.round().Window.Opened == w.Opened {
		return q
	}
	return nil
}

// openWindow lets the outcome be appealed, if it has any appeals left.
func (h *Hall) openWindow(q *Question) {
	if r := q.round(); r.count(AppealBallot) < h.cfg.MaxAppeals {
		r.Window = &Window{Opened: h.At, Draw: h.futureDraw()}
		h.Windows = append(h.Windows, openWindow{Question: q.ID, Opened: h.At})
	}
}

// closeWindows closes those that have lasted long enough, and have seen enough
// different proposers that a few censors cannot have kept an appeal out.
func (h *Hall) closeWindows() {
	var longer []openWindow
	for i := 0; len(h.Windows) > 0; i++ {
		w := h.Windows[0]
		if h.At.Clock < w.Opened.Clock+h.cfg.AppealWindow ||
			len(h.Turns) < h.proposersNeeded() || h.Turns[len(h.Turns)-1].Height <= w.Opened.Height {
			break
		}
		if i%warmAtOnce == 0 {
			h.warmWindows(h.Windows)
		}
		h.Windows = h.Windows[1:]
		if q := h.stillOpen(w); q != nil && h.At.Clock < w.Opened.Clock+q.Promised {
			longer = append(longer, w)
		} else if q != nil {
			q.round().Window = nil
			h.settle(q.contract)
		}
	}
	if len(longer) > 0 || len(h.Windows) == 0 {
		h.Windows = append(longer, h.Windows...)
	}
}

// appealWindow is how long a question's outcomes may be appealed. A change of
// settings can lengthen that for one that is open, but not shorten it.
func (h *Hall) appealWindow(q *Question) Clock { return max(h.cfg.AppealWindow, q.Promised) }

// A turn is the latest block that a validator proposed.
type turn struct {
	Proposer record.Validator
	Height   uint64
}

// proposersNeeded is how many different proposers a window must span. In a small
// network, one more than the liars is sure to include an honest one.
func (h *Hall) proposersNeeded() int { return min(5, ballot.Liars(h.validators())+1) }

func (h *Hall) noteTurn(proposer record.Validator) {
	h.Turns = slices.DeleteFunc(h.Turns, func(t turn) bool { return t.Proposer == proposer })
	h.Turns = slices.Insert(h.Turns, 0, turn{proposer, h.At.Height})
	h.Turns = h.Turns[:min(len(h.Turns), h.proposersNeeded())]
}
