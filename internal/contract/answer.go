package contract

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"cel.dev/cel-go/common/types/ref"
)

// maxReply bounds what ParseAnswer reads, which may include fields that it drops.
const maxReply = 16 << 10

// inconclusive is the key of the answers that every template allows.
const inconclusive = "inconclusive"

// IsInconclusive reports whether an answer, as canonical JSON, says that it is too early or that the sources conflict.
func IsInconclusive(answer []byte) bool {
	return bytes.HasPrefix(answer, []byte(`{"`+inconclusive+`"`))
}

// An Answer has been checked against a template. It is immutable and cheap to
// copy. The zero value is no answer.
type Answer struct{ body *answerBody }

// An answerBody begins with all that a comparison reads, so that one waits for memory only once.
type answerBody struct {
	template     *Template
	inconclusive string
	shortClass   [8]byte     // the length of its class, and then its start
	figures      []plainSpan // one for each of the template's ranked fields
	fewFigures   [2]plainSpan

	began        Span
	dated        bool       // it has a beginning
	bounded      fieldSet   // the fields that are an [interval]
	shortWeighed uint64     // see [shortKey]
	checked      object     // as rules and expressions see it: see rule.view
	room         [8]ref.Val // for the values of both objects, if they fit
	worded       object     // as the model put it

	json     string                 // or "" in a short statement, since few of those are ever shown:
	lateJSON atomic.Pointer[string] // it has this once it has been
	packed   string                 // see [Template.Pack]
	class    string                 // equal in answers that may be alike
	weighed  string                 // the packed fields that the award reads
	stated   string                 // the packed fields that a vote holds: all but free text
	facts    string                 // those of them that are compared exactly, and have no order
}

// A plainSpan is the bounds of a number, a time or a duration, as [spanOf] has them.
type plainSpan struct{ low, high float64 }

func (f plainSpan) interval() interval { return interval{low: f.low, high: f.high} }

// place is [asFloat].
func (f plainSpan) place() float64 {
	if math.IsInf(f.low, 0) {
		return f.high
	}
	return f.low
}

func (b *answerBody) setClass(class string) {
	b.class, b.shortClass[0] = class, byte(min(len(class), len(b.shortClass)))
	copy(b.shortClass[1:], class)
}

func (b *answerBody) hasClassOf(other *answerBody) bool {
	if b.shortClass != other.shortClass {
		return false
	}
	return int(b.shortClass[0]) < len(b.shortClass) || b.class == other.class
}

// Validators can agree on these as on any other answer. They are awarded nothing.
var (
	TooEarly        = inconclusiveAnswer("too_early")
	SourcesConflict = inconclusiveAnswer("sources_conflict")
	NothingReported = inconclusiveAnswer("nothing_reported") // the sites were read, and are silent
)

func inconclusiveAnswer(why string) Answer {
	body := &answerBody{json: `{"` + inconclusive + `":"` + why + `"}`, inconclusive: why}
	body.setClass(why)
	return Answer{body}
}

// IsZero reports whether a is no answer at all.
func (a Answer) IsZero() bool { return a.body == nil }

// JSON returns the answer in canonical form, with texts in the model's own words.
func (a Answer) JSON() []byte {
	if a.IsZero() {
		return nil
	}
	return []byte(a.String())
}

// String returns JSON as a string, without copying it.
func (a Answer) String() string {
	if a.IsZero() {
		return ""
	}
	if a.body.json != "" {
		return a.body.json
	}
	if a.body.lateJSON.Load() == nil {
		a.body.lateJSON.Store(new(string(appendJSON(make([]byte, 0, 128), &a.body.worded))))
	}
	return *a.body.lateJSON.Load()
}

func (a Answer) isSame(other Answer) bool {
	if a == other {
		return true
	}
	return a.body.packed == other.body.packed && a.String() == other.String()
}

// Inconclusive returns "too_early", "sources_conflict" or "nothing_reported", or "" for any other answer.
func (a Answer) Inconclusive() string {
	if a.IsZero() {
		return ""
	}
	return a.body.inconclusive
}

