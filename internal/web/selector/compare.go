package selector

import (
	"cmp"
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// A comparer holds one column of rows against a constant. JSON states its types, so a member must have the
// constant's. CSV and XML have only text, which is read as that type. Null differs from all else, and is in no order.
type comparer struct {
	test
	*walk
	decimal notation.Decimal
	moment  time.Time // the constant, if that is a date or a time
	isLocal bool      // it has no offset, so it goes by the row's own clock
	isDay   bool      // it has no hour, so it stands for all of its day
}

// isoDay finds a constant that is a date, and not a name such as 20270104.
var isoDay = regexp.MustCompile(`^\d{4}-\d\d-\d\d`)

func (w *walk) comparerOf(t test, rows []node) comparer {
	c := comparer{test: t, walk: w}
	switch constant := t.constant.(type) {
	case string:
		c.constant = norm.NFC.String(constant)
		if isoDay.MatchString(constant) {
			var fixed bool
			c.moment, fixed, _ = notation.Order("").Time(constant) // What is no time is compared as text.
			c.isLocal, c.isDay = !fixed, !strings.Contains(constant, ":")
			w.left -= stepsPerTime
		}
	case json.Number:
		if w.spec.Format != JSON {
			c.decimal = w.spec.Decimal.Among(c.column(rows))
		}
	}
	return c
}

func (c comparer) column(rows []node) (values []any) {
	for i := 0; i < len(rows) && c.left >= 0; i++ {
		members, _ := c.follow(c.member, rows[i]) // A row that lacks it fails when it is compared.
		for _, member := range members {
			values = append(values, c.valueOf(member))
		}
	}
	return values
}

func (w *walk) valueOf(member node) any {
	if e, isElement := member.(*element); isElement && len(e.children) == 0 {
		return e.text // whatever its attributes
	}
	return member.value(w)
}

// holdsOf reports whether a row passes. In XML several members may share a name, and any will do.
func (c comparer) holdsOf(row node) (holds bool, fault error) {
	members, err := c.follow(c.member, row)
	if err != nil {
		return false, err
	}
	if len(members) == 0 && c.spec.Format != XML {
		return c.holds(nil)
	}
	for _, member := range members {
		value := c.valueOf(member)
		holds, err := c.holds(value)
		if err != nil {
			c.left -= stepsPerFault
			fault = otherForm("%s %s %v", cmp.Or(strings.Join(namesIn(c.member), "."), "the value"), c.sketch(value), err)
		} else if holds {
			return true, nil
		}
		if c.left < 0 {
			return false, ErrTooCostly
		}
	}
	return false, fault
}

func (c comparer) holds(value any) (bool, error) {
	text, _ := notation.Text(value)
	c.left -= stepsPerTest + len(text)
	isEmpty := func(v any) bool { return v == nil || v == "" }
	if isEmpty(value) || isEmpty(c.constant) {
		return !c.orders() && (isEmpty(value) == isEmpty(c.constant)) != (c.operator == "!="), nil
	}
	order, err := c.compare(value)
	switch c.operator {
	case "<":
		return order < 0, err
	case "<=":
		return order <= 0, err
	case ">":
		return order > 0, err
	case ">=":
		return order >= 0, err
	case "!=":
		return order != 0, err
	}
	return order == 0, err
}

var (
	errOtherType = errors.New("is not of the type that the selector compares it with")
	errOtherText = errors.New("is not written like the text that the selector orders it by")
	// ErrDamaged is the fault of a text in which decoding has replaced some bytes.
	ErrDamaged error = formError("has bytes that are not of its encoding; name the true one under the source, as in encoding: windows-1252")
)

// IsDamaged reports whether a text has the character that stands for bytes which could not be decoded.
func IsDamaged(text string) bool { return strings.Contains(text, string(unicode.ReplacementChar)) }

func (c comparer) compare(value any) (order int, _ error) {
	text, isText := value.(string)
	number, isNumber := value.(json.Number)
	isCell := c.spec.Format != JSON
	if isCell && isNumber {
		text, isText = string(number), true
	}
	switch constant := c.constant.(type) {
	case json.Number:
		if isNumber {
			return notation.Compare(number, constant), nil
		}
		if isCell && isText {
			number, err := c.decimal.Number(text)
			return notation.Compare(number, constant), err
		}
	case bool:
		if truth, err := strconv.ParseBool(text); isCell && err == nil {
			value = truth
		}
		if truth, isBool := value.(bool); isBool {
			return strings.Compare(strconv.FormatBool(truth), strconv.FormatBool(constant)), nil
		}
	case string:
		if isText {
			return c.compareText(text, constant)
		}
	}
	return 0, errOtherType
}

func (c comparer) compareText(text, constant string) (int, error) {
	switch {
	case IsDamaged(text) && !c.differsAnyway(text, constant):
		return 0, ErrDamaged
	case !c.moment.IsZero():
		return c.compareTime(text)
	case c.orders() && !hasDigitsLike(text, constant):
		return 0, errOtherText
	}
	return strings.Compare(norm.NFC.String(text), constant), nil
}

// differsAnyway reports whether a damaged text is unequal to a constant in any encoding, since that has no letter beyond ASCII.
func (c comparer) differsAnyway(text, constant string) bool {
	return !c.orders() && utf8.RuneCountInString(constant) == len(constant) && !strings.Contains(text, constant)
}

func (c comparer) compareTime(text string) (int, error) {
	c.left -= stepsPerTime
	t, _, err := c.spec.Dates.Time(text)
	if _, offset := t.Zone(); c.isLocal {
		t = t.Add(time.Duration(offset) * time.Second)
	}
	if c.isDay {
		t = notation.OnItsDay(t, text).Truncate(24 * time.Hour)
	}
	return t.Compare(c.moment), err
}

var digits = regexp.MustCompile(`\d+`)

// hasDigitsLike reports whether a text has its figures just where another does. Otherwise the order
// of letters is not theirs: "9:00" would follow "10:00", and "05.01.2027" come before "2026-12".
func hasDigitsLike(text, model string) bool {
	wanted := digits.FindAllStringIndex(model, -1)
	return slices.EqualFunc(digits.FindAllStringIndex(text, len(wanted)), wanted, slices.Equal)
}
