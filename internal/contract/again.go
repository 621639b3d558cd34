package contract

import (
	"time"

	"cel.dev/cel-go/common/types"
)

// MapAgain is [Case.Map] for an appeal against a report that a sure count has seen, or just that if report is zero.
//
// Where the sources give the greatest of several incidents, one that began after the question takes the report's place without
// correcting it, and hides whether it was corrected. So such incidents are left out, if anything earlier is there
// that could be the report's. An aftershock alone would overturn a report that has only rolled off.
func (c *Case) MapAgain(i int, values []any, report Answer) (Answer, error) {
	t := c.template
	found, err := c.Map(i, values)
	if err != nil || !t.Spans() || report.IsZero() || t.Span(report).First == 0 {
		return found, err
	}
	first := t.IncidentAt(t.Span(report).First)
	if began := t.Span(found).First; began <= first.Began+first.Tolerance || !c.afterAsking(c.onClock(began)) {
		return found, nil
	}
	earlier, err := c.untilAsked().Map(i, values)
	if err == nil && (earlier.Inconclusive() != "" || c.Misses(found, report) && t.Span(earlier).First > first.Began+first.Tolerance) {
		return found, nil
	}
	return earlier, err
}

// untilAsked returns the same question, about the incidents that had begun when it was asked.
func (c *Case) untilAsked() *Case {
	t, narrowed := c.template, c.copy()
	narrowed.known.Store(0) // Its args may name other sites.
	given := newObject(t.args)
	c.args.unpack(given, allFields)
	given.values[t.args.index(t.span[1])] = types.Timestamp{Time: c.asked.Truncate(time.Second).Add(time.Second)}
	narrowed.args = packFields(given)
	return narrowed
}
