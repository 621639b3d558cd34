package contract

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// A Ruling is what an answer means for one question. Answers with different rulings
// are never equivalent, however close: 47 hours and 49 are within any sensible
// tolerance, and only one of them may pay.
type Ruling struct {
	Award int64
	Terms int    // the index, in the case's [Cover], of the terms that applied
	Note  string // the notes that apply, joined by commas
}

// The notes that a ruling may have. All but the last say why nothing is due.
const (
	OutsideCover    = "outside_cover"     // no terms were in force when the incident began
	BeganAfterAsked = "began_after_asked" // so it is not what the question was about
	Undated         = "incident_undated"  // the answer does not say when it began
	AcrossThreshold = "across_threshold"  // a number is known only by bounds, and may or may not pay
	OneAuthority    = "one_authority"     // the template lets one site decide alone
)

// Rule returns the ruling on an answer, once it is resolved.
func (c *Case) Rule(a Answer) (Ruling, error) {
	ruling, _, err := c.rule(a)
	if c.template.authority {
		ruling.Note = strings.TrimPrefix(ruling.Note+","+OneAuthority, ",")
	}
	return ruling, err
}

// Award returns what an answer is worth, whatever the policy's state. It is never negative.
func (c *Case) Award(a Answer) (int64, error) {
	ruling, _, err := c.rule(a)
	return ruling.Award, err
}

// rule also returns the scope in which the award was worked out, or nil if no terms applied.
func (c *Case) rule(a Answer) (Ruling, *scope, error) {
	ruling := Ruling{Terms: c.current}
	a, err := c.template.adopt(c.Resolve(a))
	if err != nil || a.Inconclusive() != "" {
		return ruling, nil, err
	}
	began, dated := c.began(a)
	if c.afterAsking(began) {
		ruling.Note = BeganAfterAsked
		return ruling, nil, nil
	}
	period, covered := c.cover.at(began)
	if !covered {
		ruling.Note = OutsideCover
		return ruling, nil, nil
	}
	s := c.scope()
	s.terms, s.answer, ruling.Terms = c.cover[period].Terms, a.body.checked, period
	if a.body.bounded {
		ruling.Award, ruling.Note, err = c.leastAward(s)
	} else {
		ruling.Award, err = c.template.awardIn(s)
	}
	if ruling.Award > 0 && !dated && c.template.pays == oncePerIncident {
		ruling.Award, ruling.Note = 0, Undated
	}
	return ruling, s, err
}

func (t *Template) awardIn(s *scope) (int64, error) {
	award, err := t.award.evalInt(s)
	if err == nil && award < 0 {
		return 0, t.award.failure(fmt.Sprintf("is %d", award), "an award must not be negative")
	}
	return award, err
}

// maxProbes bounds how often an award is worked out for one answer.
const maxProbes = 32

