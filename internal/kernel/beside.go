package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
)

// marking adds up the rows that some agreeing seats saw beside their report: see [contract.Case.Beside]. They are believed as articles are.
func (h *Hearing) marking(q *certificate.Question, agreed ballot.Set) *certificate.Naming {
	if !h.template.MarksRows {
		return &noNaming
	}
	return h.addUp(q, string(agreed), func(seat int) []string {
		if !agreed.Has(seat) {
			return nil
		}
		return h.state.Record.Said(h.template)[h.voteOf(seat)].Beside
	})
}

// noteBeside keeps for a question's appeals the rows that a count which has passed saw beside the answer that will stand.
func (q *Question) noteBeside(h *Hearing, passed certificate.Count) {
	if h.OnWordings() {
		return
	}
	isTry := q.state.Record.Held() != nil // Its answer may never stand.
	if isTry || !passed.Upholds {
		q.state.Beside = nil
	}
	for _, mark := range h.marking(&q.state.Record, passed.Agreed).Articles {
		if mark.Relied && !isTry && !slices.Contains(q.state.Beside, mark.Address) {
			q.state.Beside = append(slices.Clip(q.state.Beside), mark.Address)
		}
	}
}
