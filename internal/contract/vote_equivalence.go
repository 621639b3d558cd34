package contract

import (
	"cmp"
	"math"
	"slices"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

type ruleKind string

const (
	exactRule      ruleKind = "exact"
	normalisedRule ruleKind = "normalised"
	synonymsRule   ruleKind = "synonyms"
	toleranceRule  ruleKind = "within"
	predicateRule  ruleKind = "predicate"
	principleRule  ruleKind = "principle"
	criteriaRule   ruleKind = "criteria"
	uncheckedRule  ruleKind = "unchecked"
)

// A rule says when two values of one field of the answer are equivalent.
type rule struct {
	field *shape
	line  int
	kind  ruleKind

	onlyIf      int                // the bool field that says whether this one applies, or -1
	combination ruling.Combination // of the sites' reports
	past        bool               // it is a time or a date that had come when its page was written

	absolute, relative float64            // of a tolerance; meeting either is enough
	predicate          *program           // over proposed and own
	text               string             // a principle or criteria, for a model
	canonical          map[string]ref.Val // synonyms: from normalised wording to name
	names              []string           // synonyms: the canonical names, as declared
	glossary           string             // synonyms: the table, in words for a model
}

// applies reports whether the field means anything, given the fields before it.
func (r *rule) applies(answer *object) bool {
	return r.onlyIf < 0 || answer.get(r.onlyIf) == types.True
}

// isDropped reports whether the field means nothing in either answer, so that they need not agree on it.
func (r *rule) isDropped(a, b Answer) bool {
	return !r.applies(&a.body.checked) && !r.applies(&b.body.checked)
}

// judged reports whether a rule is left to a model.
func (r *rule) judged() bool { return r.kind == principleRule || r.kind == criteriaRule }

// exact reports whether a rule needs two values to be equal, as it sees them.
func (r *rule) exact() bool {
	return r.kind == exactRule || r.kind == normalisedRule || r.kind == synonymsRule
}

// ranked reports whether the field's values have an order, by which sites are ranked.
func (r *rule) ranked() bool {
	ordered := r.field.numeric() || r.field.temporal()
	return ordered && r.kind != uncheckedRule
}

// combined reports whether sites need not agree on the field.
func (r *rule) combined() bool { return r.combination != ruling.Agreement }

// spans reports whether the field is a time or a date, two of which are as far apart as the gap between their spans.
func (r *rule) spans() bool { return r.field.takesBounds && r.field.temporal() }

// Alike reports whether a meets every rule that needs no model, measured from centre.
// It does not look at awards. It is false if a rule cannot be evaluated.
func (c *Case) Alike(centre, a Answer) bool {
	t := c.template
	centre, errCentre := t.adopt(centre)
	a, err := t.adopt(a)
	if errCentre != nil || err != nil || !centre.body.hasClassOf(a.body) {
		return false
	}
	if a.Inconclusive() != "" {
		return true
	}
	for n, i := range t.ranked {
		if !t.rules[i].tolerates(centre.body.figures[n], a.body.figures[n]) {
			return false
		}
	}
	for i := 0; t.hasPredicates && i < len(t.rules); i++ {
		r := &t.rules[i]
		if r.kind != predicateRule || r.isDropped(centre, a) {
			continue
		}
		if agree, _ := r.agrees(c, centre.body.checked.values[i], a.body.checked.values[i]); !agree {
			return false
		}
	}
	return true
}

// SameWords reports whether two answers word alike all that only a model could compare.
func (c *Case) SameWords(a, b Answer) bool {
	return !slices.ContainsFunc(c.Judgments(a, b), func(j Judgment) bool { return !j.Criteria })
}

// Judgments returns what a model must still say yes to, before a seat whose
// answer is own accepts the text of the one that is offered.
func (c *Case) Judgments(offered, own Answer) (judgments []Judgment) {
	t := c.template
	offered, own, ok := t.conclusive(offered, own)
	if !ok {
		return nil
	}
	p, o := offered.body, own.body
	for i := range t.rules {
		switch r := &t.rules[i]; {
		case r.kind == criteriaRule: // Two models can write the same words, and both fall short.
			judgments = append(judgments, Judgment{Field: r.field.name, Rule: r.text, Proposed: p.wording(i), Criteria: true})
		case r.kind == principleRule && p.checked.values[i] != o.checked.values[i]:
			judgments = append(judgments, Judgment{Field: r.field.name, Rule: r.text, Proposed: p.wording(i), Own: o.wording(i)})
		}
	}
	return judgments
}

// Judged reports whether comparing two answers may take a model's judgment.
func (t *Template) Judged() bool {
	for i := range t.rules {
		if t.rules[i].judged() {
			return true
		}
	}
	return false
}

// HasMeasure reports whether seats must agree on a number or a time, which cannot be guessed from whether an answer pays.
func (t *Template) HasMeasure() bool {
	for i := range t.rules {
		if t.rules[i].ranked() {
			return true
		}
	}
	return false
}

// view returns a value as comparisons and expressions see it. Whatever the rule
// overlooks is gone, so that nobody can steer an award or a settlement
// through a difference that no voter would object to.
func (r *rule) view(v ref.Val) (ref.Val, error) {
	if v == nil { // Text that was left out of a result.
		v = types.String("")
	}
	switch r.kind {
	case uncheckedRule:
		return types.NullValue, nil
	case normalisedRule, principleRule:
		return types.String(normaliseName(string(v.(types.String)))), nil
	case synonymsRule:
		wording := string(v.(types.String))
		if name, ok := r.canonical[normalise(wording)]; ok {
			return name, nil
		}
		if name, ok := r.canonical[normaliseName(wording)]; ok {
			return name, nil
		}
		bad := notOneOf(wording, r.names)
		bad.Field = "answer." + r.field.name
		return nil, bad
	}
	return v, nil
}

// A Judgment is a part of a comparison that only a model can make.
type Judgment struct {
	Field, Rule   string // Rule is the principle or the criteria
	Proposed, Own string
	Criteria      bool // check Proposed against Rule alone; Own is ""
}

// Differs explains to an author why two answers are not equivalent. It returns the first
// field whose rule needs no model and is not met, or else "inconclusive", "award" or "".
func (c *Case) Differs(centre, a Answer) (string, error) {
	t := c.template
	x, y, ok := t.conclusive(centre, a)
	if !ok && !c.Alike(centre, a) {
		return inconclusive, nil
	}
	for i := 0; ok && i < len(t.rules); i++ {
		r := &t.rules[i]
		if r.isDropped(x, y) {
			continue
		}
		agree, err := r.agrees(c, x.body.checked.values[i], y.body.checked.values[i])
		if err != nil || !agree && !r.judged() {
			return r.field.name, err
		}
	}
	first, errFirst := c.Rule(centre)
	second, errSecond := c.Rule(a)
	if !first.Agrees(second) {
		return "award", cmp.Or(errFirst, errSecond)
	}
	return "", cmp.Or(errFirst, errSecond)
}

// conclusive adopts two answers, and reports whether both have fields to compare.
func (t *Template) conclusive(a, b Answer) (_, _ Answer, ok bool) {
	a, errA := t.adopt(a)
	b, errB := t.adopt(b)
	return a, b, errA == nil && errB == nil && a.Inconclusive() == "" && b.Inconclusive() == ""
}

// agrees reports whether the rule is met without asking a model.
func (r *rule) agrees(c *Case, proposed, own ref.Val) (bool, error) {
	if r.spans() {
		return r.overlap(spanOf(proposed), spanOf(own)), nil
	}
	switch r.kind {
	case uncheckedRule:
		return true, nil
	case toleranceRule:
		return r.near(spanOf(proposed), spanOf(own)), nil
	case predicateRule:
		s := c.scope()
		s.proposed, s.own = proposed, own
		v, err := r.predicate.eval(s)
		return v == types.True, err
	}
	return proposed.Equal(own) == types.True, nil
}

// tolerates is [rule.agrees] for a ranked field, but leaves an exact number to the class, and a predicate to its caller.
func (r *rule) tolerates(a, b plainSpan) bool {
	switch {
	case a == b:
		return true
	case r.spans():
		return r.overlap(a.interval(), b.interval())
	}
	return r.kind != toleranceRule || r.near(a.interval(), b.interval())
}

// near reports whether two numbers are within the tolerance. Of intervals, both ends must be.
func (r *rule) near(a, b interval) bool {
	near := func(x, y float64) bool {
		return x == y || !math.IsInf(x, 0) && !math.IsInf(y, 0) && within(x, y, r.tolerance(x, y))
	}
	return near(a.low, b.low) && near(a.high, b.high)
}

// tolerance measures a relative tolerance against the smaller value, so that it
// is symmetric and a liar cannot widen it by answering more.
func (r *rule) tolerance(a, b float64) float64 {
	return max(r.absolute, r.relative*min(math.Abs(a), math.Abs(b)))
}

func within(a, b, allowed float64) bool {
	const slack = 1 + 1e-9 // In binary, 2.2 is a little more than 2 away from 4.2.
	return math.Abs(a-b) <= allowed*slack
}

// asFloat places a value on a line. Times, dates and durations count seconds, and an
// interval lies at its first bound.
func asFloat(v ref.Val) float64 {
	switch v := v.(type) {
	case types.Int:
		return float64(v)
	case types.Double:
		return float64(v)
	case types.Duration:
		return v.Seconds()
	case interval:
		return v.bounds()[0]
	}
	return float64(timeOf(v).Unix())
}

func (b *answerBody) wording(i int) string {
	text, _ := b.worded.get(i).(types.String)
	return string(text)
}

// overlap reports whether the gap between two intervals is within the tolerance.
func (r *rule) overlap(a, b interval) bool {
	low, high := max(a.first(r.field), b.first(r.field)), min(a.last(r.field), b.last(r.field))
	return low <= high || within(low, high, r.tolerance(low, high))
}
