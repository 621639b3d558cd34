package contract

import (
	"cmp"
	"math"
	"slices"
)

// maxPredicateCentres bounds the predicates that one median may evaluate.
const maxPredicateCentres = 16

// Median returns the index of the middle one of some answers, or -1 if there are
// none. weights says how many gave each; nil means one each.
//
// If over half of the weight is alike, the rest cannot make it pick an answer unlike
// all of those. It takes the heaviest class of answers whose exact fields are equal,
// and finds the median of each number there. Liars could still invent an answer that
// is nearest to those medians, so the nearest must also be alike with over half of
// the weight. If none is, nothing can pass, and the choice does not matter.
func (c *Case) Median(answers []Answer, weights []int) int {
	if len(answers) < 2 {
		return len(answers) - 1
	}
	t := c.template
	class, total := t.heaviestClass(answers, weights, make([]weighted, 0, 8))
	if len(class) == 0 {
		return 0
	}
	if len(class) == 1 || class[0].Inconclusive() != "" {
		return class[0].index
	}
	t.orderByDistance(class)
	centres := class
	if slices.ContainsFunc(t.rules, func(r rule) bool { return r.kind == predicateRule }) {
		centres = class[:min(len(class), maxPredicateCentres)]
	}
	for _, centre := range centres {
		support := 0
		for _, other := range class {
			if c.Alike(centre.Answer, other.Answer) {
				support += other.weight
			}
		}
		if 2*support > total {
			return centre.index
		}
	}
	return class[0].index
}

type weighted struct {
	Answer
	index, weight int
	value         float64 // of the field that they are being sorted by
	distance      float64 // from the medians, in tolerances
}

// heaviestClass also returns the weight of all the answers. A tie goes to the earliest. all is room.
func (t *Template) heaviestClass(answers []Answer, weights []int, all []weighted) (class []weighted, total int) {
	for i, a := range answers {
		weight := 1
		if weights != nil {
			weight = weights[i]
		}
		total += weight
		if a, err := t.adopt(a); err == nil {
			all = append(all, weighted{Answer: a, index: i, weight: weight})
		}
	}
	if !slices.ContainsFunc(all, func(w weighted) bool { return !w.body.hasClassOf(all[0].body) }) {
		return all, total
	}
	classWeight := make(map[string]int)
	for _, w := range all {
		classWeight[w.body.class] += w.weight
	}
	heaviest := slices.MaxFunc(all, func(a, b weighted) int {
		return cmp.Compare(classWeight[a.body.class], classWeight[b.body.class])
	})
	return slices.DeleteFunc(all, func(w weighted) bool { return w.body.class != heaviest.body.class }), total
}

// orderByDistance puts first the answer whose worst number is nearest to its median.
func (t *Template) orderByDistance(class []weighted) {
	total := 0
	for _, w := range class {
		total += w.weight
	}
	for n, i := range t.ranked {
		r := &t.rules[i]
		for j := range class {
			class[j].value = class[j].body.figures[n].place()
		}
		slices.SortFunc(class, func(a, b weighted) int { return cmp.Compare(a.value, b.value) })
		middle := 0
		for below := class[0].weight; 2*below < total; below += class[middle].weight {
			middle++
		}
		median := class[middle].value
		unit := max(r.tolerance(median, median), 1e-9)
		for j := range class {
			class[j].distance = max(class[j].distance, math.Abs(class[j].value-median)/unit)
		}
	}
	slices.SortFunc(class, func(a, b weighted) int {
		return cmp.Or(cmp.Compare(a.distance, b.distance), cmp.Compare(b.weight, a.weight), cmp.Compare(a.index, b.index))
	})
}

// Ranges returns the least and the most of each checked number among some answers,
// as canonical JSON such as {"hours":{"max":54,"min":53}}. It is nil if there are none.
func (t *Template) Ranges(answers []Answer) []byte {
	out := append(make([]byte, 0, 128), '{')
	for _, i := range t.answer.sorted {
		r := &t.rules[i]
		if r.kind == uncheckedRule || !r.field.numeric() {
			continue
		}
		if least, most := t.rangeOf(i, answers); least <= most {
			out = append(appendText(comma(out), r.field.name), `:{"max":`...)
			out = append(appendNumber(out, most), `,"min":`...)
			out = append(appendNumber(out, least), '}')
		}
	}
	if len(out) == 1 {
		return nil
	}
	return slices.Concat(out, []byte("}"))
}

// rangeOf returns the least and the most that some answers state for one field. The least is the greater if none does.
func (t *Template) rangeOf(field int, answers []Answer) (least, most float64) {
	least, most = math.Inf(1), math.Inf(-1)
	for i, a := range answers {
		if i > 0 && a == answers[i-1] {
			continue
		}
		a, err := t.adopt(a)
		if err != nil || a.Inconclusive() != "" || !t.rules[field].applies(&a.body.checked) {
			continue
		}
		n := a.body.figures[slices.Index(t.ranked, field)]
		for _, bound := range [...]float64{n.low, n.high} {
			if !math.IsInf(bound, 0) {
				least, most = min(least, bound), max(most, bound)
			}
		}
	}
	return least, most
}
