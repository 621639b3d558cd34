package contract

import (
	"slices"
	"time"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// Any liar can vote for an interval, so the work of trying an award all over one is bounded.
const (
	maxProbes      = 64
	maxProbeSteps  = 12_000
	freeProbeSteps = 4000 // the rest is charged for; see [Case.VoteWork]
)

// awardsOverBounds returns the least and the most that are owed wherever the answer in s lies within its bounds. An award
// changes where a value meets a threshold, so it is tried around every one that the expression reads or states.
func (c *Case) awardsOverBounds(s *scope) (sums ruling.Sums, note string, err error) {
	t := c.template
	readings := []*object{s.answer}
	for i, v := range s.answer.values {
		n, ok := v.(interval)
		if !ok || t.awardReads&(1<<i) == 0 {
			continue
		}
		field := t.rules[i].field
		probes := n.probes(field, t.award.thresholds(s, field))
		if field.kind == timeKind && t.award.usesCalendar() {
			probes = append(probes, n.hours(field)...)
		}
		if len(readings)*len(probes) > maxProbes {
			return sums, NotWorkedOut, nil
		}
		readings = eachWith(readings, i, probes)
	}
	steps := 0
	for i, reading := range readings {
		if steps > max(maxProbeSteps, t.award.limit) {
			return sums, NotWorkedOut, nil
		}
		s.answer = reading
		award, err := t.awardIn(s)
		steps += t.award.limit - s.meter.left
		switch {
		case i == 0 && err != nil:
			return sums, "", err
		case i == 0:
			sums = ruling.Sums{Least: award, Most: award}
		case err != nil: // An award that grows with the number may overflow at the far end.
			sums.Most = ruling.Unbounded
		default:
			sums = ruling.Sums{Least: min(sums.Least, award), Most: max(sums.Most, award)}
		}
	}
	return sums, "", nil
}

// eachWith returns a copy of each object for each value of its field i.
func eachWith(objects []*object, i int, values []ref.Val) (copies []*object) {
	for _, o := range objects {
		for _, v := range values {
			changed := &object{o.shape, slices.Clone(o.values)}
			changed.values[i] = v
			copies = append(copies, changed)
		}
	}
	return copies
}

// thresholds returns the numbers, or for a time or a date the moments, that p states or finds in the params and args that it reads.
func (p *program) thresholds(s *scope, field *shape) []float64 {
	s.unpack(p.uses)
	numbers, moments := slices.Clone(p.constants), []float64{float64(s.question.asked.Unix())}
	collect := func(v ref.Val) {
		switch v := v.(type) {
		case types.Int, types.Double:
			numbers = append(numbers, asFloat(v))
		case types.Timestamp:
			moments = append(moments, asFloat(v))
		case types.String:
			if !field.temporal() {
				return
			}
			if t, _, ok := strict.readTime(string(v), field.kind); ok {
				moments = append(moments, float64(t.Unix()))
			}
		}
	}
	eachLeaf(&s.params, collect)
	eachLeaf(&s.args, collect)
	if !field.temporal() {
		return numbers
	}
	for _, text := range p.texts {
		collect(types.String(text))
	}
	return moments
}

// probes returns values in n at which an award must be tried, to know the least that it
// comes to: both ends, and each threshold between them with its neighbours.
func (n interval) probes(s *shape, thresholds []float64) []ref.Val {
	first, last := n.first(s), n.last(s)
	points := []float64{first, last}
	for _, f := range thresholds {
		if first <= f && f <= last {
			points = append(points, max(s.next(f, -1), first), f, min(s.next(f, 1), last))
		}
	}
	slices.Sort(points)
	var values []ref.Val
	for _, f := range slices.Compact(points) {
		if v := s.number(f); v != nil {
			values = append(values, v)
		}
	}
	return values
}

// usesCalendar reports whether p goes between moments and a zone's days or hours, so that its thresholds are not among its inputs.
func (p *program) usesCalendar() bool {
	return slices.ContainsFunc(subexpressions(p.tree), func(e ast.NavigableExpr) bool {
		return slices.Contains([]string{"at", "date", "clock", "weekday"}, e.AsCall().FunctionName())
	})
}

// hours returns a moment in each hour of a span of time, or one more than can be tried.
func (n interval) hours(s *shape) (moments []ref.Val) {
	const hour = 3600
	for at := n.first(s) + hour/2; at < n.last(s) && len(moments) <= maxProbes; at += hour {
		moments = append(moments, timestamp(time.Unix(int64(at), 0)))
	}
	return moments
}

// eachLeaf visits all that is in a value and is no object or list.
func eachLeaf(v ref.Val, visit func(ref.Val)) {
	switch v := v.(type) {
	case *object:
		for i := range v.values {
			eachLeaf(v.get(i), visit)
		}
	case traits.Lister:
		for _, item := range items(v) {
			eachLeaf(item, visit)
		}
	default:
		visit(v)
	}
}
