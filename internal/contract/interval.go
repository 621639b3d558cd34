package contract

import (
	"math"
	"slices"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// An interval stands in an answer for a number that is known only by its bounds, as
// "more than two days" is. Expressions never see one: see [Case.leastAward].
type interval struct {
	types.Null          // makes it a CEL value, so that it can lie in an object
	low, high   float64 // infinite where there is no bound
	over, under bool    // that bound is itself ruled out
}

var anyNumber = interval{low: math.Inf(-1), high: math.Inf(1)}

func (n interval) Equal(other ref.Val) ref.Val { return types.Bool(other == ref.Val(n)) }

// spanOf returns what is known of a number, a time or a duration, as an interval.
func spanOf(v ref.Val) interval {
	if n, ok := v.(interval); ok {
		return n
	}
	return interval{low: asFloat(v), high: asFloat(v)}
}

// first and last are the least and the most of the numbers in n that the field can hold.
func (n interval) first(s *shape) float64 {
	if n.over {
		return s.next(n.low, 1)
	}
	return max(n.low, s.min)
}

func (n interval) last(s *shape) float64 {
	if n.under {
		return s.next(n.high, -1)
	}
	return min(n.high, s.max)
}

// next returns the field's nearest value above f, or below it if direction is -1.
func (s *shape) next(f, direction float64) float64 {
	switch {
	case s.kind != intKind:
		return math.Nextafter(f, direction*math.MaxFloat64)
	case direction > 0:
		return math.Floor(f) + 1
	}
	return math.Ceil(f) - 1
}

// bounds lists the one or two numbers that n states.
func (n interval) bounds() []float64 {
	return slices.DeleteFunc([]float64{n.low, n.high}, func(f float64) bool { return math.IsInf(f, 0) })
}

// form says which bounds n has, and whether each is ruled out.
func (n interval) form() (form byte) {
	for bit, set := range []bool{!math.IsInf(n.low, 0), !math.IsInf(n.high, 0), n.over, n.under} {
		if set {
			form |= 1 << bit
		}
	}
	return form
}

// fromInterval returns n as a value of the field: a number if it holds only one, and
// nil if the field cannot hold it.
func (s *shape) fromInterval(n interval) ref.Val {
	if n.low == n.high && !n.over && !n.under {
		return s.number(n.low)
	}
	unfit := func(f float64) bool { return s.number(f) == nil || s.within(f, "") != nil }
	dangling := n.over && math.IsInf(n.low, 0) || n.under && math.IsInf(n.high, 0)
	if !s.takesBounds || dangling || len(n.bounds()) == 0 || slices.ContainsFunc(n.bounds(), unfit) || n.low > n.high || n.first(s) > n.last(s) {
		return nil
	}
	return n
}

// readInterval reads a JSON object such as {"over": 48}.
func (s *shape) readInterval(raw []byte) ref.Val {
	n := anyNumber
	for key, value := range members(raw) {
		f, ok := plainNumber(value)
		switch name := unquote(key); {
		case !ok:
			return nil
		case (name == "at_least" || name == "over") && math.IsInf(n.low, 0):
			n.low, n.over = f, name == "over"
		case (name == "at_most" || name == "under") && math.IsInf(n.high, 0):
			n.high, n.under = f, name == "under"
		default:
			return nil
		}
	}
	return s.fromInterval(n)
}

func (n interval) appendJSON(b []byte) []byte {
	b = append(b, '{')
	for _, bound := range []struct {
		name   string
		value  float64
		stated bool
	}{{"at_least", n.low, !n.over}, {"at_most", n.high, !n.under}, {"over", n.low, n.over}, {"under", n.high, n.under}} {
		if bound.stated && !math.IsInf(bound.value, 0) {
			b = appendNumber(append(appendText(comma(b), bound.name), ':'), bound.value)
		}
	}
	return append(b, '}')
}
