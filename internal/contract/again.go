package contract

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// MapAgain is [Case.Map] for an appeal against a report that a sure count has seen, or just that if report is zero.
//
// Where the sources give the greatest of several incidents, one that began after the question takes the report's place without
// correcting it, and hides whether it was corrected. So such incidents are left out, if anything earlier is there
// that could be the report's. An aftershock alone would overturn a report that has only rolled off.
func (c *Case) MapAgain(i int, values []any, report Answer) (Answer, error) {
	t := c.template
	found, err := c.Map(i, values)
	if err != nil || !t.Spans() || report.IsZero() || t.Beginning(report) == 0 {
		return found, err
	}
	first := t.IncidentAt(t.Beginning(report))
	if began := t.Beginning(found); began <= first.Began+first.Tolerance || !c.afterAsking(c.onClock(began)) {
		return found, nil
	}
	earlier, err := c.untilAsked().Map(i, values)
	if err == nil && (earlier.Inconclusive() != "" || c.Misses(found, report) && t.Beginning(earlier) > first.Began+first.Tolerance) {
		return found, nil
	}
	return earlier, err
}

// untilAsked returns the same question, about the incidents that had begun when it was asked.
func (c *Case) untilAsked() *Case {
	t, narrowed := c.template, *c
	given := newObject(t.args)
	c.args.unpack(given, allFields)
	given.values[t.args.index(t.span[1])] = types.Timestamp{Time: c.asked.Truncate(time.Second).Add(time.Second)}
	narrowed.args = packFields(given)
	return &narrowed
}

// Denies reports whether one site's report is against an answer: it is not of a later incident, does not back it, and would be awarded less.
func (c *Case) Denies(report, answer Answer) bool {
	report, errReport := c.template.adopt(report)
	answer, err := c.template.adopt(answer)
	if errReport != nil || err != nil || report.Inconclusive() != "" || answer.Inconclusive() != "" || c.backs(report, answer) {
		return false
	}
	if began, dated := c.began(report); dated {
		if first, _ := c.began(answer); began.Sub(first) > c.template.sameWithin {
			return false
		}
	}
	own, _ := c.Award(report) // What the contract fails on is awarded nothing.
	awarded, _ := c.Award(answer)
	return own < awarded
}

// Retracts reports whether one site's report denies an answer, would be awarded nothing, and is surely of the same matter.
// A page that says that all is well, or gives another beginning, may only have moved on.
func (c *Case) Retracts(report, answer Answer) bool {
	if own, _ := c.Award(report); own > 0 || !c.Denies(report, answer) {
		return false
	}
	report, _ = c.template.adopt(report) // Denies has adopted both.
	answer, _ = c.template.adopt(answer)
	first, dated := c.began(answer)
	if !dated {
		return true
	}
	began, dated := c.began(report)
	return dated && !c.afterAsking(c.start(report)) && began.Sub(first).Abs().Seconds() <= c.template.rules[c.template.began].absolute
}

// MayBeRetracted reports whether one report could be awarded nothing where another is awarded something.
func (t *Template) MayBeRetracted() bool {
	return t.Dated() || t.award.reads("answer", "") || t.premature.reads("answer", "")
}

// AsQuoted returns a report with each number moved to the nearest figure in its passage, if that is within the tolerance.
// Models read one page a little differently, and this is what their readings have in common.
func (t *Template) AsQuoted(report Answer, passage string) Answer {
	var figures []float64
	for word := range strings.FieldsSeq(passage) {
		if f, err := strconv.ParseFloat(strings.Trim(word, ".,;:()"), 64); err == nil && !math.IsNaN(f) && !math.IsInf(f, 0) {
			figures = append(figures, f)
		}
	}
	if len(figures) == 0 {
		return report
	}
	return t.rewrite(report, func(r *rule, _ int, v ref.Val) ref.Val {
		if v == nil || r.kind != toleranceRule || !r.field.numeric() || isInterval(v) {
			return v
		}
		own := asFloat(v)
		nearest := slices.MinFunc(figures, func(a, b float64) int { return cmp.Compare(math.Abs(a-own), math.Abs(b-own)) })
		if figure := r.field.number(nearest); figure != nil && r.field.admit(figure) == nil && within(own, nearest, r.tolerance(own, nearest)) {
			return figure
		}
		return v
	})
}
