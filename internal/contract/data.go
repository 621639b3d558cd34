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
	rows, err := m.rows(values, s, c.template.zonedFields(m))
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
func (m *mapping) rows(values []any, s *scope, zoned fieldSet) ([]ref.Val, error) {
	if len(values) > maxRows {
		return nil, &Error{Field: "sources.select", Problem: fmt.Sprintf("matches %d values", len(values)), Fix: fmt.Sprintf("select at most %d", maxRows)}
	}
	type keyed struct {
		row *object
		key float64
	}
	if bad := m.checkNamed(values, &s.meter); bad != nil {
		return nil, bad
	}
	var kept []keyed
	zone := s.question.zone()
	for n, value := range values {
		var bad *Error
		if s.row, bad = m.read(value, &s.meter, zoned, zone); bad != nil {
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

// checkNamed lets a default stand in for a member that is null, or that a row merely leaves out. It does not if the member
// may have been renamed: if no row has it, or a row has another in its place, which none of those with it has.
func (m *mapping) checkNamed(values []any, budget *meter) *Error {
	for i, f := range m.row.fields {
		if f.fallback == nil {
			continue
		}
		path := m.paths[i]
		var having []any
		lacking := make([][]any, len(path)) // by the step that is missing, what should have had it
		for _, value := range values {
			switch inside, steps := descend(value, path); {
			case steps == len(path):
				having = append(having, value)
			case !isNothing(inside):
				lacking[steps] = append(lacking[steps], inside)
			}
		}
		for step, parents := range lacking {
			switch {
			case len(parents) == 0:
			case len(having) == 0:
				return &Error{Field: "rows." + f.name, Problem: "is missing from every row", Fix: "select only the values that have it"}
			case haveOtherMembers(parents, having, path[:step], budget):
				return &Error{Field: "rows." + f.name, Problem: "may have another name in some rows", Fix: "select only the values that have it"}
			case budget.left < 0:
				return &Error{Field: "rows." + f.name, Problem: costsTooMuch, Fix: "select fewer values"}
			}
		}
	}
	return nil
}

// isNothing reports whether a value is null, or what some formats write for it: <rain/> or [].
func isNothing(value any) bool {
	list, isList := value.([]any)
	return value == nil || value == "" || isList && len(list) == 0
}

// haveOtherMembers reports whether any of some objects has a member that no row has at a path.
func haveOtherMembers(objects, rows []any, path []string, budget *meter) bool {
	known := map[string]bool{}
	for _, row := range rows {
		inside, _ := descend(row, path)
		members, _ := inside.(map[string]any)
		budget.left -= 1 + len(members)/2
		for name := range members {
			known[name] = true
		}
	}
	return slices.ContainsFunc(objects, func(object any) bool {
		members, isObject := object.(map[string]any)
		budget.left -= 1 + len(members)/2
		for name := range members {
			if !known[name] {
				return true
			}
		}
		return !isObject && len(known) > 0
	})
}

func evalOr(p *program, fallback ref.Val, s *scope) (ref.Val, error) {
	if p == nil {
		return fallback, nil
	}
	return p.eval(s)
}

// doubtfulComma finds a number such as 12,500. A model is asked in English, but a file may be from anywhere.
var doubtfulComma = regexp.MustCompile(`(^|[^\d,.])\d{1,3},\d{3}($|[^\d,.])`)

func (s *shape) hasDoubtfulComma(value any) bool {
	switch value := value.(type) {
	case string:
		return s.numeric() && doubtfulComma.MatchString(value) || s.item != nil && s.item.hasDoubtfulComma(value)
	case []any:
		return s.item != nil && slices.ContainsFunc(value, s.item.hasDoubtfulComma)
	case map[string]any:
		return slices.ContainsFunc(s.fields, func(f *shape) bool { return f.hasDoubtfulComma(value[f.name]) })
	}
	return false
}

// read takes one row's fields from a selected value. The dates in those that are zoned are reckoned in the zone.
func (m *mapping) read(value any, budget *meter, zoned fieldSet, zone string) (*object, *Error) {
	const fieldSteps = 8
	row := newObject(m.row)
	for i, f := range m.row.fields {
		leaf, steps := descend(value, m.paths[i])
		if steps < len(m.paths[i]) {
			leaf = nil
		}
		if number, ok := leaf.(float64); ok && f.kind == textKind { // A CSV file cannot say that 404 is a name.
			leaf = string(appendNumber(nil, number))
		}
		raw, err := json.Marshal(leaf)
		budget.left -= fieldSteps + len(raw)/scannedPerStep
		var bad *Error
		switch blank := leaf == nil || leaf == "" && f.kind != textKind || err != nil; {
		case budget.left < 0:
			bad = &Error{Problem: costsTooMuch, Fix: "select fewer values"}
		case !blank && f.hasDoubtfulComma(leaf):
			bad = &Error{Problem: "has a comma that may mark thousands or decimals", Fix: "choose data that has no commas in its numbers"}
		case !blank && zoned&(1<<i) != 0:
			row.values[i], bad = forgiving.value(f, f.dateIn(zone, raw))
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

// descend follows keys and indexes into decoded JSON as far as it can. It returns what is there, and how many steps it took.
func descend(value any, path []string) (_ any, steps int) {
	for steps, step := range path {
		var next any
		found := false
		switch inside := value.(type) {
		case map[string]any:
			next, found = inside[step]
		case []any:
			i, err := strconv.Atoi(step)
			if found = err == nil && 0 <= i && i < len(inside); found {
				next = inside[i]
			}
		}
		if !found {
			return value, steps
		}
		value = next
	}
	return value, len(path)
}

// splitPath reads a path such as geometry.coordinates.1. A lone dot is the value itself.
func splitPath(path string) []string {
	if path == "." {
		return nil
	}
	return strings.Split(path, ".")
}
