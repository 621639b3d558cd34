package contract

import (
	"math"
	"slices"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// An interval stands in an answer for a number, a time or a date that is known only by its bounds, as
// "more than two days" is. Expressions never see one: see [Case.awardsOverBounds].
type interval struct {
	types.Null          // makes it a CEL value, so that it can lie in an object
	low, high   float64 // infinite where there is no bound
	over, under bool    // that bound is itself ruled out
	of          kind    // that of its field, which says how its bounds are written
}

var anyNumber = interval{low: math.Inf(-1), high: math.Inf(1)}

func (n interval) Equal(other ref.Val) ref.Val { return types.Bool(other == ref.Val(n)) }

// spanOf returns what is known of a number, a time or a duration, as an interval.
func spanOf(v ref.Val) interval {
	if n, ok := v.(interval); ok {
		return n
	}
	f := asFloat(v)
	return interval{low: f, high: f}
}

// first and last are the least and the most of the numbers in n that the field can hold.
func (n interval) first(s *shape) float64 {
	if n.over {
		return s.next(n.low, 1)
	}
	return max(n.low, s.limits().low)
}

func (n interval) last(s *shape) float64 {
	if n.under {
		return s.next(n.high, -1)
	}
	return min(n.high, s.limits().high)
}

// limits returns the least and the most that a number can be, or the seconds of the years 1 to 9999.
func (s *shape) limits() interval {
	const firstSecond, lastSecond = -62_135_596_800, 253_402_300_799
	if s.temporal() {
		return interval{low: firstSecond, high: lastSecond}
	}
	return interval{low: s.min, high: s.max}
}

// closed returns n with the ends that it rules out moved to the field's next values.
func (n interval) closed(s *shape) ruling.Bounds {
	b := ruling.Bounds{Least: n.low, Most: n.high}
	if n.over {
		b.Least = n.first(s)
	}
	if n.under {
		b.Most = n.last(s)
	}
	return b
}

// next returns the field's nearest value above f, or below it if direction is -1.
func (s *shape) next(f, direction float64) float64 {
	switch {
	case s.kind == dateKind:
		return f + direction*day.Seconds()
	case s.kind == numberKind:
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

// fromInterval returns n as a value of the field: a figure if it holds only one, and nil if the field cannot hold it.
// A time or a date needs both of its ends, and includes them.
func (s *shape) fromInterval(n interval) ref.Val {
	const bothEndsIncluded = 3
	unfit := func(f float64) bool { return s.number(f) == nil || !(s.limits().low <= f && f <= s.limits().high) }
	switch {
	case n.low == n.high && !n.over && !n.under:
		return s.number(n.low)
	case !s.takesBounds, len(n.bounds()) == 0, slices.ContainsFunc(n.bounds(), unfit):
	case n.over && math.IsInf(n.low, 0), n.under && math.IsInf(n.high, 0):
	case n.low > n.high, n.first(s) > n.last(s):
	case s.temporal() && n.form() != bothEndsIncluded:
	case s.kind == dateKind && slices.ContainsFunc(n.bounds(), func(f float64) bool { return !isWhole(f / day.Seconds()) }):
	default:
		n.of = s.kind
		return n
	}
	return nil
}

// readInterval reads a JSON object such as {"over": 48}.
func (s *shape) readInterval(raw []byte) ref.Val {
	n := anyNumber
	for key, value := range members(raw) {
		f, ok := plainNumber(value)
		if s.temporal() {
			t, _, isTime := strict.readTime(bare(value), s.kind)
			f, ok = float64(t.Unix()), isTime
		}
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
			b = appendJSON(append(appendText(comma(b), bound.name), ':'), (&shape{kind: n.of}).number(bound.value))
		}
	}
	return append(b, '}')
}

func isInterval(v ref.Val) bool {
	_, ok := v.(interval)
	return ok
}
