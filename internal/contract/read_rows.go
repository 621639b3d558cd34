package contract

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/web/notation"
	"github.com/tallyhall/tallyhall/internal/web/selector"
)

// A rowReader takes the fields that a template declares from the values that its selector matched.
//
// Every member must be there, unless it is optional, and must be of its field's type.
// A default replaces only null, an empty cell, or an optional member that is absent.
type rowReader struct {
	*mapping
	spec      selector.Spec
	values    []any
	budget    *meter
	dating    *dating
	zoned     fieldSet                 // those whose dates are reckoned in the zone
	names     []string                 // that the fields read
	decimals  map[int]notation.Decimal // of the fields in which a number has been met as text
	spellings spellings

	field int // that is being read
}

func newRowReader(m *mapping, spec selector.Spec, values []any, s *scope, d *dating) *rowReader {
	return &rowReader{
		mapping: m, spec: spec, values: values, budget: &s.meter, dating: d, zoned: s.question.template.zonedFields(m),
		names: append(slices.Concat(m.paths...), spec.Names()...), decimals: map[int]notation.Decimal{}, spellings: m.spellingsIn(s),
	}
}

// errMisfit stands for a value that is not of its field's type. An expression fails if its result turns on one.
var errMisfit = errors.New("misfit")

// read returns no row if the value is of another form. If only some of its values do not fit, it returns both the row and the first fault.
func (r *rowReader) read(value any) (row *object, first *Error) {
	row = newObject(r.row)
	for i, f := range r.row.fields {
		r.field = i
		leaf, bad := r.descend(value, r.paths[i], r.names)
		isThere := bad == nil
		if isThere {
			row.values[i], bad = r.value(f, leaf)
		}
		if r.budget.left < 0 {
			return nil, &Error{Problem: costsTooMuch, Fix: "select fewer values"}
		}
		if bad == nil {
			continue
		}
		bad.Field = "." + f.name + bad.Field
		if !isThere {
			return nil, bad
		}
		row.values[i], first = types.WrapErr(errMisfit), cmp.Or(first, bad)
	}
	return row, first
}

// descend follows keys and indexes. It returns nil where the path meets null, or an optional member is absent beside those that are read.
func (r *rowReader) descend(value any, path, read []string) (any, *Error) {
	for _, step := range path {
		if isNothing(value) {
			return nil, nil
		}
		members, isObject := value.(map[string]any)
		if !isObject {
			var bad *Error
			if value, bad = r.item(value, step); bad != nil {
				return nil, bad
			}
			continue
		}
		member, isThere := members[step]
		if !isThere {
			r.budget.left -= len(members) + len(r.spec.Optional)/scannedPerStep
			siblings := slices.Sorted(maps.Keys(members))
			switch r.spec.Format {
			case selector.XML:
				member, isThere = members[selector.Resolve(step, siblings)]
			case selector.CSV:
				member, isThere = members[selector.InAnyCase(step, siblings)]
			}
			if !isThere {
				return nil, problem(r.spec.Excuse(step, siblings, read))
			}
		}
		value = member
	}
	return value, nil
}

func (r *rowReader) item(value any, step string) (any, *Error) {
	items, _ := r.list(value)
	i, err := strconv.Atoi(step)
	if text, isText := value.(string); isText && step == "#text" && r.spec.Format == selector.XML {
		return text, nil // of an element that has no attributes in this row
	}
	if err != nil || i < 0 || i >= len(items) {
		return nil, &Error{Problem: fmt.Sprintf("is missing, since %s has no %s", selector.Sketch(value), step)}
	}
	return items[i], nil
}

// list takes a lone element for a list of one, which XML has no other way to write.
func (r *rowReader) list(value any) (items []any, isList bool) {
	items, isList = value.([]any)
	if !isList && r.spec.Format == selector.XML {
		return []any{value}, true
	}
	return items, isList
}

// isNothing reports whether a value is null, or what some formats write for it: <rain/> or [].
func isNothing(value any) bool {
	if list, isList := value.([]any); isList {
		return len(list) == 0
	}
	return value == nil || value == ""
}

func problem(err error) *Error {
	if err == nil {
		return nil
	}
	return &Error{Problem: err.Error()}
}

// value returns nil if the default is to stand.
func (r *rowReader) value(f *shape, leaf any) (ref.Val, *Error) {
	const valueSteps = 8
	if number, isFloat := leaf.(float64); isFloat {
		leaf = json.Number(appendNumber(nil, number))
	}
	text, _ := notation.Text(leaf)
	r.budget.left -= valueSteps + len(text)/scannedPerStep
	if leaf == "" && f.kind != textKind {
		leaf = nil
	}
	items, isList := r.list(leaf)
	members, isObject := leaf.(map[string]any)
	switch {
	case r.budget.left < 0:
		return nil, &Error{Problem: costsTooMuch}
	case leaf == nil && f.fallback == nil:
		return nil, &Error{Problem: "is empty", Fix: "give it a default, if an empty one has a meaning"}
	case leaf == nil:
		return nil, nil
	case f.kind == listKind && isList:
		return r.items(f, items)
	case f.kind == objectKind && isObject:
		return r.object(f, members)
	}
	v, err := r.scalar(f, leaf)
	if v == nil {
		err = cmp.Or(err, errors.New("is not of type "+string(f.kind)))
		return nil, &Error{Problem: selector.Sketch(leaf) + " " + err.Error()}
	}
	return v, f.admit(v)
}

