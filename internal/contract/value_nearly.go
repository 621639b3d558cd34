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
