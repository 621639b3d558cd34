package contract

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"github.com/tallyhall/tallyhall/internal/web/selector"
)

// maxRows bounds the values that one source's selector may match.
const maxRows = 100_000

// A mapping makes an answer of data, with no model.
type mapping struct {
	row    *shape
	paths  [][]string // where each field of a row lies within a selected value
	ids    [][]string // and where its ids do: see recheck_beside_ids.go
	where  *program   // nil keeps every row
	naming []*program // see [parser.namingParts]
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
// it is an error, and never a guess: the site of a feed that has changed its form is unclear.
func (c *Case) Map(i int, values []any) (Answer, error) {
	t, d := c.template, c.dating()
	asMoments, err := c.mapDated(i, values, &d)
	if err != nil || !d.inDoubt {
		return asMoments, err
	}
	d.plainDays = true
	asDays, err := c.mapDated(i, values, &d)
	if err != nil {
		return Answer{}, err
	}
	both := t.Span(asMoments).Join(t.Span(asDays))
	answer := t.WithSpan(asMoments, both)
	if answer.String() != t.WithSpan(asDays, both).String() {
		return Answer{}, &Error{
			Field: "sources.row", Problem: "has a midnight that may be a plain day, and the answer turns on that",
			Fix: "read the field as a time, and take its date(…) in the zone that the source means",
		}
	}
	return answer, nil
}

func (c *Case) dating() (d dating) {
	if c.template.Zoned() {
		d.zone = findZone(c.zone())
	}
	return d
}

func (c *Case) mapDated(i int, values []any, d *dating) (Answer, error) {
	s := c.scope()
	var b Brief
	if err := c.template.listSources(&b, s); err != nil {
		return Answer{}, err
	}
	if i < 0 || i >= len(b.Sources) || !b.Mapped(i) {
		return Answer{}, &Error{Field: "sources", Problem: fmt.Sprintf("has no mapping for source %d", i)}
	}
	m := b.readings[i].group.mapping
	s.meter.left = maxDataSteps
	rows, err := m.rows(values, s, newRowReader(m, b.Request(i).Select, values, s, d))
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
	return m.answerOf(c.template, s)
}

// answerOf returns that of a scope's rows. Through JSON, it is held to all that a model's would be.
func (m *mapping) answerOf(t *Template, s *scope) (_ Answer, err error) {
	answer := newObject(t.answer)
	for field, p := range m.answer {
		if p == nil {
			continue
		}
		if answer.values[field], err = p.eval(s); err != nil {
			return Answer{}, err
		}
		answer.values[field] = answer.shape.fields[field].fromRows(answer.values[field])
	}
	return t.ParseResult(appendJSON(nil, answer))
}

// fromRows returns a value as it is, unless it is rows. Of those it keeps the fields that the answer declares.
func (s *shape) fromRows(v ref.Val) ref.Val {
	if s.kind != listKind || s.item.kind != objectKind {
		return v
	}
	var kept []ref.Val
	for _, item := range items(v.(traits.Lister)) {
		row, o := item.(*object), newObject(s.item)
		for i, f := range s.item.fields {
			o.values[i] = row.get(row.shape.index(f.name))
		}
		kept = append(kept, o)
	}
	return newList(kept)
}

// rows returns the rows that are kept, in order. A value that does not fit its field does no harm in a row that is left out without it.
func (m *mapping) rows(values []any, s *scope, reader *rowReader) ([]ref.Val, error) {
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
		if s.row, bad = reader.read(value); s.row == nil {
			return nil, inRow(n, value, bad)
		}
		keep, err := evalOr(m.where, types.True, s)
		switch {
		case keep == types.False:
			continue
		case bad != nil:
			return nil, inRow(n, value, bad)
		case err != nil:
			return nil, err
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

func inRow(n int, value any, bad *Error) *Error {
	return &Error{Field: fmt.Sprintf("rows[%d]%s", n, bad.Field), Problem: fmt.Sprintf("%s (in the row %s)", bad.Problem, selector.Sketch(value)), Fix: bad.Fix}
}

func evalOr(p *program, fallback ref.Val, s *scope) (ref.Val, error) {
	if p == nil {
		return fallback, nil
	}
	return p.eval(s)
}

// pathOf reads where a field lies, such as geometry.coordinates.1, or [air, PM2.5] if a name has a dot.
// A lone dot is the value itself. The rows of CSV are flat, so any other there is part of a column's name.
func pathOf(at node, field string, format selector.Format) (path []string) {
	if at.is(sequence) {
		for _, name := range at.items() {
			path = append(path, name.text())
		}
		return path
	}
	switch text := cmp.Or(at.text(), field); {
	case text == ".":
		return nil
	case format == selector.CSV:
		return []string{text}
	default:
		return strings.Split(text, ".")
	}
}
