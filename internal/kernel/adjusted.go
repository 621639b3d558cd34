package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An adjuster's ruling comes with its answer, so it has no first hearing. From its acceptance on it is like any other question,
// but it has no reviews: no page need bear it out, so reading them again would show nothing.
//
// Invariant: no ruling is taken or settled that a verdict on the same loss denies, whenever that verdict came.

// Adjust takes a ruling, which [View.RefutesRuling] must have let through. It is accepted when the block ends, as a count is, so no appeal comes in the same block.
func (k *Kernel) Adjust(asked certificate.Question, c *contract.Case, given contract.Ruled, size int) {
	asked.Conclude(certificate.AdjustedRound(given, k.state.Now, k.epoch()))
	q := k.enrol(asked, c, size, 0, false)
	q.state.Record.Outcome().Ruling = k.rule(q, q.state.Record.Outcome())
	k.adjusted = append(k.adjusted, q)
}

func (k *Kernel) admitRulings() {
	for _, q := range k.adjusted {
		k.admit(q)
	}
	k.adjusted = nil
}

// RefutesRuling reports whether an appeal has refuted the loss that a ruling would find.
func (k *View) RefutesRuling(asked certificate.Question, c *contract.Case, given contract.Ruled) bool {
	asked.Conclude(certificate.AdjustedRound(given, k.state.Now, k.epoch()))
	return k.isRefutedRuling(&Question{state: questionState{Record: asked}}, c)
}

// isRefutedRuling passes over a verdict that only a later edition's sources have given, since the payer alone may have chosen those.
func (k *View) isRefutedRuling(q *Question, asked *contract.Case) bool {
	r, t := &q.state.Record, asked.Template()
	anyReport := func(*report, *contract.Template, *report) bool { return true }
	return slices.ContainsFunc(k.verdicts(verdictsKey(q, asked)), func(v verdict) bool {
		if v.TookNothing && paysAny(r.Outcome()) {
			return false
		}
		began := r.Outcome().Began // What fell may have been misdated, so the date that the verdict found counts too.
		isTwin := !t.PaysByIncident() || t.SpansMayJoin(began, v.Fell) || t.SpansMayJoin(began, v.Began)
		return isTwin && v.denies(asked, r.Outcome()) && (v.Edition.Moves <= r.Edition.Moves || k.isOnReportOf(&v, q, asked, anyReport))
	})
}

// fallenBeginning returns the beginning of the loss that a report refutes, by replacing the standing answer. A ruling's span may be its whole
// cover, and its fall shows nothing about the other losses in that. So there it is the adjuster's own date, unless the report is far from that.
func (q *Question) fallenBeginning(report contract.Span) contract.Span {
	r := &q.state.Record
	if !r.IsAdjusted() {
		return r.Outcome().Began
	}
	_, signed := record.CutAdjustment(r.Submission.Args)
	t := q.asked.Template()
	stated, _ := t.ParseGiven(signed.Answer) // It was taken.
	if t.AreTwoLosses(report, t.Span(stated)) {
		return report
	}
	return t.Span(stated)
}