// ParseAnswer checks a JSON object against the template's answer. It forgives
// matters of style ("53 hours", "yes", an extra field), but never guesses.
func (t *Template) ParseAnswer(given []byte) (Answer, error) {
	doc, err := checkSyntax("answer", given, maxReply)
	if err != nil {
		return Answer{}, err
	}
	if a, err := parseInconclusive(doc); err != nil || !a.IsZero() {
		return a, err
	}
	worded, bad := forgiving.object(t.answer, doc)
	if bad != nil {
		bad.Field = "answer" + bad.Field
		return Answer{}, bad
	}
	if !bytes.ContainsRune(given, '{') || t.answer.missedBy(doc) {
		return Answer{}, &Error{Field: "answer", Problem: "has none of its fields", Fix: "give an object with " + strings.Join(t.answer.fieldNames(), ", ")}
	}
	return t.checkReply(worded)
}

// checkReply is check for what one validator wrote, which must fit in a record as JSON.
func (t *Template) checkReply(worded *object) (Answer, error) {
	a, err := t.check(worded)
	if len(a.String()) > MaxAnswer {
		return Answer{}, tooLarge("answer", MaxAnswer)
	}
	return a, err
}

// missedBy reports whether doc is about something else, such as a model's error.
// Where every field has a default, that would otherwise pass for an answer.
func (s *shape) missedBy(doc []byte) (missed bool) {
	for key := range members(doc) {
		if s.index(strings.ToLower(unquote(key))) >= 0 {
			return false
		}
		missed = true
	}
	return missed
}

// LacksOnlyConditional reports whether an answer has every field that is always needed, but not one that its only_if calls for.
func (t *Template) LacksOnlyConditional(doc []byte) bool {
	_, err := t.ParseAnswer(doc)
	bad, _ := errors.AsType[*Error](err)
	return bad != nil && bad.Problem == isMissing && slices.ContainsFunc(t.rules, func(r rule) bool {
		return r.onlyIf >= 0 && bad.Field == "answer."+r.field.name
	})
}

const isMissing = "is missing"

// check makes an answer of values that fit their fields.
func (t *Template) check(given *object) (Answer, error) { return t.checkWith(given, true) }

func (t *Template) checkWith(given *object, withJSON bool) (_ Answer, err error) {
	body, fields := &answerBody{template: t}, len(t.rules)
	values := slices.Grow(body.room[:0], 2*fields)[:2*fields]
	body.checked, body.worded = object{t.answer, values[:fields]}, object{t.answer, values[fields:]}
	copy(body.worded.values, given.values)
	checked, worded := &body.checked, &body.worded
	for i := range t.rules {
		r, v := &t.rules[i], worded.get(i)
		switch applies := r.applies(checked); {
		case !applies:
			worded.values[i], checked.values[i] = nil, r.field.blank()
			continue
		case v == nil && r.kind != uncheckedRule && !r.judged():
			return Answer{}, &Error{Field: "answer." + r.field.name, Problem: isMissing, Fix: "give a value of type " + string(r.field.kind) + samples[r.field.kind]}
		}
		if checked.values[i], err = r.view(v); err != nil {
			return Answer{}, err
		}
		if isInterval(checked.values[i]) {
			body.bounded |= 1 << i
		}
	}
	body.encode(withJSON)
	if len(body.packed) > MaxAnswer || len(body.json) > maxReply {
		return Answer{}, tooLarge("answer", MaxAnswer)
	}
	return Answer{body}, nil
}

// parseInconclusive returns the zero Answer if doc does not claim to be inconclusive.
func parseInconclusive(doc []byte) (Answer, error) {
	for key, value := range members(doc) {
		if string(key) != `"`+inconclusive+`"` {
			continue
		}
		switch normalise(string(value)) {
		case "too early":
			return TooEarly, nil
		case "sources conflict":
			return SourcesConflict, nil
		case "nothing reported":
			return NothingReported, nil
		case "", "null", "false", "no":
		default:
			return Answer{}, &Error{Field: "answer." + inconclusive, Problem: "cannot be " + quote(string(value)), Fix: "use too_early or sources_conflict, or leave it out"}
		}
	}
	return Answer{}, nil
}

// adopt makes sure that a was checked against this very template.
func (t *Template) adopt(a Answer) (Answer, error) {
	switch {
	case a.IsZero():
		return a, &Error{Field: "answer", Problem: "is missing"}
	case a.body.template == t || a.body.inconclusive != "":
		return a, nil
	}
	return t.ParseResult(a.JSON())
}
