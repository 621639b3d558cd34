package kernel

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A hearing gets votes in a dozen blocks, and a look at it costs far more than to take those. So after
// each look, steering says which votes are worth another. Like any move, that can only cost time.

// A Hush is what a hearing may get without another look. The zero Hush asks for one at every vote.
type Hush struct {
	_                struct{} `cbor:",toarray"`
	Commits, Reveals int      // so many of either are worth a look

	// Closing is until when each commitment is closed as it comes, with no look. Its seat is asked for no explanation.
	Closing certificate.Clock

	// If it is Watched, fewer reveals are worth a look too, once its first question's count has more dissent
	// than this, or differs in whether it must be sure.
	Watched, NeedsSure bool
	Dissent            int32
}

// Hush is a move: it keeps a hearing out of [Kernel.Touched] until so many votes have come, or any other news.
func (k *Kernel) Hush(h *Hearing, hush Hush) { h.hush = hush }

// Dissent counts the seats that have revealed, and are not among those that lead.
func Dissent(t *count.Tally) int { return t.Revealed - t.Leading.Len() }

// heardCommit follows a seat's commitment.
func (k *Kernel) heardCommit(h *Hearing, seat int) {
	if seat < k.Roster().Committee && !h.OnWordings() {
		k.timings.Readings = append(k.timings.Readings, Reading{h.template, k.state.Now.Clock - h.steps[seat].since})
	}
	h.copy = nil
	if h.hush.Commits--; k.state.Now.Clock < h.hush.Closing {
		k.closeSeat(h, seat)
	} else if h.hush.Commits <= 0 {
		k.touch(h)
	}
}

// heardReveal follows its reveal.
func (k *Kernel) heardReveal(h *Hearing, seat int) {
	if seat < k.Roster().Committee {
		k.timings.Steps = append(k.timings.Steps, k.state.Now.Clock-h.steps[seat].since)
	}
	h.copy = nil
	if h.hush.Reveals--; h.hush.Reveals <= 0 {
		k.touch(h)
	}
}

// watch follows all that a block has revealed in a hearing.
func (k *Kernel) watch(h *Hearing) {
	if !h.hush.Watched || h.touched {
		return
	}
	q := h.first()
	if q == nil || len(h.state.Record.Votes) > ballot.Liars(h.Validators()) { // Such a count may have to be paid for: see [Kernel.Ration].
		k.touch(h)
		return
	}
	t := q.Tally()
	if t.State != count.Open || t.NeedsSure != h.hush.NeedsSure || Dissent(&t) > int(h.hush.Dissent) {
		k.touch(h)
	}
}

func (k *Kernel) touch(h *Hearing) {
	if !h.touched {
		h.touched, k.touched = true, append(k.touched, h)
	}
}

// Timings say how long the first seats of each hearing took, of those that have answered in this block.
type Timings struct {
	Readings []Reading           // from a call to its commitment
	Steps    []certificate.Clock // from the closing of a commitment to its reveal
}

// A Reading is how long one seat took to commit on a subject.
type Reading struct {
	template *contract.Template
	Took     certificate.Clock
}

// Template returns the name of the subject's.
func (r Reading) Template() string { return r.template.Name }

// Timings returns this block's. They are good until the next begins.
func (k *Kernel) Timings() Timings { return k.timings }
