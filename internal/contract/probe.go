package contract

import (
	"cmp"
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

// shortOfOverflow is where a payment is tried too. It may fall as a number grows, and fail at the far end of an open bound.
const shortOfOverflow = 1e9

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
			thresholds, isRead, paysByBound = slices.Concat(thresholds, t.pay.numbers(s), []float64{-shortOfOverflow, shortOfOverflow}), true, true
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
	var tried []trial
	steps, overflows := 0, false
	for i, reading := range readings {
		if steps > max(maxProbeSteps, t.award.limit) {
			return 0, NotWorkedOut, nil
		}
		s.answer = reading
		award, err := t.awardIn(s)
		steps += t.award.limit - s.meter.left
		switch {
		case err == nil:
			tried = append(tried, trial{reading: reading, award: award})
		case i == 0:
			return 0, "", err
		default: // An award that grows with the number may overflow at the far end.
			overflows = true
		}
	}
	slices.SortStableFunc(tried, func(a, b trial) int { return cmp.Compare(a.award, b.award) })
	worst, mayBeMore := tried[0], tried[len(tried)-1].award > tried[0].award
	s.answer = worst.reading
	switch {
	case worst.award == 0 && mayBeMore:
		return 0, AcrossThreshold, nil
	case worst.award == 0:
		return 0, "", nil
	case paysByBound:
		var paidMore bool
		worst, paidMore, note = t.leastPaid(s, tried, max(maxProbeSteps, t.award.limit+t.pay.limit)-steps)
		if note != "" {
			return 0, note, nil
		}
		s.answer, mayBeMore = worst.reading, mayBeMore || paidMore
	}
	if (mayBeMore || overflows) && t.Sole() {
		note = AtLeast
	}
	return worst.award, note, nil
}

// A trial is one reading of an answer's bounds, and what comes of it.
type trial struct {
	reading     *object
	award, paid int64
}

// leastPaid returns, within some steps, the first trial for which settle.pay would give a new policy the least, and whether another gets more.
// That trial keeps the least award, since no more is sure. There is a note if settling it would use the claim up for nothing, or pay too much.
func (t *Template) leastPaid(s *scope, tried []trial, steps int) (worst trial, paidMore bool, note string) {
	fresh := &scope{terms: s.terms, question: s.question, answer: s.answer}
	if t.begin(fresh) != nil {
		return tried[0], false, ""
	}
	var paid []trial
	for _, one := range tried {
		if steps < 0 {
			return worst, false, NotWorkedOut
		}
		var err error
		fresh.answer, fresh.award = one.reading, types.Int(one.award)
		if one.paid, err = t.pay.evalInt(fresh); err == nil { // As an award may, it overflows at the far end.
			paid = append(paid, one)
		}
		steps -= t.pay.limit - fresh.meter.left
	}
	if len(paid) == 0 {
		return tried[0], false, ""
	}
	byPayment := func(a, b trial) int { return cmp.Compare(a.paid, b.paid) }
	worst, best := slices.MinFunc(paid, byPayment), slices.MaxFunc(paid, byPayment)
	if worst.paid <= 0 && best.paid > 0 {
		note = AcrossThreshold
	} else if worst.award > tried[0].award {
		worst.award = tried[0].award
		fresh.answer, fresh.award = worst.reading, types.Int(worst.award)
		if sure, _ := t.payIn(fresh, worst.award); sure > worst.paid || sure == 0 && worst.paid > 0 {
			note = NotWorkedOut
		}
	}
	return worst, best.paid > worst.paid, note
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
