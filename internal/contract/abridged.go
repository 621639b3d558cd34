package contract

import (
	"encoding/json"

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
