package contract

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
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
	if bad := m.checkNamed(values); bad != nil {
		return nil, bad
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

// checkNamed lets a default stand in only for a member that the data is seen to have,
// if only as null. One that was renamed would otherwise be its default in every row.
func (m *mapping) checkNamed(values []any) *Error {
	for i, f := range m.row.fields {
		isNamed := func(value any) bool { _, named := descend(value, m.paths[i]); return named }
		if f.fallback != nil && len(values) > 0 && !slices.ContainsFunc(values, isNamed) {
			return &Error{Field: "rows." + f.name, Problem: "is missing from every row", Fix: "select only the values that have it"}
		}
	}
	return nil
}

func evalOr(p *program, fallback ref.Val, s *scope) (ref.Val, error) {
	if p == nil {
		return fallback, nil
	}
	return p.eval(s)
}

// doubtfulComma finds a number such as 12,500. A model is asked in English, but a file may be from anywhere.
var doubtfulComma = regexp.MustCompile(`[^\d,.]\d{1,3},\d{3}[^\d,.]`)

// read takes one row's fields from a selected value.
func (m *mapping) read(value any, budget *meter) (*object, *Error) {
	const fieldSteps = 8
	row := newObject(m.row)
	for i, f := range m.row.fields {
		leaf, _ := descend(value, m.paths[i])
		if number, ok := leaf.(float64); ok && f.kind == textKind { // A CSV file cannot say that 404 is a name.
			leaf = string(appendNumber(nil, number))
		}
		raw, err := json.Marshal(leaf)
		budget.left -= fieldSteps + len(raw)/scannedPerStep
		var bad *Error
		switch blank := leaf == nil || leaf == "" && f.kind != textKind || err != nil; {
		case budget.left < 0:
			bad = &Error{Problem: costsTooMuch, Fix: "select fewer values"}
		case !blank && (f.kind == numberKind || f.kind == intKind) && raw[0] == '"' && doubtfulComma.Match(raw):
			bad = &Error{Problem: "has a comma that may mark thousands or decimals", Fix: "choose data that has no commas in its numbers"}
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

// descend follows keys and indexes into decoded JSON. It returns nil where there is nothing,
// and then named tells a null from a member that is not there.
func descend(value any, path []string) (_ any, named bool) {
	for _, step := range path {
		switch inside := value.(type) {
		case map[string]any:
			if value, named = inside[step]; !named {
				return nil, false
			}
		case []any:
			i, err := strconv.Atoi(step)
			if err != nil || i < 0 || i >= len(inside) {
				return nil, false
			}
			value = inside[i]
		default:
			return nil, value == nil
		}
	}
	return value, true
}

// splitPath reads a path such as geometry.coordinates.1. A lone dot is the value itself.
func splitPath(path string) []string {
	if path == "." {
		return nil
	}
	return strings.Split(path, ".")
}