func (r *rowReader) items(f *shape, items []any) (ref.Val, *Error) {
	if bad := f.within(float64(len(items)), " items"); bad != nil {
		return nil, bad
	}
	values := make([]ref.Val, len(items))
	for i, item := range items {
		v, bad := r.value(f.item, item)
		if bad != nil {
			bad.Field = fmt.Sprintf("[%d]%s", i, bad.Field)
			return nil, bad
		}
		values[i] = cmp.Or(v, f.item.fallback)
	}
	return newList(values), nil
}

func (r *rowReader) object(f *shape, members map[string]any) (ref.Val, *Error) {
	o, names := newObject(f), slices.Collect(maps.Keys(members))
	r.budget.left -= len(names) * len(f.fields)
	for i, inner := range f.fields {
		leaf, bad := r.descend(members, []string{selector.InAnyCase(inner.name, names)}, f.fieldNames())
		if bad == nil {
			o.values[i], bad = r.value(inner, leaf)
		}
		if bad != nil {
			bad.Field = "." + inner.name + bad.Field
			return nil, bad
		}
	}
	return o, nil
}

// scalar returns nil if a value is not of the field's kind, and perhaps a reason.
func (r *rowReader) scalar(f *shape, leaf any) (ref.Val, error) {
	text, isText := notation.Text(leaf)
	truth, isBool := leaf.(bool)
	switch {
	case isBool && f.kind == boolKind:
		return types.Bool(truth), nil
	case !isText:
		return nil, nil
	case selector.IsDamaged(text):
		return nil, selector.ErrDamaged
	case f.numeric():
		return r.number(f, leaf)
	case f.kind == timeKind, f.kind == dateKind:
		return r.moment(f, text)
	}
	return forgiving.scalar(f, appendText(nil, r.spellings.of(text))), nil // A number that is read as a text keeps its spelling.
}

// dressedNumber parts a figure from a sign of money before it, and from a unit after it.
var dressedNumber = regexp.MustCompile(`^([-+]?)(\p{Sc}?)\p{Zs}?(.*\d\.?)\p{Zs}?(\p{Sc}|[%°\pL][\pL ]*|)$`)

func (r *rowReader) number(f *shape, leaf any) (ref.Val, error) {
	if n, isNumber := leaf.(json.Number); isNumber {
		return f.exactNumber(n), nil
	}
	parts := dressedNumber.FindStringSubmatch(strings.TrimSpace(leaf.(string)))
	if parts == nil {
		return nil, nil
	}
	sign, money, figure, unit := parts[1], parts[2], parts[3], parts[4]
	n, err := r.decimal().Number(sign + figure)
	switch hasLetters := strings.ContainsFunc(unit, unicode.IsLetter); {
	case err != nil:
		return nil, err
	case !fitsCurrency(money+unit, f.unit):
		return nil, errors.New("is not in the field's unit")
	case isAngle(f.unit) && sign+money == "" && n[0] != '-' && isCompassPoint(unit):
		return f.exactNumber(json.Number(compassSigns[unit]) + n), nil
	case hasLetters && f.unit == "":
		return nil, errors.New("has a unit or a flag after its number; if that is a unit, declare it as the field's")
	case hasLetters && isNameOf(unit, f.unit):
	case hasLetters && !isConvertible(unit, f.unit):
		return nil, nil
	case hasLetters, unit == "%":
		return f.looseQuantity(string(n) + " " + unit), nil
	}
	return f.exactNumber(n), nil
}

func (s *shape) exactNumber(n json.Number) ref.Val {
	f, err := n.Float64()
	if err != nil {
		return nil
	}
	if s.kind == intKind && !notation.IsWhole(n) {
		return nil
	}
	return s.number(f)
}

// decimal returns the mark of the field that is being read.
func (r *rowReader) decimal() notation.Decimal {
	if mark, isKnown := r.decimals[r.field]; isKnown {
		return mark
	}
	var column []any
	for i := 0; i < len(r.values) && r.budget.left >= 0; i++ {
		leaf, _ := r.descend(r.values[i], r.paths[r.field], r.names) // A row that lacks it fails when it is read.
		column = append(column, leaf)
	}
	r.decimals[r.field] = r.spec.Decimal.Among(column)
	return r.decimals[r.field]
}

// The seconds since 1970 have ten digits from 2001 to 2286.
const secondsFrom, secondsUntil = 1e9, 1e10

func (r *rowReader) moment(f *shape, text string) (ref.Val, error) {
	text, err := r.spec.Dates.YearFirst(text)
	if err != nil {
		return nil, err
	}
	if count, err := strconv.ParseFloat(text, 64); err == nil && f.unit != "" {
		if f.unit == "milliseconds" && secondsFrom <= count && count < secondsUntil {
			return nil, errors.New("is early in 1970, so it may count seconds and not milliseconds")
		}
		text = strconv.FormatFloat(math.Floor(count), 'f', 0, 64) // Some feeds count in fractions of a second.
	}
	raw := appendText(nil, text)
	if r.zoned&(1<<r.field) != 0 {
		raw = r.dating.rewrite(f, raw)
	}
	value := forgiving.scalar(f, raw)
	if value != nil {
		return value, nil
	}
	if _, _, err := notation.Order("").Time(text); errors.Is(err, notation.ErrZoneName) {
		return nil, err
	}
	return nil, nil
}
