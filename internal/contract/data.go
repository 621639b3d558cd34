package contract

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// maxRows bounds the values that one source's selector may match.
const maxRows = 100_000

// A mapping makes an answer of data, with no model.
type mapping struct {
	row    *shape
	paths  [][]string // where each field of a row lies within a selected value
	where  *program   // nil keeps every row
	sort   *program   // nil keeps their order
	silent *program   // nil is silent when no row is kept
	answer []*program // one for each field of the answer; nil leaves it out
}

func (m *mapping) programs() []*program {
	if m == nil {
		return nil
	}
	return append([]*program{m.where, m.sort, m.silent}, m.answer...)
}

// Map makes an answer of the values that the selector of source i matched. It is
// [NothingReported] if the source is silent. Data that is not as the template describes
// it is an error, and never a guess: a feed that has changed its format is unavailable.
func (c *Case) Map(i int, values []any) (Answer, error) {
	s := c.scope()
	b, err := c.template.listSources(s)
	if err != nil {
		return Answer{}, err
	}
	if i < 0 || i >= len(b.Sources) || !b.Mapped(i) {
		return Answer{}, &Error{Field: "sources", Problem: fmt.Sprintf("has no mapping for source %d", i)}
	}
	m := b.readings[i].group.mapping
	s.meter.left = maxDataSteps
	rows, err := m.rows(values, s)
	if err != nil {
		return Answer{}, err
	}
	s.rows = newList(rows)
	silent := ref.Val(types.Bool(len(rows) == 0))
	if m.silent != nil {
		if silent, err = m.silent.eval(s); err != nil {
			return Answer{}, err
		}
	}
	if silent == types.True {
		return NothingReported, nil
	}
	// Through JSON, the answer is held to all that a model's would be.
	answer := newObject(c.template.answer)
	for field, p := range m.answer {
		if p == nil {
			continue
		}
		if answer.values[field], err = p.eval(s); err != nil {
			return Answer{}, err
		}
	}
	return c.template.ParseResult(appendJSON(nil, answer))
}

// rows returns the rows that are kept, in order.
func (m *mapping) rows(values []any, s *scope) ([]ref.Val, error) {
	if len(values) > maxRows {
		return nil, &Error{Field: "sources.select", Problem: fmt.Sprintf("matches %d values", len(values)), Fix: fmt.Sprintf("select at most %d", maxRows)}
	}
	type keyed struct {
		row *object
		key float64
	}
	var kept []keyed
	for n, value := range values {
		var bad *Error
		if s.row, bad = m.read(value, &s.meter); bad != nil {
			bad.Field = fmt.Sprintf("rows[%d]%s", n, bad.Field)
			return nil, bad
		}
		keep, err := evalOr(m.where, types.True, s)
		if err != nil {
			return nil, err
		}
		if keep != types.True {
			continue
		}
		key, err := evalOr(m.sort, types.Int(0), s)
		if err != nil {
			return nil, err
		}
		kept = append(kept, keyed{s.row, asFloat(key)})
	}
	slices.SortStableFunc(kept, func(a, b keyed) int { return cmp.Compare(a.key, b.key) })
	rows := make([]ref.Val, len(kept))
	for i, k := range kept {
		rows[i] = k.row
	}
	return rows, nil
}

func evalOr(p *program, fallback ref.Val, s *scope) (ref.Val, error) {
	if p == nil {
		return fallback, nil
	}
	return p.eval(s)
}

// read takes one row's fields from a selected value.
func (m *mapping) read(value any, budget *meter) (*object, *Error) {
	const fieldSteps = 8
	row := newObject(m.row)
	for i, f := range m.row.fields {
		leaf := descend(value, m.paths[i])
		if number, ok := leaf.(float64); ok && f.kind == textKind { // A CSV file cannot say that 404 is a name.
			leaf = string(appendNumber(nil, number))
		}
		raw, err := json.Marshal(leaf)
		budget.left -= fieldSteps + len(raw)/scannedPerStep
		var bad *Error
		switch blank := leaf == nil || leaf == "" && f.kind != textKind || err != nil; {
		case budget.left < 0:
			bad = &Error{Problem: costsTooMuch, Fix: "select fewer values"}
		case !blank:
			row.values[i], bad = forgiving.value(f, raw)
		case f.fallback == nil:
			bad = &Error{Problem: "is missing", Fix: "give it a default, or select only the values that have it"}
		}
		if bad != nil {
			bad.Field = "." + f.name + bad.Field
			return nil, bad
		}
	}
	return row, nil
}

// descend follows keys and indexes into decoded JSON. It returns nil where there is nothing.
func descend(value any, path []string) any {
	for _, step := range path {
		switch inside := value.(type) {
		case map[string]any:
			value = inside[step]
		case []any:
			i, err := strconv.Atoi(step)
			if err != nil || i < 0 || i >= len(inside) {
				return nil
			}
			value = inside[i]
		default:
			return nil
		}
	}
	return value
}

// splitPath reads a path such as geometry.coordinates.1. A lone dot is the value itself.
func splitPath(path string) []string {
	if path == "." {
		return nil
	}
	return strings.Split(path, ".")
}
