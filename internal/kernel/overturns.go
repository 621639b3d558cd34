package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// An appeal that lowers an award outdates the hearings that were called before its verdict. No later question on
// that policy joins one, and one that waits on one is read again. A payer would otherwise have to appeal each of them.
const overturnedTable = "ko" // contract → the height of the latest such verdict

// noteOverturn follows any round that is about to be concluded.
func (k *Kernel) noteOverturn(q *Question, r *certificate.Round) {
	old := q.is.Record.Outcome()
	if old != nil && r.Count.Verdict != certificate.Repeated && !r.Count.Upholds && r.Ruling.Award < old.Ruling.Award {
		k.host.Shelf.Put(q.keyIn(overturnedTable), record.Encode(k.is.Now.Height))
	}
}

func (k *View) precedesOverturn(h *Hearing, q *Question) bool {
	height := shelving.Decode[uint64](k.host.Shelf.Get(q.keyIn(overturnedTable)))
	return height != nil && h.Called().Height <= *height && !q.is.Record.Limits.Check
}

// repeatOutdated has a first hearing read again, for each claim that it would pass without the articles that have since won an appeal on its policy.
func (k *Kernel) repeatOutdated(h *Hearing) {
	if h.Appeal() || !h.takesLinks {
		return
	}
	subject, given := h.Subject(), h.is.Origin.Recalled
	isOutdated := func(q *Question) bool {
		if t := q.Tally(); t.State != count.Passed || !t.Sure || !q.MayRepeat() || !k.precedesOverturn(h, q) {
			return false
		}
		k.recall(q, &subject)
		return slices.ContainsFunc(q.is.Recalled, func(a Recalled) bool {
			return a.Overturns && !slices.ContainsFunc(given, func(had Recalled) bool { return had.Address == a.Address && had.Opposes })
		})
	}
	for outdated := slices.Clone(k.take(h, isOutdated)); len(outdated) > 0; {
		o := h.is.Origin
		o.Recalled, o.LinksDue = outdated[0].is.Recalled, outdated[0].Deadline()
		isAlike := func(q *Question) bool { return slices.Equal(q.is.Recalled, o.Recalled) }
		k.repeatFrom(h, slices.DeleteFunc(slices.Clone(outdated), func(q *Question) bool { return !isAlike(q) }), o, false)
		outdated = slices.DeleteFunc(outdated, isAlike)
	}
}
