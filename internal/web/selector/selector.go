// Package selector picks values out of JSON, CSV and XML, with no model.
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
)

// A Format is a kind of data.
type Format string

const (
	JSON Format = "json" // under JSONPath, RFC 9535
	CSV  Format = "csv"  // under JSONPath too, as an array with an object for each row
	XML  Format = "xml"  // under XPath 1.0
)

// A Spec is a selector as a template states it.
type Spec struct {
	Format Format
	Path   string
}

// MaxPath is the length of the longest selector, in bytes.
const MaxPath = 1024

// ErrTooCostly means that a selector ran out of steps on some data.
var ErrTooCostly = errors.New("the selector takes too many steps on this data")

// A Selector is safe for concurrent use.
type Selector struct{ spec Spec }

// Compile checks a selector.
func Compile(spec Spec) (*Selector, error) {
	if len(spec.Path) > MaxPath {
		return nil, fmt.Errorf("a selector may be at most %d bytes long", MaxPath)
	}
	// Running it finds what the libraries' parsers let through, such as sum('a').
	samples := map[Format]string{JSON: "{}", CSV: "a\n", XML: "<a/>"}
	sample, known := samples[spec.Format]
	if !known {
		return nil, fmt.Errorf("%q is not a format; use json, csv or xml", spec.Format)
	}
	s := &Selector{spec}
	if _, err := s.selectWithin(sampleSteps, []byte(sample)); err != nil && !errors.Is(err, ErrOtherForm) {
		return nil, err
	}
	return s, nil
}

// Select returns all that matches in a UTF-8 document, as values of the types that
// encoding/json uses. Arrays, rows and elements keep their order, and an object's
// members come in the order of their names. A document that stops short is an error,
// and so is one of another form.
func (s *Selector) Select(body []byte) ([]any, error) { return s.selectWithin(maxSteps, body) }

func (s *Selector) selectWithin(steps int, body []byte) (values []any, err error) {
	// A panic is the only way out of the libraries' loops, and XPath's way to report a wrong type.
	defer func() {
		switch problem := recover().(type) {
		case nil:
		case error:
			values, err = nil, fmt.Errorf("select: %w", problem)
		default:
			values, err = nil, fmt.Errorf("select: %v", problem)
		}
	}()
	m := &meter{left: steps}
	switch s.spec.Format {
	case XML:
		return selectXML(s.spec.Path, body, m)
	case CSV:
		return selectJSON(s.spec.Path, body, decodeCSV, m)
	}
	return selectJSON(s.spec.Path, body, decodeJSON, m)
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

// A step is about the work of looking at one byte.
const (
	maxSteps      = 64_000_000
	sampleSteps   = 20_000 // on an empty document. Every node runs that one, when a template is published
	stepsPerVisit = 16     // of a value or a node
)

// A name is looked at again for every row or node, and no step is charged for that.
const maxName = 256

var errLongName = fmt.Errorf("%w: it has a name of over %d bytes", bound.ErrTooLarge, maxName)

func isLong(name string) bool { return len(name) > maxName }

type meter struct{ left int }

func (m *meter) spend(steps int) {
	m.left -= steps
	if m.left < 0 {
		panic(ErrTooCostly)
	}
}

// withoutLiterals empties a selector's quoted strings, leaving only its structure.
func withoutLiterals(path string, escapes bool) string {
	var bare strings.Builder
	var quote byte
	for i := 0; i < len(path); i++ {
		switch c := path[i]; {
		case quote == 0 && (c == '"' || c == '\''):
			quote = c
		case quote == 0:
			bare.WriteByte(c)
		case c == quote:
			quote = 0
		case c == '\\' && escapes:
			i++
		}
	}
	return bare.String()
}
