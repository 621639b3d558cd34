package contract

import (
	"math"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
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

	onlyIf      int         // the bool field that says whether this one applies, or -1
	combination combination // of the sites' reports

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

// judged reports whether a rule is left to a model.
func (r *rule) judged() bool { return r.kind == principleRule || r.kind == criteriaRule }

// exact reports whether a rule needs two values to be equal, as it sees them.
func (r *rule) exact() bool {
	return r.kind == exactRule || r.kind == normalisedRule || r.kind == synonymsRule
}

// TextMatters reports whether an award or a settlement reads text that a model compares.
func (t *Template) TextMatters() bool { return t.textMatters }

func (t *Template) readsText() bool {
	for _, p := range append([]*program{t.award, t.pay}, t.update...) {
		for i := range t.rules {
			if p != nil && t.rules[i].judged() && p.reads("answer", t.rules[i].field.name) {
				return true
			}
		}
	}
	return false
}

// Alike reports whether a meets every rule that needs no model, measured from centre.
// It does not look at awards. It is false if a rule cannot be evaluated.
func (c *Case) Alike(centre, a Answer) bool {
	t := c.template
	centre, errCentre := t.adopt(centre)
	a, err := t.adopt(a)
	if errCentre != nil || err != nil || centre.body.class != a.body.class {
		return false
	}
	if a.Inconclusive() != "" {
		return true
	}
	for i := range t.rules {
		r := &t.rules[i]
		if r.kind != toleranceRule && r.kind != predicateRule {
			continue
		}
		if agree, _ := r.agrees(c, centre.body.checked.values[i], a.body.checked.values[i]); !agree {
			return false
		}
	}
	return true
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

// view returns a value as comparisons and expressions see it. Whatever the rule
// overlooks is gone, so that a leader cannot steer an award or a settlement
// through a difference that no voter would object to.
func (r *rule) view(v ref.Val) (ref.Val, error) {
	if v == nil { // Text that was left out of a result.
		v = types.String("")
	}
	switch r.kind {
	case uncheckedRule:
		return types.NullValue, nil
	case normalisedRule, principleRule:
		return types.String(normalise(string(v.(types.String)))), nil
	case synonymsRule:
		wording := string(v.(types.String))
		if name, ok := r.canonical[normalise(wording)]; ok {
			return name, nil
		}
		bad := notOneOf(wording, r.names)
		bad.Field = "answer." + r.field.name
		return nil, bad
	}
	return v, nil
}

// A Comparison is the verdict of a template's rules on two answers. They are
// equivalent if nothing differs and a model says yes to every judgment.
type Comparison struct {
	Differs   string // the first field that differs, "inconclusive" or "award"; "" if none
	Judgments []Judgment
}

// A Judgment is a part of a comparison that only a model can make.
type Judgment struct {
	Field, Rule   string // Rule is the principle or the criteria
	Proposed, Own string
	Criteria      bool // check Proposed against Rule alone; Own is ""
}

// Compare says whether a proposal is equivalent to a validator's own answer.
// Answers with different awards never are, however close: 47 hours and 49 are
// within any sensible tolerance, and only one of them may pay.
func (c *Case) Compare(proposal, own Answer) (cmp Comparison, err error) {
	t := c.Template()
	if proposal, err = t.adopt(proposal); err != nil {
		return Comparison{}, err
	}
	if own, err = t.adopt(own); err != nil {
		return Comparison{}, err
	}
	p, o := proposal.body, own.body
	if p.inconclusive != o.inconclusive {
		return Comparison{Differs: inconclusive}, nil
	}
	if p.inconclusive != "" {
		return Comparison{}, nil
	}
	for i := range t.rules {
		r := &t.rules[i]
		agree, err := r.agrees(c, p.checked.values[i], o.checked.values[i])
		switch {
		case err != nil:
			return Comparison{}, err
		case agree:
		case r.kind == principleRule:
			cmp.Judgments = append(cmp.Judgments, Judgment{Field: r.field.name, Rule: r.text, Proposed: p.wording(i), Own: o.wording(i)})
		case r.kind == criteriaRule:
			cmp.Judgments = append(cmp.Judgments, Judgment{Field: r.field.name, Rule: r.text, Proposed: p.wording(i), Criteria: true})
		default:
			return Comparison{Differs: r.field.name}, nil
		}
	}
	proposedAward, err := c.Award(proposal)
	if err != nil {
		return Comparison{}, err
	}
	ownAward, err := c.Award(own)
	if err != nil {
		return Comparison{}, err
	}
	if proposedAward != ownAward {
		return Comparison{Differs: "award"}, nil
	}
	return cmp, nil
}

// Near reports whether two answers with the same award differ only so little
// that a third could be equivalent to both: in wording that a model would
// judge, or by up to twice a tolerance.
func (c *Case) Near(a, b Answer) bool {
	t := c.Template()
	a, b, ok := t.conclusive(a, b)
	if !ok {
		return false
	}
	for i, wide := range t.rules {
		wide.absolute, wide.relative = 2*wide.absolute, 2*wide.relative
		agree, _ := wide.agrees(c, a.body.checked.values[i], b.body.checked.values[i])
		if !agree && !wide.judged() {
			return false
		}
	}
	awardA, errA := c.Award(a)
	awardB, errB := c.Award(b)
	return errA == nil && errB == nil && awardA == awardB
}

// conclusive adopts two answers, and reports whether both have fields to compare.
func (t *Template) conclusive(a, b Answer) (_, _ Answer, ok bool) {
	a, errA := t.adopt(a)
	b, errB := t.adopt(b)
	return a, b, errA == nil && errB == nil && a.Inconclusive() == "" && b.Inconclusive() == ""
}

// inner is the part of a tolerance that is not its edge.
const inner = 0.75

// AtEdge returns a field in which two equivalent answers are only just within
// their tolerance, or "".
func (c *Case) AtEdge(a, b Answer) string {
	t := c.Template()
	a, b, ok := t.conclusive(a, b)
	if !ok {
		return ""
	}
	for i := range t.rules {
		r := &t.rules[i]
		if r.kind != toleranceRule {
			continue
		}
		x, y := asFloat(a.body.checked.values[i]), asFloat(b.body.checked.values[i])
		allowed := inner * r.tolerance(x, y)
		if r.field.kind == intKind {
			allowed = math.Ceil(allowed) // or a tolerance of 1 would be all edge
		}
		if !within(x, y, allowed) {
			return r.field.name
		}
	}
	return ""
}

// agrees reports whether the rule is met without asking a model.
func (r *rule) agrees(c *Case, proposed, own ref.Val) (bool, error) {
	switch r.kind {
	case uncheckedRule:
		return true, nil
	case criteriaRule:
		return false, nil // Two models can write the same words, and both fall short.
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

// near reports whether two numbers are within the tolerance. Of intervals, both ends must be.
func (r *rule) near(a, b interval) bool {
	near := func(x, y float64) bool {
		return x == y || !math.IsInf(x, 0) && !math.IsInf(y, 0) && within(x, y, r.tolerance(x, y))
	}
	return near(a.low, b.low) && near(a.high, b.high)
}

// tolerance measures a relative tolerance against the smaller value, so that it
// is symmetric and a leader cannot widen it by proposing more.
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
