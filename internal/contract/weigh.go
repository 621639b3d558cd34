package contract

import (
	"cmp"
	"math"
	"slices"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// A combination says how one number is made of the sites' reports.
type combination string

const (
	byAgreement combination = ""         // sites must be within the tolerance of each other
	byLargest   combination = "largest"  // the most that a quorum of them reach
	bySmallest  combination = "smallest" // the least that a quorum of them stay within
	byMedian    combination = "median"
	byInterval  combination = "interval" // from the one of those two to the other
)

// Weigh makes one answer of what the sites say. reports has one voice for each site that
// gives an answer, quorum is the brief's, and unknown counts the sites that
// have not been read. backing holds the indexes of the reports that the answer rests on.
//
// An answer needs its quorum of sites, and more of them than say otherwise. Silence is not
// a vote. The answer is the zero value while the unknown sites could still change it.
func (c *Case) Weigh(reports []Answer, quorum, unknown int) (answer Answer, backing []int) {
	return c.weigh(reports, quorum, unknown, unknown, unknown)
}

// WeighDespite is [Case.Weigh] for when all the unknown sites are down. They are waited for only if they could move a middle,
// and not for a ruling on two fields: the seat cannot see whether that is close, and would hold up every clear claim.
func (c *Case) WeighDespite(reports []Answer, quorum, down int) (answer Answer, backing []int) {
	return c.weigh(reports, quorum, down, down, 0)
}

// WeighWithout is [Case.Weigh] for sites that stay down. It has an answer if all that they could do is to move a middle among
// the values that the others give. Only a count can tell whether that matters, so the answer must go through [Case.Vote].
func (c *Case) WeighWithout(reports []Answer, quorum, down int) (answer Answer, backing []int) {
	answer, backing = c.weigh(reports, quorum, down, 0, 0)
	if backing == nil {
		return Answer{}, nil
	}
	t, backers := c.template, pick(reports, backing)
	for i := range t.rules {
		settles := func(p *program) bool { return p.reads("answer", t.rules[i].field.name) }
		if !t.rules[i].judged() && (settles(t.pay) || slices.ContainsFunc(t.update, settles)) && differIn(i, backers) {
			return Answer{}, nil // No ruling would show what it changes.
		}
	}
	return answer, backing
}

// weigh waits for so many of the unknown sites as are tipping, if they could move a middle, and for so many as are coming, if they could outvote it.
func (c *Case) weigh(reports []Answer, quorum, unknown, tipping, coming int) (answer Answer, backing []int) {
	reports = slices.Clone(reports)
	var voices []int
	for i := range reports {
		var err error
		reports[i], err = c.template.adopt(reports[i])
		if err == nil && reports[i].Inconclusive() == "" {
			voices = append(voices, i)
		}
	}
	if len(voices)+unknown < quorum {
		return NothingReported, nil
	}
	centre, backing := c.bestBacked(reports, voices)
	against := len(voices) - len(backing)
	switch {
	case len(backing) >= quorum && len(backing) > against+unknown:
	case unknown == 0, len(voices) >= quorum && len(backing)+unknown < max(quorum, against+1) && !c.template.boundsReconcile():
		return SourcesConflict, nil
	default:
		return Answer{}, nil
	}
	backers := pick(reports, backing)
	sides := slices.Clone(backers)
	for _, i := range voices {
		if !slices.Contains(backing, i) {
			sides = append(sides, c.template.sideOf(reports[i], backers)...)
		}
	}
	answer = c.template.combine(reports[centre], backers, sides, quorum, unknown, tipping)
	if answer.Inconclusive() != "" || answer.IsZero() {
		return answer, nil
	}
	if unknown > 0 && against > 0 && slices.ContainsFunc(answer.body.checked.values, isInterval) {
		return Answer{}, nil // One more bound could bring in those that differ, and so narrow this one.
	}
	if coming > 0 && !c.template.mostGive(backers, len(voices)+coming) {
		return Answer{}, nil
	}
	return answer, backing
}

// mostGive reports whether most of so many sites are sure to have the middle's ruling. Where that can turn on two fields, they must give both alike.
func (t *Template) mostGive(backers []Answer, sites int) bool {
	return len(t.differing(backers)) < 2 || slices.ContainsFunc(backers, func(a Answer) bool {
		same := slices.DeleteFunc(slices.Clone(backers), func(b Answer) bool { return t.differing([]Answer{a, b}) != nil })
		return 2*len(same) > sites
	})
}

// boundsReconcile reports whether one vague report could back numbers that conflict, and so make an answer of them.
func (t *Template) boundsReconcile() bool {
	return slices.ContainsFunc(t.rules, func(r rule) bool { return r.field.takesBounds && r.combination == byAgreement })
}

// bestBacked returns the report that most others back. Of equals it takes the middle one.
func (c *Case) bestBacked(reports []Answer, voices []int) (centre int, backing []int) {
	var best []int
	backers := func(centre int) []int {
		return slices.DeleteFunc(slices.Clone(voices), func(i int) bool { return !c.backs(reports[i], reports[centre]) })
	}
	most := 0
	for _, i := range voices {
		switch n := len(backers(i)); {
		case n > most:
			best, most = []int{i}, n
		case n == most:
			best = append(best, i)
		}
	}
	if len(best) == 0 {
		return 0, nil
	}
	centre = best[c.Median(pick(reports, best), nil)]
	return centre, backers(centre)
}

func pick(reports []Answer, indexes []int) []Answer {
	picked := make([]Answer, len(indexes))
	for i, index := range indexes {
		picked[i] = reports[index]
	}
	return picked
}

// sideOf returns the backer that is nearest in every field to a report which backs nothing, or none if no one is, or all are. The report counts
// as that backer's, whole. If it had a say in each field apart, it could make of two sites' values an answer that neither would bear out.
func (t *Template) sideOf(report Answer, backers []Answer) []Answer {
	gap := func(backer Answer, i int) float64 {
		if r := &t.rules[i]; r.kind != toleranceRule || !r.applies(&report.body.checked) || !r.applies(&backer.body.checked) {
			return 0
		}
		a, b := spanOf(report.body.checked.values[i]), spanOf(backer.body.checked.values[i])
		return max(0, a.low-b.high, b.low-a.high)
	}
	nearest := slices.Clone(backers)
	for i := range t.rules {
		least := gap(slices.MinFunc(backers, func(a, b Answer) int { return cmp.Compare(gap(a, i), gap(b, i)) }), i)
		nearest = slices.DeleteFunc(nearest, func(a Answer) bool { return gap(a, i) > least })
	}
	if len(nearest) == 0 || len(nearest) == len(backers) {
		return nil
	}
	return nearest[:1]
}

// backs reports whether one site's report bears out another's. "More than two days" bears
// out 53 hours, and 53 hours bears out "more than two days".
func (c *Case) backs(report, centre Answer) bool {
	for i := range c.template.rules {
		r := &c.template.rules[i]
		own, proposed := report.body.checked.values[i], centre.body.checked.values[i]
		switch {
		case r.kind == uncheckedRule, r.judged(), r.combination != byAgreement:
		case r.field.takesBounds && (isInterval(own) || isInterval(proposed)):
			if !r.overlap(spanOf(own), spanOf(proposed)) {
				return false
			}
		default:
			if agree, _ := r.agrees(c, proposed, own); !agree {
				return false
			}
		}
	}
	return true
}

func isInterval(v ref.Val) bool {
	_, ok := v.(interval)
	return ok
}

func (r *rule) overlap(a, b interval) bool {
	low, high := max(a.first(r.field), b.first(r.field)), min(a.last(r.field), b.last(r.field))
	return low <= high || within(low, high, r.tolerance(low, high))
}

// combine returns centre with its numbers and times made from all the reports that back it, which are most of the voices.
// sides has those reports, and one of them again for each other site that is nearest to it.
//
// A seat does not see the thresholds or the cover, and either may lie between any two values. So a
// value is settled only if the unknown sites could not move it at all, even within its tolerance.
func (t *Template) combine(centre Answer, backers, sides []Answer, quorum, unknown, tipping int) Answer {
	worded := &object{t.result, slices.Clone(centre.body.worded.values)}
	var tied *answerBody // the report that the first tie went to
	for i := range t.rules {
		r := &t.rules[i]
		if worded.get(i) == nil {
			continue
		}
		bounded := slices.ContainsFunc(backers, func(a Answer) bool { return isInterval(a.body.checked.values[i]) })
		if !bounded && r.applies(&centre.body.checked) && r.combination == byAgreement && (r.kind == toleranceRule || r.kind == predicateRule) {
			lower, upper, settled := r.middle(i, centre, sides, tipping)
			if !settled {
				return Answer{}
			}
			worded.values[i] = lower.worded.values[i]
			switch low, high := lower.checked.values[i], upper.checked.values[i]; {
			case low.Equal(high) == types.True:
			case r.spansTies:
				worded.values[i] = r.field.fromInterval(between(spanOf(low), spanOf(high)))
			case tied == nil:
				tied = lower
			case tied == upper && !r.field.numeric():
				worded.values[i] = upper.worded.values[i]
			}
			continue
		}
		if !r.field.takesBounds {
			continue
		}
		spans := make([]interval, len(backers))
		for j, a := range backers {
			spans[j] = spanOf(a.body.checked.values[i])
		}
		combined := r.combine(spans, quorum)
		if unknown > 0 && !r.isSettled(combined, spans, quorum, unknown) {
			return Answer{}
		}
		if worded.values[i] = r.field.fromInterval(combined); worded.values[i] == nil {
			return SourcesConflict
		}
	}
	answer, err := t.check(worded)
	if err != nil {
		return SourcesConflict
	}
	return answer
}

// middle returns the reports that have the median of field i, which are two on an even tie, and whether the unknown sites would leave it so.
// Values that have no order have no median: it is the one that most sites give, or else the centre's, which they all back.
func (r *rule) middle(i int, centre Answer, sides []Answer, unknown int) (lower, upper *answerBody, settled bool) {
	value := func(a Answer) ref.Val { return a.body.checked.values[i] }
	sides = slices.DeleteFunc(slices.Clone(sides), func(a Answer) bool { return !r.applies(&a.body.checked) })
	all := len(sides) + unknown
	if !r.field.numeric() && !r.field.temporal() {
		for _, a := range sides {
			same := slices.DeleteFunc(slices.Clone(sides), func(b Answer) bool { return value(a).Equal(value(b)) != types.True })
			if 2*len(same) > all {
				return a.body, a.body, true
			}
		}
		return centre.body, centre.body, unknown == 0
	}
	order := func(a, b Answer) int { return cmp.Compare(asFloat(value(a)), asFloat(value(b))) }
	slices.SortStableFunc(sides, order)
	lowest, highest := (all-1)/2-unknown, all/2 // if all the unknown were below, or above
	if lowest < 0 || unknown > 0 && order(sides[lowest], sides[highest]) != 0 {
		return nil, nil, false
	}
	return sides[lowest].body, sides[highest].body, true
}

// isSettled reports whether the unknown sites would leave a number as it is, whatever they said.
func (r *rule) isSettled(combined interval, spans []interval, quorum, unknown int) bool {
	extremes := []float64{r.field.min, r.field.max}
	if r.combination == byAgreement {
		// Numbers that agree outvote the unknown sites. But a bound backs any number within it, and would back theirs too.
		extremes = nil
		for _, n := range spans {
			if n.low != n.high {
				extremes = append(extremes, n.first(r.field), n.last(r.field))
			}
		}
		for _, n := range spans {
			if len(extremes) > 0 && n.low == n.high {
				extremes = append(extremes, n.low)
			}
		}
	}
	for _, extreme := range extremes {
		all := append(slices.Repeat([]interval{{low: extreme, high: extreme}}, unknown), spans...)
		if n := r.combine(all, quorum); n.first(r.field) != combined.first(r.field) || n.last(r.field) != combined.last(r.field) {
			return false
		}
	}
	return true
}

// combine makes one number, or one interval, of at least a quorum of them.
func (r *rule) combine(spans []interval, quorum int) interval {
	rising := slices.SortedFunc(slices.Values(spans), func(a, b interval) int {
		return cmp.Or(cmp.Compare(a.first(r.field), b.first(r.field)), cmp.Compare(a.last(r.field), b.last(r.field)))
	})
	byHigh := slices.SortedStableFunc(slices.Values(rising), func(a, b interval) int { return cmp.Compare(a.last(r.field), b.last(r.field)) })
	reached, within, middle := rising[len(spans)-quorum], byHigh[quorum-1], (len(spans)-1)/2
	switch r.combination {
	case byLargest: // Each end is the most that a quorum reach, so a number may lie in the interval between.
		return between(reached, byHigh[len(spans)-quorum])
	case bySmallest:
		return between(rising[quorum-1], within)
	case byMedian:
		return between(rising[middle], byHigh[middle])
	case byInterval:
		return between(rising[min(quorum-1, len(spans)-quorum)], byHigh[max(quorum-1, len(spans)-quorum)])
	}
	// Sites that agree: the median of their numbers if a quorum give one, and otherwise the bounds that a quorum vouch for.
	numbers := slices.DeleteFunc(slices.Clone(rising), func(n interval) bool { return n.low != n.high })
	if len(numbers) >= quorum {
		median := numbers[(len(numbers)-1)/2]
		// A vague bound backs any number, and must not make two that differ pass for one.
		if len(numbers) == len(spans) || r.near(median, numbers[0]) && r.near(median, numbers[len(numbers)-1]) {
			if !r.spansTies {
				return median
			}
			// A bound that rules out part of a tie has its say: 47.5, 49 and "over 48" give what is over 48, up to 49.
			from, to := median, numbers[len(numbers)/2]
			if n := rising[middle]; from.first(r.field) < n.first(r.field) && n.first(r.field) <= to.last(r.field) {
				from = n
			}
			if n := byHigh[len(spans)/2]; from.first(r.field) <= n.last(r.field) && n.last(r.field) < to.last(r.field) {
				to = n
			}
			return between(from, to)
		}
	}
	if reached.first(r.field) > within.last(r.field) || math.IsInf(reached.low, 0) && math.IsInf(within.high, 0) {
		return between(rising[middle], byHigh[middle])
	}
	return between(reached, within)
}

// between returns the interval from the low end of one to the high end of another.
func between(from, to interval) interval {
	return interval{low: from.low, over: from.over, high: to.high, under: to.under}
}
