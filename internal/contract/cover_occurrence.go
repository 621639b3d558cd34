package contract

import (
	"fmt"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// A rocket is launched many times, and a market asks only about June. A template says so with its key `period`.
// The model is told the period, but is not trusted to keep to it: package evidence puts aside reports of
// other occurrences, and no award is worked out for an answer that may be of one.

// An AskedPeriod is the stretch of time that a question is about. The zero value is none.
type AskedPeriod struct {
	From, Until time.Time // both are included
	NeverBefore bool      // the event cannot have happened before From

	zone *time.Location
}

// IsZero reports whether the question is about no period.
func (p AskedPeriod) IsZero() bool { return p.zone == nil }

// periodRule has the expressions that make an [AskedPeriod]. They are nil if the template has none.
type periodRule struct {
	field                          int // of the answer, which says when the event happened
	from, until, zone, neverBefore *program
}

func (r *periodRule) programs() []*program { return []*program{r.from, r.until, r.zone, r.neverBefore} }

// dates reports whether a field of the answer is the one that must lie in the period.
func (r *periodRule) dates(field int) bool { return r.from != nil && r.field == field }

func (p *parser) readPeriod(n node, question vars) {
	if !n.present() {
		return
	}
	n.only("of", "from", "until", "zone", "never_before")
	of := n.get("of").required("name the field of the answer that says when it happened")
	r := periodRule{
		field:       p.answer.index(of.text()),
		from:        p.expression(n.get("from").required("give the period's first day or moment"), question, momentTypes...),
		until:       p.expression(n.get("until").required("give the period's last day or moment"), question, momentTypes...),
		zone:        p.expression(n.get("zone"), question, types.StringType),
		neverBefore: p.expression(n.get("never_before"), question, types.BoolType),
	}
	switch {
	case n.failed():
	case r.field < 0 || !p.rules[r.field].spans() || p.rules[r.field].field.kind != timeKind || p.rules[r.field].field.fallback != nil:
		of.fail("is not a time that validators must find", "name a field of the answer of type time, with no default, and compare it by within")
	case r.zone == nil && (r.from.givesDate() || r.until.givesDate()):
		n.fail("has a date and no zone", "say where its days begin and end, as in zone: params.zone")
	default:
		p.asks, p.rules[r.field].past = r, true
	}
}

func (p *program) givesDate() bool {
	return p.tree.GetType(p.tree.Expr().ID()).Kind() == types.StringKind
}

func (r *periodRule) fill(s *scope) (p AskedPeriod, err error) {
	if r.from == nil {
		return p, nil
	}
	name, err := evalOr(r.zone, types.String("UTC"), s)
	if err != nil {
		return p, err
	}
	zone := findZone(string(name.(types.String)))
	if zone == nil {
		return p, r.zone.failure("is not a zone", "name one such as America/New_York")
	}
	from, err := r.from.evalTime(s)
	if err != nil {
		return p, err
	}
	until, err := r.until.evalTime(s)
	if err != nil {
		return p, err
	}
	if r.from.givesDate() {
		from = DayStart(zone, from)
	}
	if r.until.givesDate() {
		until = DayStart(zone, until.Add(day)).Add(-time.Second)
	}
	if until.Before(from) {
		return p, r.until.failure("is before the period's start", "require that the period begins before it ends")
	}
	neverBefore, err := evalOr(r.neverBefore, types.False, s)
	return AskedPeriod{From: from, Until: until, NeverBefore: neverBefore == types.True, zone: zone}, err
}

// inPrompt asks for the date of another occurrence too. A model that judged the edges itself could turn a report into silence.
func (p AskedPeriod) inPrompt() string {
	written := func(t time.Time, wholeDay string) string {
		if t = t.In(p.zone); t.Format(time.TimeOnly) == wholeDay {
			return t.Format(time.DateOnly)
		}
		return t.Format(time.DateOnly + " 15:04")
	}
	return fmt.Sprintf("\nThis is about %s to %s, in %s. Of several occurrences, give one in that period. If the page has only another, give that one.",
		written(p.From, "00:00:00"), written(p.Until, "23:59:59"), p.zone)
}

// A Placement says where an answer's event lies against the period that was asked about.
type Placement uint8

const (
	Inside     Placement = iota // or there is no period, or no event
	Timeless                    // it has no time, as when it did not happen
	Straddling                  // its time is too vague to tell
	Before                      // so it is another occurrence
	After                       // likewise
)

// Place returns an answer with all that the period lets one infer of its time, and where that lies.
func (t *Template) Place(a Answer, p AskedPeriod) (Answer, Placement) {
	if p.IsZero() || a.IsZero() {
		return a, Inside
	}
	adopted, err := t.adopt(a)
	if err != nil || adopted.Inconclusive() != "" {
		return a, Inside
	}
	if !t.rules[t.asks.field].applies(&adopted.body.checked) {
		return a, Timeless
	}
	when, from, until := spanOf(adopted.body.checked.values[t.asks.field]), float64(p.From.Unix()), float64(p.Until.Unix())
	switch {
	case when.high < from:
		return a, Before
	case when.low > until:
		return a, After
	}
	if when.low < from && p.NeverBefore {
		when.low = from
		a = t.rewrite(a, func(r *rule, i int, v ref.Val) ref.Val {
			if t.asks.dates(i) {
				return r.field.fromInterval(when)
			}
			return v
		})
	}
	if when.low < from || when.high > until {
		return a, Straddling
	}
	return a, Inside
}

// mayBeOfAnotherTime reports whether a conclusive answer is not wholly within the period that its question is about.
func (c *Case) mayBeOfAnotherTime(a Answer) bool {
	if c.template.asks.from == nil || c.isLapsed(a) {
		return false
	}
	p, err := c.template.asks.fill(c.scope())
	p.NeverBefore = false // A seat has applied that to whatever it votes for.
	_, where := c.template.Place(a, p)
	return err != nil || where != Inside && where != Timeless
}
