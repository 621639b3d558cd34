package contract

import (
	"encoding/json"
	"slices"

	"cel.dev/cel-go/common/types/ref"
)

// Abridge shortens a canonical answer for the log, where every reader has the
// template: it is a JSON array of the values, in the order that the template
// declares them, with null for one that is left out. An answer stays as it is
// if it is inconclusive, or would be no shorter.
func (t *Template) Abridge(canonical []byte) []byte {
	if len(canonical) == 0 {
		return nil
	}
	values := make([][]byte, len(t.answer.fields))
	for key, value := range members(canonical) {
		i := t.answer.index(unquote(key))
		if i < 0 {
			return canonical
		}
		values[i] = value
	}
	abridged := append(make([]byte, 0, len(canonical)), '[')
	for _, value := range values {
		if value == nil {
			value = []byte("null")
		}
		abridged = append(comma(abridged), value...)
	}
	if abridged = append(abridged, ']'); len(abridged) >= len(canonical) {
		return canonical
	}
	return abridged
}

// ParseAbridged is [Template.ParseAnswer] for the log, where an answer may be abridged.
func (t *Template) ParseAbridged(doc []byte) (Answer, error) {
	return wordings.recallSmall(t, doc, func() (Answer, error) { return t.parseAbridged(doc) })
}

func (t *Template) parseAbridged(doc []byte) (Answer, error) {
	if len(doc) == 0 || doc[0] != '[' || len(doc) > maxReply || !json.Valid(doc) {
		return t.ParseAnswer(doc)
	}
	worded := t.blankResult(new([smallFields]ref.Val))
	value, rest := nextValue(doc[1:])
	for i, f := range t.answer.fields {
		if value == nil {
			return Answer{}, &Error{Field: "answer." + f.name, Problem: "is missing"}
		}
		var bad *Error
		if string(value) != "null" {
			worded.values[i], bad = forgiving.value(f, value)
		} else if f.fallback == nil && !t.result.fields[i].optional {
			bad = &Error{Problem: "is missing"}
		}
		if bad != nil {
			bad.Field = "answer." + f.name + bad.Field
			return Answer{}, bad
		}
		value, rest = nextValue(rest)
	}
	if value != nil {
		return Answer{}, &Error{Field: "answer", Problem: "has more values than fields"}
	}
	return t.checkReply(worded)
}

// TextAlone abridges an answer with a constant in place of each value that a vote holds, so that it shows only the texts
// that a model compares. It returns nil if there are none, or if some field has no such constant.
func (t *Template) TextAlone(a Answer) []byte {
	a, _ = t.adopt(a) // One that fails has no text.
	if !t.HasText(a) {
		return nil
	}
	doc := []byte{'['}
	for i := range t.rules {
		value, _ := json.Marshal(t.rules[i].shown(a.body.worded.values[i])) // It is a plain value.
		doc = append(comma(doc), value...)
	}
	doc = append(doc, ']')
	_, err := t.ParseAbridged(doc)
	if err != nil || t.hasUnchecked() { // A result takes those fields from the same wording.
		return nil
	}
	return doc
}

// shown returns a text that a model compares, and for any other value one that is the same in every answer.
func (r *rule) shown(v ref.Val) any {
	switch f := r.field; {
	case r.judged() && v == nil:
		return nil
	case r.judged():
		return v.Value()
	case r.kind == synonymsRule:
		return r.names[0]
	case f.kind == choiceKind:
		return f.choices[0]
	case f.numeric():
		return min(max(0, f.min), f.max)
	}
	return constants[r.field.kind]
}

var constants = map[kind]any{boolKind: true, timeKind: "2000-01-01T00:00:00Z", dateKind: "2000-01-01", durationKind: "1h"}

func (t *Template) hasUnchecked() bool {
	return slices.ContainsFunc(t.rules, func(r rule) bool { return r.kind == uncheckedRule })
}
