package contract

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// A kind is a type as authors write it.
type kind string

const (
	boolKind     kind = "bool"
	intKind      kind = "int"
	numberKind   kind = "number"
	textKind     kind = "text"
	slugKind     kind = "slug"
	urlKind      kind = "url"
	timeKind     kind = "time"
	dateKind     kind = "date"
	durationKind kind = "duration"
	zoneKind     kind = "zone"
	choiceKind   kind = "choice"
	listKind     kind = "list"
	objectKind   kind = "object"
)

// maxMagnitude keeps every whole number exact in any JSON reader.
const maxMagnitude = 1e15

// A shape is the declared type of a value. Every shape is bounded, which is
// what lets the cost of an expression be known before it runs.
type shape struct {
	name        string // of the field that has this shape
	kind        kind
	celType     *types.Type
	about       string
	min, max    float64 // a number's value, a text's characters or a list's items
	unit        string
	fallback    ref.Val // stands in for a missing value; nil if one is required
	optional    bool    // may be missing even so
	takesBounds bool    // a number, a time or a date of the answer, which may be an [interval]

	choices []string // of a choice
	item    *shape   // of a list
	fields  []*shape // of an object, as declared
	sorted  []int    // indexes of fields, by name

	memory *Memory // its template's, if it is declared there
}

func (s *shape) numeric() bool { return s.kind == intKind || s.kind == numberKind }

func (s *shape) temporal() bool {
	return s.kind == timeKind || s.kind == dateKind || s.kind == durationKind
}

// blank returns what expressions see of a field that does not apply.
func (s *shape) blank() ref.Val {
	switch {
	case s.fallback != nil:
		return s.fallback
	case s.kind == boolKind:
		return types.False
	case s.numeric():
		return s.number(0)
	case s.kind == timeKind:
		return timestamp(time.Time{})
	case s.kind == durationKind:
		return types.Duration{}
	}
	return types.String("")
}

// index returns the position of the named field, or -1.
func (s *shape) index(name string) int {
	return slices.IndexFunc(s.fields, func(f *shape) bool { return f.name == name })
}

func (s *shape) fieldNames() []string {
	names := make([]string, len(s.fields))
	for i, f := range s.fields {
		names[i] = f.name
	}
	return names
}

// admit checks a value of the right CEL type against the shape's bounds.
func (s *shape) admit(v ref.Val) *Error {
	switch v := v.(type) {
	case types.Int:
		return s.within(float64(v), "")
	case types.Double:
		return s.within(float64(v), "")
	case types.Duration:
		if v.Duration < 0 || v.Duration > maxDuration {
			return &Error{Problem: "is out of range", Fix: "keep it from 0s to 200 years"}
		}
	case types.Timestamp:
		if !inCalendar(v.Time) {
			return &Error{Problem: "is out of range", Fix: "keep it within the years 1 to 9999"}
		}
	case types.String:
		return s.admitText(string(v))
	case traits.Lister:
		if bad := s.within(float64(length(v)), " items"); bad != nil {
			return bad
		}
		for _, item := range items(v) {
			if bad := s.item.admit(item); bad != nil {
				return bad
			}
		}
	}
	return nil
}

func (s *shape) admitText(text string) *Error {
	switch s.kind {
	case choiceKind:
		if !slices.Contains(s.choices, text) {
			return notOneOf(text, s.choices)
		}
		return nil
	case slugKind:
		if !isSlug(text) {
			return &Error{Problem: quote(text) + " is not a slug", Fix: "use only letters, digits, - and _"}
		}
	case urlKind:
		if _, ok := s.memory.siteOf(text); !ok {
			return notAnAddress(text)
		}
		return s.within(float64(len(text)), " bytes")
	case dateKind:
		if !isDate(text) {
			return &Error{Problem: quote(text) + " is not a date", Fix: "write it as 2027-01-31"}
		}
	case zoneKind:
		if findZone(text) == nil {
			return &Error{Problem: quote(text) + " is not a time zone", Fix: "use a name such as America/New_York or UTC"}
		}
	}
	return s.within(float64(utf8.RuneCountInString(text)), " characters")
}

func (s *shape) within(n float64, of string) *Error {
	if n >= s.min && n <= s.max { // Written so that NaN fails.
		return nil
	}
	return &Error{
		Problem: fmt.Sprintf("is out of range at %s%s", appendNumber(nil, n), of),
		Fix:     fmt.Sprintf("keep it from %s to %s", appendNumber(nil, s.min), appendNumber(nil, s.max)),
	}
}

func notOneOf(text string, choices []string) *Error {
	return &Error{Problem: quote(text) + " is not a choice", Fix: "use one of " + strings.Join(choices, ", ")}
}

func notAnAddress(text string) *Error {
	return &Error{Problem: quote(text) + " is not a web address", Fix: "use an http or https URL"}
}

// isSlug reports whether text is safe as one segment of a URL's path.
func isSlug(text string) bool {
	for _, c := range []byte(text) {
		if !isLetter(c) && !isDigit(c) && c != '-' && c != '_' {
			return false
		}
	}
	return text != ""
}

func isLetter(c byte) bool { return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' }
func isDigit(c byte) bool  { return '0' <= c && c <= '9' }

func isWhole(f float64) bool { return f == math.Trunc(f) }

func length(list traits.Lister) int { return int(list.Size().(types.Int)) }

func items(list traits.Lister) []ref.Val {
	if values, ok := list.Value().([]ref.Val); ok {
		return values
	}
	values := make([]ref.Val, length(list))
	for i := range values {
		values[i] = list.Get(types.Int(i))
	}
	return values
}

func newList(values []ref.Val) ref.Val { return types.NewRefValList(types.DefaultTypeAdapter, values) }

// An object is a CEL value whose fields lie in a slice. Unlike a map, it is
// small, is read without hashing, and has no iteration order to leak.
type object struct {
	shape  *shape
	values []ref.Val // nil where a field was left out
}

// newObject makes a small one in one piece of memory.
func newObject(s *shape) *object {
	const few = 4
	if len(s.fields) > few {
		return &object{s, make([]ref.Val, len(s.fields))}
	}
	o := new(struct {
		object
		room [few]ref.Val
	})
	o.object = object{s, o.room[:len(s.fields):len(s.fields)]}
	return &o.object
}

func (o *object) get(i int) ref.Val {
	if v := o.values[i]; v != nil {
		return v
	}
	return o.shape.fields[i].fallback
}

// has is CEL's has(). A field that spells out its default counts as left out,
// or has() could tell apart two values that an exact rule calls equal.
func (o *object) has(i int) bool {
	fallback := o.shape.fields[i].fallback
	return fallback == nil || o.values[i] != nil && o.values[i].Equal(fallback) != types.True
}

var errOpaque = errors.New("an object cannot be converted")

func (o *object) Type() ref.Type                            { return o.shape.celType }
func (o *object) Value() any                                { return o }
func (o *object) ConvertToType(ref.Type) ref.Val            { return types.WrapErr(errOpaque) }
func (o *object) ConvertToNative(reflect.Type) (any, error) { return nil, errOpaque }

func (o *object) Equal(other ref.Val) ref.Val {
	p, ok := other.(*object)
	if !ok || p.shape != o.shape {
		return types.False
	}
	for i := range o.values {
		given := o.values[i] != nil || p.values[i] != nil
		if given && o.get(i).Equal(p.get(i)) != types.True {
			return types.False
		}
	}
	return types.True
}
