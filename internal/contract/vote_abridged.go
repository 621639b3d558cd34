package contract

import (
	"bytes"
	"cmp"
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

// ParseAbridged is [Template.ParseAnswer] for the log, where an answer may be abridged, or be only its [Template.Words].
func (t *Template) ParseAbridged(doc []byte) (Answer, error) {
	return t.memory.wordings.recallSmall(t, doc, func() (Answer, error) { return t.parseAbridged(doc) })
}

func (t *Template) parseAbridged(doc []byte) (Answer, error) {
	onlyWords := areWords(doc)
	if onlyWords {
		doc = slices.Concat([]byte("["), doc, []byte("]"))
	}
	if len(doc) == 0 || doc[0] != '[' || len(doc) > maxReply || !json.Valid(doc) {
		return t.ParseAnswer(doc)
	}
	worded := t.blankResult(new([smallFields]ref.Val))
	rest := doc[1:]
	for i, f := range t.answer.fields {
		var value []byte
		if r := &t.rules[i]; onlyWords && !r.isFree() {
			value = r.constant()
		} else {
			value, rest = nextValue(rest)
		}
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
	}
	if more, _ := nextValue(rest); more != nil {
		return Answer{}, &Error{Field: "answer", Problem: "has more values than fields"}
	}
	return t.checkReply(worded)
}

// Words returns as much of a canonical answer as its vote lacks: the values that no rule checks, or only a model, joined by commas.
// They are read back with a constant in every other field. If some field has none, it abridges the whole answer instead.
func (t *Template) Words(canonical []byte) []byte {
	if words, suffice := t.words(canonical); suffice {
		return words
	}
	return t.Abridge(canonical)
}

func (t *Template) words(canonical []byte) (words []byte, suffice bool) {
	if len(canonical) == 0 {
		return nil, true
	}
	var values [][]byte
	hasAny := false
	for i := range t.rules {
		if !t.rules[i].isFree() {
			continue
		}
		values = append(values, []byte("null"))
		for key, value := range members(canonical) {
			if unquote(key) == t.rules[i].field.name {
				values[len(values)-1], hasAny = value, true
			}
		}
	}
	if !hasAny {
		return nil, true
	}
	words = bytes.Join(values, []byte(","))
	_, err := t.ParseAbridged(words)
	return words, err == nil && areWords(words)
}

func areWords(doc []byte) bool {
	return bytes.HasPrefix(doc, []byte(`"`)) || bytes.HasPrefix(doc, []byte("null,"))
}

// TextAlone returns an answer's [Template.Words], if those show only texts that a model compares, and otherwise nil.
func (t *Template) TextAlone(a Answer) []byte {
	if !t.HasText(a) || t.hasUnchecked() { // A result takes those fields from the same wording.
		return nil
	}
	if words, suffice := t.words(a.JSON()); suffice {
		return words
	}
	return nil
}

// isFree reports whether a vote leaves the field out.
func (r *rule) isFree() bool { return r.judged() || r.kind == uncheckedRule }

// constant returns, as JSON, a value of the field that is the same in every answer.
func (r *rule) constant() []byte {
	switch f := r.field; {
	case r.kind == synonymsRule:
		return appendText(nil, r.names[0])
	case f.kind == choiceKind:
		return appendText(nil, f.choices[0])
	case f.numeric():
		return appendNumber(nil, min(max(0, f.min), f.max))
	}
	return []byte(cmp.Or(constants[r.field.kind], "null"))
}

var constants = map[kind]string{boolKind: "true", timeKind: `"2000-01-01T00:00:00Z"`, dateKind: `"2000-01-01"`, durationKind: `"1h"`}

func (t *Template) hasUnchecked() bool {
	return slices.ContainsFunc(t.rules, func(r rule) bool { return r.kind == uncheckedRule })
}