// leastAward is what is owed wherever an answer's numbers lie within their bounds, and
// leaves that reading of the answer in s. An award changes where a number meets a
// threshold, so it is tried around every number that the expression reads or states.
func (c *Case) leastAward(s *scope) (least int64, note string, err error) {
	t := c.template
	thresholds := t.award.numbers(s)
	readings := []*object{s.answer}
	for i, v := range s.answer.values {
		n, ok := v.(interval)
		if !ok {
			continue
		}
		probes := n.probes(t.rules[i].field, thresholds)
		if !t.award.reads("answer", t.rules[i].field.name) {
			probes = probes[:1]
		}
		if len(readings)*len(probes) > maxProbes {
			probes, note = probes[:1], AcrossThreshold
		}
		readings = eachWith(readings, i, probes)
	}
	s.answer = readings[0]
	if note != "" { // Too vague to be sure of anything.
		return 0, note, nil
	}
	awards := make([]int64, len(readings))
	for i, reading := range readings {
		s.answer = reading
		awards[i], err = t.awardIn(s)
		if err != nil && i == 0 {
			return 0, "", err
		}
		if err != nil { // An award that grows with the number may overflow at the far end.
			awards[i] = awards[0]
		}
	}
	least = slices.Min(awards)
	s.answer = readings[slices.Index(awards, least)]
	if least == 0 && slices.Max(awards) > 0 {
		note = AcrossThreshold
	}
	return least, note, nil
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

// began returns when an answer's incident began, or else when the question was asked.
func (c *Case) began(a Answer) (_ time.Time, dated bool) {
	t := c.template
	if t.began < 0 || a.body.worded.get(t.began) == nil {
		return c.asked, false
	}
	return timeOf(a.body.checked.values[t.began]), true
}

func (c *Case) afterAsking(t time.Time) bool { return !c.asked.IsZero() && t.After(c.asked) }

// Resolve says what an answer comes to at the time that this question was asked. Before
// the earliest moment, any answer is too early. So is "nothing reported" until the
// deadline, and from then on it is the answer that the template gives for that.
func (c *Case) Resolve(a Answer) Answer {
	switch {
	case a.IsZero():
		return a
	case c.asked.Before(c.Earliest()):
		return TooEarly
	case a != NothingReported:
		return a
	case c.template.deadline != nil && !c.asked.Before(c.Deadline()):
		return c.template.lapsed
	}
	return TooEarly
}

// Reports says whether an answer rests on reports of this question's incident, and
// they tell whether it pays. Only such an answer can overturn another that does.
func (c *Case) Reports(a Answer) bool {
	a, err := c.template.adopt(a)
	if err != nil || a.Inconclusive() != "" || a == c.template.lapsed || c.Resolve(a) == TooEarly {
		return false
	}
	if a.body.bounded {
		ruling, _, _ := c.rule(a)
		return ruling.Note != AcrossThreshold && ruling.Note != BeganAfterAsked
	}
	began, _ := c.began(a)
	return !c.afterAsking(began)
}

// Earliest returns the first moment at which the question may be answered, or the zero time.
func (c *Case) Earliest() time.Time { return c.moment(c.template.earliest) }

// Deadline returns the moment from which "nothing reported" is an answer, or the zero time.
func (c *Case) Deadline() time.Time { return c.moment(c.template.deadline) }

func (c *Case) moment(p *program) time.Time {
	if p == nil {
		return time.Time{}
	}
	t, _ := p.evalTime(c.scope()) // If it fails then so does Subject, and nothing is heard.
	return t
}

// An Incident is what a policy pays for once. Whatever begins within Within seconds
// of the beginning that was first paid for is the same incident.
type Incident struct {
	Began  int64 // in seconds since 1970
	Within int64
	Slack  int64 // by how much two agreed answers may differ on one beginning
}

// PaysOnce reports whether a policy pays only once for an incident, or once in all.
func (t *Template) PaysOnce() bool { return t.pays == oncePerIncident || t.pays == onceInAll }

// Incident returns the incident that an answer is about, and whether the template pays
// for it only once. A policy that pays once in all has one incident, the zero value.
func (c *Case) Incident(a Answer) (in Incident, once bool) {
	t := c.template
	a, err := t.adopt(c.Resolve(a))
	if t.pays != oncePerIncident || err != nil || a.Inconclusive() != "" {
		return Incident{}, t.pays == onceInAll
	}
	began, _ := c.began(a)
	return Incident{Began: began.Unix(), Within: int64(t.sameWithin / time.Second), Slack: int64(2 * t.rules[t.began].absolute)}, true
}

// Settle applies a final outcome to the policy's state, under the terms that its ruling
// names. award is what is still due. It returns the next state and what is paid, which is
// never more. An answer that is inconclusive or not covered pays and changes nothing.
func (c *Case) Settle(state []byte, a Answer, award int64) (next []byte, paid int64, err error) {
	t := c.template
	_, s, err := c.rule(a)
	if err != nil {
		return nil, 0, err
	}
	if s == nil {
		return slices.Clone(state), 0, nil
	}
	s.award = types.Int(award)
	if s.state, err = decode(t.state, state, MaxState); err != nil {
		return nil, 0, err
	}
	paid = award
	if t.pay != nil {
		if paid, err = t.pay.evalInt(s); err != nil {
			return nil, 0, err
		}
	}
	if paid < 0 || paid > award {
		return nil, 0, &Error{Field: "settle.pay", Problem: fmt.Sprintf("is %d", paid), Fix: fmt.Sprintf("pay from 0 up to the award, %d", award)}
	}
	s.paid = types.Int(paid)
	if next, err = advance(s.state, t.update, s); err != nil {
		return nil, 0, err
	}
	return next, paid, nil
}

// advance returns state as JSON, with each field that has a program replaced by
// its value. Every program sees the old state, so their order does not matter.
func advance(state *object, programs []*program, s *scope) ([]byte, error) {
	next := object{shape: state.shape, values: slices.Clone(state.values)}
	for i, p := range programs {
		if p == nil {
			continue
		}
		v, err := p.eval(s)
		if err != nil {
			return nil, err
		}
		if bad := state.shape.fields[i].admit(v); bad != nil {
			return nil, p.failure(bad.Problem, bad.Fix)
		}
		next.values[i] = v
	}
	out := appendJSON(make([]byte, 0, 64), &next)
	if len(out) > MaxState {
		return nil, tooLarge("state", MaxState)
	}
	return out, nil
}
