package contract

import (
	"encoding/json"
	"maps"
	"time"

	"cel.dev/cel-go/common/types"
)

// Satisfies reports whether one statement leaves nothing of another to be said: "53 hours" satisfies itself, and
// "at least 20 hours". A time and its day satisfy each other. Texts that only a model compares are left out.
func (t *Template) Satisfies(a, bound Answer) bool {
	if a.IsZero() || bound.IsZero() {
		return false
	}
	a, bound, ok := t.conclusive(a, bound)
	for i := 0; ok && i < len(t.rules); i++ {
		r, x, y := &t.rules[i], a.body.checked.values[i], bound.body.checked.values[i]
		switch {
		case r.kind == uncheckedRule || r.judged():
		case !isInterval(x) && !isInterval(y):
			ok = x.Equal(y) == types.True
		case r.field.temporal():
			ok = spanOf(y).holds(spanOf(x)) || spanOf(x).holds(spanOf(y))
		default:
			ok = spanOf(y).holds(spanOf(x))
		}
	}
	return ok
}

// holds reports whether all of another interval lies in n.
func (n interval) holds(other interval) bool {
	if n.over && !other.over && other.low == n.low {
		return false
	}
	if n.under && !other.under && other.high == n.high {
		return false
	}
	return n.low <= other.low && other.high <= n.high
}

// Amended returns a report with some of its fields replaced by those of a JSON object, or the zero value if that makes no answer.
// A vague time that holds the report's own replaces nothing: a follow-up that names the month does not withdraw the day.
func (t *Template) Amended(report Answer, partial []byte) Answer {
	var fields, stated map[string]json.RawMessage
	if json.Unmarshal(report.JSON(), &fields) != nil || json.Unmarshal(partial, &stated) != nil {
		return Answer{}
	}
	for i := range t.rules {
		given, isGiven := t.provenOf(i, stated)
		if known, isKnown := t.provenOf(i, fields); isGiven && isKnown && given.isVague() && given.holds(known) {
			delete(stated, t.rules[i].field.name)
		}
	}
	maps.Copy(fields, stated)
	merged, _ := json.Marshal(fields) // They were decoded from JSON.
	amended, _ := t.ParseAnswer(merged)
	return amended
}

// BeginsOutside reports whether an answer is surely about an incident outside the dates of a subject's articles.
func (t *Template) BeginsOutside(a Answer, articles *Articles) bool {
	began := t.Span(a)
	return articles != nil && began != Span{} && !articles.Meets(time.Unix(began.First, 0).UTC(), time.Unix(began.Last, 0).UTC())
}

// MayBeOneIncident reports whether two answers both date their incidents, and a policy may pay those as one.
func (t *Template) MayBeOneIncident(a, b Answer) bool {
	one, other := t.Span(a), t.Span(b)
	within := t.IncidentAt(one.First).Within
	return one != Span{} && t.MayBeOne(Span{First: one.First - within, Last: one.Last + within}, other)
}

// BeginTogether reports whether two answers both date their incidents, and those may be one.
func (t *Template) BeginTogether(a, b Answer) bool { return t.MayBeOne(t.Span(a), t.Span(b)) }

// BeginsWith reports the same of an answer and a span.
func (t *Template) BeginsWith(a Answer, s Span) bool { return t.MayBeOne(t.Span(a), s) }

// MayBeOne reports whether two spans may hold the same beginning, within its tolerance.
func (t *Template) MayBeOne(a, b Span) bool {
	if a == (Span{}) || b == (Span{}) {
		return false
	}
	return float64(max(a.First, b.First)-min(a.Last, b.Last)) <= t.rules[t.began].absolute
}
