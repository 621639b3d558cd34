package contract

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// A manner says how closely a document must keep to its shape.
type manner bool

const (
	strict    manner = false // for programs: a slip is probably a bug
	forgiving manner = true  // for models: a slip is probably a matter of style
)

// decode reads a JSON object strictly to the given shape. An empty document is {}.
func decode(s *shape, doc []byte, limit int) (*object, error) {
	doc, err := checkSyntax(s.name, doc, limit)
	if err != nil {
		return nil, err
	}
	o, bad := strict.object(s, doc)
	if bad != nil {
		bad.Field = s.name + bad.Field
		return nil, bad
	}
	return o, nil
}

// checkSyntax lets the standard library judge a document, so that the code
// below only has to find its way through JSON that is known to be valid.
func checkSyntax(name string, doc []byte, limit int) ([]byte, error) {
	if len(doc) > limit {
		return nil, tooLarge(name, limit)
	}
	doc = bytes.Trim(doc, " \t\r\n")
	if len(doc) == 0 || string(doc) == "null" {
		return []byte("{}"), nil
	}
	if doc[0] != '{' || !json.Valid(doc) {
		return nil, &Error{Field: name, Problem: "is not a JSON object", Fix: `send one, such as {"name": "value"}`}
	}
	return doc, nil
}

func (m manner) object(s *shape, raw []byte) (*object, *Error) {
	o := newObject(s)
	for key, value := range members(raw) {
		name := m.fieldName(s, key)
		i := s.index(name)
		switch {
		case i < 0 && m == strict:
			return nil, &Error{Problem: "has no field " + quote(name), Fix: "its fields are [" + strings.Join(s.fieldNames(), ", ") + "]"}
		case i < 0 || string(value) == "null":
			continue
		case o.values[i] != nil:
			return nil, &Error{Field: "." + name, Problem: "is given twice", Fix: "give it once"}
		}
		var bad *Error
		if o.values[i], bad = m.value(s.fields[i], value); bad != nil {
			bad.Field = "." + name + bad.Field
			return nil, bad
		}
	}
	for i, f := range s.fields {
		if o.get(i) == nil && !f.optional {
			return nil, &Error{Field: "." + f.name, Problem: "is missing", Fix: "give a value of type " + string(f.kind)}
		}
	}
	return o, nil
}

func (m manner) fieldName(s *shape, key []byte) string {
	for _, f := range s.fields {
		if f.name == string(key[1:len(key)-1]) {
			return f.name
		}
	}
	name := unquote(key)
	if m == forgiving && s.index(name) < 0 {
		return strings.ToLower(name)
	}
	return name
}

func (m manner) list(s *shape, raw []byte) (ref.Val, *Error) {
	values := make([]ref.Val, 0, 3)
	for item, rest := nextValue(raw[1:]); item != nil; item, rest = nextValue(rest) {
		v, bad := m.value(s.item, item)
		if bad != nil {
			bad.Field = fmt.Sprintf("[%d]%s", len(values), bad.Field)
			return nil, bad
		}
		values = append(values, v)
	}
	return newList(values), s.within(float64(len(values)), " items")
}

var samples = map[kind]string{timeKind: ", such as 2027-01-31T18:00:00+01:00", dateKind: ", such as 2027-01-31", durationKind: ", such as 36h"}

func (m manner) value(s *shape, raw []byte) (ref.Val, *Error) {
	switch {
	case s.kind == objectKind && raw[0] == '{':
		return m.object(s, raw)
	case s.kind == listKind && raw[0] == '[':
		return m.list(s, raw)
	case m == forgiving && string(raw) == "null": // in a list
		return nil, &Error{Problem: isMissing, Fix: "give a value of type " + string(s.kind)}
	}
	v := m.scalar(s, raw)
	if v != nil {
		return v, s.admit(v)
	}
	if f, _ := plainNumber(raw); m == forgiving && isInFull(f, s.unit) {
		return nil, &Error{Problem: "may be a sum in full", Fix: "give it in " + s.unit + `, or with its multiplier, as in "2.72 million"`}
	}
	return nil, &Error{Problem: "cannot be " + quote(string(raw)), Fix: "give a value of type " + string(s.kind) + samples[s.kind]}
}

// scalar returns nil if raw is not of the shape's kind.
func (m manner) scalar(s *shape, raw []byte) ref.Val {
	quoted := raw[0] == '"'
	switch s.kind {
	case boolKind:
		if raw[0] == 't' || raw[0] == 'f' {
			return types.Bool(raw[0] == 't')
		}
		if m == forgiving {
			return looseBool(string(raw))
		}
	case intKind, numberKind:
		if f, ok := plainNumber(raw); ok {
			if m == forgiving && isInFull(f, s.unit) {
				return nil
			}
			return s.number(f)
		}
		if raw[0] == '{' {
			for _, bound := range members(raw) {
				if f, _ := plainNumber(bound); m == forgiving && isInFull(f, s.unit) {
					return nil
				}
			}
			return s.readInterval(raw)
		}
		if quoted && m == forgiving {
			return s.looseQuantity(unquote(raw))
		}
	case timeKind, dateKind, durationKind:
		return m.temporal(s, raw)
	case textKind, slugKind, urlKind, zoneKind, choiceKind:
		if quoted && m == forgiving && s.kind == choiceKind {
			return types.String(looseChoice(unquote(raw), s.choices))
		}
		if quoted {
			return types.String(unquote(raw))
		}
	}
	return nil
}

func plainNumber(raw []byte) (float64, bool) {
	f, err := strconv.ParseFloat(string(raw), 64)
	return f, err == nil
}

// number returns f as the shape's kind of number, or of time in seconds, or nil if it is not one.
func (s *shape) number(f float64) ref.Val {
	switch {
	case s.temporal():
		return s.at(int64(f))
	case s.kind == numberKind && f == 0:
		return types.Double(0) // JSON has a negative zero, and 1/-0 is not 1/0.
	case s.kind == numberKind:
		return types.Double(f)
	case isWhole(f) && math.Abs(f) <= maxMagnitude:
		return types.Int(f)
	}
	return nil
}

// members yields the raw keys and values of a valid JSON object.
func members(raw []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var value []byte
		for key, rest := nextValue(raw[1:]); key != nil; key, rest = nextValue(rest) {
			if value, rest = nextValue(rest); !yield(key, value) {
				return
			}
		}
	}
}

// nextValue cuts the next key or value from the inside of a valid JSON object
// or array. It returns nil at the closing bracket.
func nextValue(b []byte) (value, rest []byte) {
	for isSeparator(b[0]) {
		b = b[1:]
	}
	if b[0] == '}' || b[0] == ']' {
		return nil, nil
	}
	for i, depth := 0, 0; ; i++ {
		switch c := b[i]; {
		case depth == 0 && (isSeparator(c) || c == '}' || c == ']'):
			return b[:i], b[i:]
		case c == '{' || c == '[':
			depth++
		case c == '}' || c == ']':
			depth--
		case c == '"':
			for i++; b[i] != '"'; i++ {
				if b[i] == '\\' {
					i++
				}
			}
		}
	}
}

func isSeparator(c byte) bool { return c <= ' ' || c == ',' || c == ':' }

// unquote returns the text of a valid JSON string, always as valid UTF-8.
func unquote(raw []byte) string {
	if !slices.Contains(raw, '\\') && utf8.Valid(raw) {
		return string(raw[1 : len(raw)-1])
	}
	var text string
	_ = json.Unmarshal(raw, &text) // It is known to be valid.
	return text
}
