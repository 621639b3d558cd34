// Package selector picks values out of JSON, CSV and XML, with no model.
//
// An error message and a renamed column match nothing, just as a dry month does, and "no rows"
// may be an answer that pays. So a selector has only the steps that can be checked as they are
// taken: all that it names must be there, and all that it compares must be of the constant's type.
//
// A template's author writes the selector and a site writes the data, and either
// may be hostile. So the work is metered in steps, and not by a clock: the same
// selector on the same bytes gives the same values in the same order, or the same
// error, on every validator.
package selector

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// A Format is a kind of data.
type Format string

const (
	JSON Format = "json" // under a part of JSONPath, RFC 9535
	CSV  Format = "csv"  // under that too, as an array with an object for each row
	XML  Format = "xml"  // under a part of XPath 1.0
)

// A Spec is a selector, and what a template declares of its data. All but the first two fields may be zero.
type Spec struct {
	Format Format
	Path   string

	Columns   string // of CSV that the template reads beyond those in the path, a line for each
	Optional  Optional
	Whole     Whole
	Decimal   notation.Decimal
	Dates     notation.Order
	Skip      int  // lines above the header of CSV
	Separator byte // of its cells

	Memo *Memo // no template sets it

	wanted uint8  // a bit for each [Cause] whose rows are asked for too: see [Spec.Again]
	causes uint32 // of each comparison
}

// MaxPath is the length of the longest selector, in bytes.
const MaxPath = 1024

var (
	// ErrTooCostly means that a selector ran out of steps on some data.
	ErrTooCostly = errors.New("the selector takes too many steps on this data")
	// ErrOtherForm means that a document is sound, but is not what a selector was written for.
	ErrOtherForm = errors.New("the data is not as the template declares")
)

// A formError is [ErrOtherForm], and says only how.
type formError string

func (e formError) Error() string        { return string(e) }
func (e formError) Is(target error) bool { return target == ErrOtherForm }

func otherForm(format string, args ...any) error { return formError(fmt.Sprintf(format, args...)) }

// A Selector is safe for concurrent use.
type Selector struct {
	spec              Spec
	path, total, next []step
}

// Compile checks a selector. The error of one that is refused is a [*PathError].
func Compile(spec Spec) (_ *Selector, err error) {
	if spec.Format != JSON && spec.Format != CSV && spec.Format != XML {
		return nil, fmt.Errorf("%q is not a format; use json, csv or xml", spec.Format)
	}
	s := &Selector{spec: spec}
	if s.path, err = parsePath(spec.Format, spec.Path); err != nil {
		return nil, err
	}
	if s.total, err = parsePlace(spec.Format, spec.Whole.Total); err != nil {
		return nil, err
	}
	if s.next, err = parsePlace(spec.Format, spec.Whole.Next); err != nil {
		return nil, err
	}
	return s, nil
}

// Select returns all that matches in a UTF-8 document, as it is written there. Values are of the types that
// encoding/json uses, with a [json.Number] for a number. Arrays, rows and elements keep their order, and an
// object's members come in the order of their names. A document that stops short is an error.
// What it leaves out is nil, unless the spec asks for that.
func (s *Selector) Select(body []byte) ([]any, *LeftOut, error) {
	root, err := s.spec.Memo.decode(s, body)
	if err != nil {
		return nil, nil, err
	}
	values, err := s.matches(root)
	if err != nil {
		return nil, nil, err
	}
	return values, s.leftOut(root), nil
}

func (s *Selector) matches(root node) ([]any, error) {
	w := &walk{Selector: s, left: maxSteps}
	found, err := w.follow(s.path, root)
	if err != nil {
		return nil, err
	}
	values := make([]any, len(found))
	for i, n := range found {
		values[i] = n.value(w)
		if w.left < 0 {
			return nil, ErrTooCostly
		}
	}
	if err := w.checkWhole(root, values); err != nil {
		return nil, err
	}
	return values, nil
}

func (s *Selector) decode(body []byte) (node, error) {
	switch s.spec.Format {
	case XML:
		return decodeXML(body)
	case CSV:
		return s.decodeCSV(body)
	}
	return decodeJSON(body)
}

// Quote returns a string literal, so that an argument cannot change a selector's shape.
func Quote(format Format, text string) (string, error) {
	switch {
	case format != XML:
		literal, err := json.Marshal(text)
		return string(literal), err
	case !strings.Contains(text, `'`):
		return `'` + text + `'`, nil
	case !strings.Contains(text, `"`):
		return `"` + text + `"`, nil
	}
	return "", errors.New("XPath cannot quote a text that has both kinds of quotation mark")
}

// Plain returns a selected value as a model or a person is shown it: with the numbers
// and dates whose notation is declared in JSON's and ISO's, and with no prefixes on the names of XML.
func (s Spec) Plain(value any) any {
	switch value := value.(type) {
	case string:
		return s.plainText(value)
	case []any:
		items := make([]any, len(value))
		for i, item := range value {
			items[i] = s.Plain(item)
		}
		return items
	case map[string]any:
		namesakes := map[string]int{}
		for name := range value {
			namesakes[localName(name)]++
		}
		members := make(map[string]any, len(value))
		for name, member := range value {
			if s.Format == XML && namesakes[localName(name)] == 1 {
				name = localName(name)
			}
			members[name] = s.Plain(member)
		}
		return members
	}
	return value
}

// Doubt returns an error if a model could misread a selected value, since a number in it has two readings.
func (s Spec) Doubt(value any) error {
	inner, _ := value.([]any)
	switch value := value.(type) {
	case string:
		if _, err := s.Decimal.Number(value); errors.Is(err, notation.ErrTwoReadings) {
			return otherForm("%s %v", Sketch(value), err)
		}
	case map[string]any:
		inner = membersOf(value)
	}
	for _, part := range inner {
		if err := s.Doubt(part); err != nil {
			return err
		}
	}
	return nil
}

func (s Spec) plainText(text string) any {
	if s.Decimal != "" && strings.ContainsAny(text, ".,") {
		if number, err := s.Decimal.Number(text); err == nil {
			return number
		}
	}
	if date, err := s.Dates.YearFirst(text); err == nil {
		return date
	}
	return text
}

// A name is looked at again for every row or node, and no step is charged for that.
const maxName = 256

var errLongName = fmt.Errorf("%w: it has a name of over %d bytes", bound.ErrTooLarge, maxName)

func isLong(name string) bool { return len(name) > maxName }
