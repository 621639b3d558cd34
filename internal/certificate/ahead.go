package certificate

import (
	"encoding/binary"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// An appeal is drawn ahead: from the seal of the block that ended the stage before it, which exists by the time that it is filed.
// So its seats can be called at once, and can begin to read as soon as they hear of it.
//
// The appellant then knows the draw, but has no choice of it. Each stage has one, whoever files and whenever, and the risk is
// divided among the stages already. To use up an unwelcome draw is only to have the question heard by it. What the liars do gain
// is time in which to bribe or flood the seats, and [LongestLead] bounds that.
//
// An appeal that comes later, or in another epoch, is drawn afresh, and so is a review, which nobody is there to flood. That is
// a second draw for its stage, so it has a repeat's bars.

// LongestLead is the most time for which an appeal's seats may be known before it is called. Under a longer window, none is drawn ahead.
const LongestLead = 10 * time.Second

// StageBefore returns when the stage before an appeal ended.
func (q *Question) StageBefore(appeal int) Moment {
	if appeal == 1 {
		return q.Accepted
	}
	return q.Appeals[appeal-2].Decided
}

// hasLead reports whether a draw was made ahead for an appeal that was called at a height.
func (q *Question) hasLead(appeal int, called uint64) bool {
	return appeal > 0 && q.Limits.Window <= LongestLead && q.StageBefore(appeal).Height < called
}

// Ahead returns the [Draw.Ahead] of the present stage, if it may be drawn ahead when it is called at a moment, or else 0.
func (q *Question) Ahead(called Moment) uint64 {
	stage := q.Stage()
	if !q.hasLead(stage, called.Height) || q.InReview() || called.Age(q.StageBefore(stage)) > LongestLead {
		return 0
	}
	digest := record.Hash("stage", q.ID[:], record.Number(uint64(stage)))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// isAhead reports whether a hearing's draw is the one that was made ahead for the present stage.
func (q *Question) isAhead(h *Hearing) bool {
	d := &h.Draw
	return d.Ahead != 0 && d.Ahead == q.Ahead(h.Called) && d.Height == q.StageBefore(q.Stage()).Height && d.Number == h.ID && !h.Repeat
}

// isSecondDraw reports whether a hearing's draw takes the place of one that was made ahead.
func (q *Question) isSecondDraw(h *Hearing, stage int) bool {
	return h.Draw.Ahead == 0 && q.hasLead(stage, h.Draw.Height)
}
