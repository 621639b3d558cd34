package contract

import (
	"slices"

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
		probes := n.probes(field, t.thresholds(s, field))
		if t.calendar.cycles&(1<<i) != 0 {
			probes = append(probes, n.everyStep(field)...)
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

// thresholds returns the values of a field at which the award may change. For a number, those are the
// ones that the award states, or finds in the params and args that it reads.
func (t *Template) thresholds(s *scope, field *shape) []float64 {
	if field.temporal() {
		return t.moments(s, field)
	}
	numbers := slices.Clone(t.award.constants)
	t.award.eachInput(s, func(v ref.Val) {
		switch v.(type) {
		case types.Int, types.Double:
			numbers = append(numbers, asFloat(v))
		}
	})
	return numbers
}

// eachInput visits each single value in the params and args that p reads.
func (p *program) eachInput(s *scope, visit func(ref.Val)) {
	s.unpack(p.uses)
	eachLeaf(&s.params, visit)
	eachLeaf(&s.args, visit)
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
