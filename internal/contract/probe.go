package contract

import (
	"slices"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// Any liar can vote for an interval, so the work of trying an award all over one is bounded.
const (
	maxProbes      = 64
	maxProbeSteps  = 12_000
	freeProbeSteps = 4000 // the rest is charged for; see [Case.ExtraWork]
)

// leastAward is what is owed wherever an answer's numbers lie within their bounds, and
// leaves that reading of the answer in s. An award changes where a number meets a
// threshold, so it is tried around every number that the expression reads or states.
func (c *Case) leastAward(s *scope) (least int64, note string, err error) {
	t := c.template
	readings, paysByBound := []*object{s.answer}, false
	for i, v := range s.answer.values {
		n, ok := v.(interval)
		if !ok {
			continue
		}
		field, isRead := t.rules[i].field, false
		var thresholds []float64
		if t.award.reads("answer", field.name) {
			thresholds, isRead = t.award.numbers(s), true
		}
		if t.pay.reads("answer", field.name) {
			thresholds, isRead, paysByBound = append(thresholds, t.pay.numbers(s)...), true, true
		}
		probes := n.probes(field, thresholds)
		if !isRead {
			probes = probes[:1]
		}
		if len(readings)*len(probes) > maxProbes {
			probes, note = probes[:1], NotWorkedOut
		}
		readings = eachWith(readings, i, probes)
	}
	s.answer = readings[0]
	if note != "" { // Too vague to be sure of anything.
		return 0, note, nil
	}
	awards, steps, overflows := make([]int64, len(readings)), 0, false
	for i, reading := range readings {
		if steps > max(maxProbeSteps, t.award.limit) {
			return 0, NotWorkedOut, nil
		}
		s.answer = reading
		awards[i], err = t.awardIn(s)
		steps += t.award.limit - s.meter.left
		if err != nil && i == 0 {
			return 0, "", err
		}
		if err != nil { // An award that grows with the number may overflow at the far end.
			awards[i], overflows = awards[0], true
		}
	}
	least = slices.Min(awards)
	s.answer = readings[slices.Index(awards, least)]
	switch most := slices.Max(awards); {
	case least == 0 && most > 0:
		note = AcrossThreshold
	case least > 0 && (most > least || overflows) && t.Sole():
		note = AtLeast
	}
	if least > 0 && paysByBound {
		if doubt := t.leastPaid(s, readings, least, max(maxProbeSteps, t.award.limit+t.pay.limit)-steps); doubt != "" {
			return 0, doubt, nil
		}
	}
	return least, note, nil
}

// leastPaid leaves in s the reading of which settle.pay would give a new policy the least of an award, within some steps.
// It returns a note if that is nothing while another would be paid: settling it would use the claim up.
func (t *Template) leastPaid(s *scope, readings []*object, award int64, steps int) (note string) {
	trial := &scope{terms: s.terms, question: s.question, answer: s.answer, award: types.Int(award)}
	if t.begin(trial) != nil {
		return ""
	}
	least, most := award+1, int64(0)
	for _, reading := range append([]*object{s.answer}, readings...) {
		if steps < 0 {
			return NotWorkedOut
		}
		trial.answer = reading
		paid, err := t.pay.evalInt(trial)
		steps -= t.pay.limit - trial.meter.left
		if err != nil { // As an award may, it overflows at the far end.
			continue
		}
		if most = max(most, paid); paid < least {
			least, s.answer = paid, reading
		}
	}
	if least <= 0 && most > 0 {
		return AcrossThreshold
	}
	return ""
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

// numbers returns those that p states, and those in the params and args that it reads.
func (p *program) numbers(s *scope) []float64 {
	s.unpack(p.uses)
	numbers := slices.Clone(p.constants)
	var collect func(v ref.Val)
	collect = func(v ref.Val) {
		switch v := v.(type) {
		case types.Int, types.Double:
			numbers = append(numbers, asFloat(v))
		case *object:
			for i := range v.values {
				collect(v.get(i))
			}
		case traits.Lister:
			for _, item := range items(v) {
				collect(item)
			}
		}
	}
	collect(&s.params)
	collect(&s.args)
	return numbers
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
