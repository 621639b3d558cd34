package contract

import (
	"math"
	"regexp"
)

var (
	nearly   = regexp.MustCompile(`^(?:nearly|almost|just under|just short of) (.*)$`)
	oneDigit = regexp.MustCompile(`^\D*(?:[0.]*[1-9][0,]*(?:\.0*)?(?:$|[^\d.,])|$)`)
)

// justUnder reads "nearly 120" as from a tenth below that figure. A figure with one significant digit is rounder, and may be
// a fifth below: a newspaper calls 449,000 nearly half a million. See journal/vague-reports.md.
func (s *shape) justUnder(text string) (n interval, ok bool) {
	m := nearly.FindStringSubmatch(text)
	if m == nil {
		return n, false
	}
	f, ok := looseNumber(m[1], s.unit)
	n = interval{low: f * 9 / 10, high: f, under: true}
	if oneDigit.MatchString(m[1]) {
		n.low = f * 8 / 10
	}
	if s.kind == intKind {
		n.low = math.Floor(n.low)
	}
	n.low = max(n.low, s.limits().low)
	return n, ok && f > 0
}

// Rounds reports whether a rough answer may be another of the same event with a figure rounded, by up to a fifth.
func (t *Template) Rounds(rough, exact Answer) (rounds bool) {
	a, b, ok := t.conclusive(rough, exact)
	for i := 0; ok && i < len(t.rules); i++ {
		r, x, y := &t.rules[i], a.body.checked.values[i], b.body.checked.values[i]
		if r.kind == uncheckedRule || !r.field.numeric() || !r.applies(&a.body.checked) || !r.applies(&b.body.checked) || isInterval(x) || isInterval(y) {
			continue
		}
		off := math.Abs(asFloat(x) - asFloat(y))
		rounds = rounds || 0 < off && 5*off <= math.Abs(asFloat(x))
	}
	return rounds && !t.DatedApart(rough, exact)
}
