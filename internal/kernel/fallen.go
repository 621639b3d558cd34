package kernel

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// An incident may have several parts, and a verdict on one shows nothing about another. But a report can be
// redated, and claimed under each date. So it is known by all that it rested on, and not by its beginning alone.

// mostSigns bounds each list of a [report] that stands for several.
const mostSigns = 64

// A report is what an answer can be told by from the other parts of its incident.
type report struct {
	_     struct{}        `cbor:",toarray"`
	Dates []contract.Span // the beginnings that it has been given. A zero one means that its answer had none.
	IDs   []string        // of its row
	Pages [][8]byte       // the marks of its question's subject, and of the articles that spoke.
	Marks []string        // that its row would have in a vote on an earlier one

	Beside []string `cbor:"-"` // a twin's: the marks of the rows that were seen beside it
}

// reportOf returns that of the answer which stands, given the ids of its row.
func reportOf(r *certificate.Question, asked *contract.Case, ids []string) report {
	subject, _ := asked.Subject() // It has had one.
	own := report{Dates: []contract.Span{r.Outcome().Began}, IDs: ids, Pages: [][8]byte{[8]byte(subject.Key[:])}}
	for _, round := range r.Rounds {
		for _, a := range round.Articles {
			if mark := markOf(a.Address); a.Spoke && !slices.Contains(own.Pages, mark) {
				own.Pages = append(own.Pages, mark)
			}
		}
	}
	return own
}

// fallen returns the report that a round refutes. That has the round's beginning and ids too,
// even if it found only that the sources conflict, as it does when they move a beginning.
func (q *Question) fallen(h *Hearing, r *certificate.Round) report {
	fell := reportOf(&q.state.Record, q.asked, q.asked.IDs(distinct(h.state.Origin.Beside, q.state.Beside)))
	fell.Marks = q.asked.MarksAsRow(q.state.Record.Outcome().Ruled(q.asked.Template()).Answer)
	if began := cmp.Or(r.Began, r.Beginning(q.asked.Template())); began != (contract.Span{}) {
		fell.Dates = append(fell.Dates, began)
	}
	return fell
}

// mayBe reports whether another may be the same.
func (r *report) mayBe(t *contract.Template, other *report) bool {
	for _, began := range r.Dates {
		isNear := func(s contract.Span) bool {
			return began == contract.Span{} || s == contract.Span{} || t.MayBeOne(began, s)
		}
		if slices.ContainsFunc(other.Dates, isNear) {
			return true
		}
	}
	return r.sharesSigns(other)
}

// sharesSigns goes by ids where both have them, since any number of rows can stand on a page. Nor is it a row that was seen beside it.
func (r *report) sharesSigns(other *report) bool {
	if len(r.IDs) > 0 && len(other.IDs) > 0 {
		return overlap(r.IDs, other.IDs)
	}
	wasBeside := len(other.Marks) > 0 && !slices.ContainsFunc(other.Marks, func(mark string) bool { return !slices.Contains(r.Beside, mark) })
	return !wasBeside && overlap(r.Pages, other.Pages)
}

// with returns one that stands for an older one too. If there is no room, the oldest dates are joined, and the oldest marks dropped.
func (r *report) with(older *report) report {
	both := report{Dates: distinct(r.Dates, older.Dates), IDs: distinct(r.IDs, older.IDs), Pages: distinct(r.Pages, older.Pages)}
	if len(r.Marks) > 0 && len(older.Marks) > 0 && len(r.Marks)+len(older.Marks) <= mostSigns {
		both.Marks = distinct(r.Marks, older.Marks)
	}
	for last := len(both.Dates) - 1; last >= mostSigns; last-- {
		both.Dates = append(both.Dates[:last-1], both.Dates[last-1].Join(both.Dates[last]))
	}
	both.IDs, both.Pages = both.IDs[:min(len(both.IDs), mostSigns)], both.Pages[:min(len(both.Pages), mostSigns)]
	return both
}

func distinct[T comparable](some, more []T) (all []T) {
	for _, item := range slices.Concat(some, more) {
		if !slices.Contains(all, item) {
			all = append(all, item)
		}
	}
	return all
}

func overlap[T comparable](some, others []T) bool {
	return slices.ContainsFunc(some, func(item T) bool { return slices.Contains(others, item) })
}
