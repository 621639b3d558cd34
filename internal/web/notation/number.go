// Package notation reads the numbers and dates that a data file writes as text.
//
// A text is read only if it has one reading. What has two, as 12.000 and 02.01.2012 do,
// is an error that names the template's key which would settle it.
package notation

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// A Decimal is the mark before a number's fraction. The zero value is either.
type Decimal string

const (
	Point Decimal = "."
	Comma Decimal = ","
)

// maxText bounds the work of reading one value, in bytes.
const maxText = 100

var (
	errNoNumber = errors.New("is not a number")
	// ErrTwoReadings is the fault of a number such as 12.000 whose decimal mark is not known.
	ErrTwoReadings = errors.New(`has a mark that may be of thousands or of decimals; say which under the source, with decimal: "." or decimal: ","`)
)

// numberForms capture a number's sign, whole part, fraction and exponent. Groups of two are India's.
var numberForms = map[Decimal]*regexp.Regexp{
	Point: regexp.MustCompile(`^([-−+]?)(\d*|[1-9]\d{0,2}(?:,\d{3})+|[1-9]\d?(?:,\d\d)+,\d{3}|` + spacedGroups + `)(?:\.(\d*))?([eE][-+]?\d{1,3})?$`),
	Comma: regexp.MustCompile(`^([-−+]?)(\d*|[1-9]\d{0,2}(?:\.\d{3})+|` + spacedGroups + `)(?:,(\d+))?([eE][-+]?\d{1,3})?$`),
}

const spacedGroups = `[1-9]\d{0,2}(?:['’\p{Zs}]\d{3})+`

// Number returns a text as JSON writes that number, with all of its digits.
func (d Decimal) Number(text string) (json.Number, error) {
	if d != "" {
		if n := d.read(text); n != "" {
			return n, nil
		}
		return "", fmt.Errorf("%w whose decimal mark is %q", errNoNumber, d)
	}
	byPoint, byComma := Point.read(text), Comma.read(text)
	switch {
	case byPoint == "" && byComma == "":
		return "", errNoNumber
	case byPoint != "" && byComma != "" && byPoint != byComma:
		return "", ErrTwoReadings
	}
	return cmp.Or(byPoint, byComma), nil
}

// read returns "" for what is no number with this mark.
func (d Decimal) read(text string) json.Number {
	if len(text) > maxText {
		return ""
	}
	match := numberForms[d].FindStringSubmatch(strings.TrimSpace(text))
	if match == nil || match[2]+match[3] == "" {
		return ""
	}
	sign, whole, fraction, exponent := match[1], match[2], match[3], match[4]
	if exponent != "" && strings.ContainsAny(whole, ".,") { // Nobody marks thousands before an exponent.
		return ""
	}
	number := cmp.Or(strings.TrimLeft(strings.Map(keepDigit, whole), "0"), "0")
	if sign != "" && sign != "+" {
		number = "-" + number
	}
	if fraction != "" {
		number += "." + fraction
	}
	return json.Number(number + exponent)
}

func keepDigit(r rune) rune {
	if r < '0' || r > '9' {
		return -1
	}
	return r
}

// Among returns d if it is stated. Otherwise it returns the only mark under which all the numbers
// of one column can be read, if there is just one: beside 12.5, the point in 12.125 is decimal too.
func (d Decimal) Among(column []any) Decimal {
	if d != "" {
		return d
	}
	var needsPoint, needsComma bool
	for _, value := range column {
		if text, _ := Text(value); strings.ContainsAny(text, ".,") {
			byPoint, byComma := Point.read(text) != "", Comma.read(text) != ""
			if byPoint != byComma {
				needsPoint, needsComma = needsPoint || byPoint, needsComma || byComma
			}
		}
	}
	switch {
	case needsPoint == needsComma:
		return ""
	case needsPoint:
		return Point
	}
	return Comma
}

// Text returns a string, or a number as it was written.
func Text(value any) (text string, ok bool) {
	if number, isNumber := value.(json.Number); isNumber {
		return string(number), true
	}
	text, ok = value.(string)
	return text, ok
}

// Compare orders two numbers by their digits, so that ids which are one float apart still differ.
func Compare(a, b json.Number) int {
	x, y := split(a), split(b)
	if x.sign != y.sign {
		return cmp.Compare(x.sign, y.sign)
	}
	return x.sign * cmp.Or(cmp.Compare(x.exponent, y.exponent), strings.Compare(x.digits, y.digits))
}

// IsWhole reports whether a number has no fraction, however far down.
func IsWhole(n json.Number) bool {
	s := split(n)
	return s.sign == 0 || int64(len(s.digits)) <= s.exponent
}

// A scientific is sign × 0.digits × 10^exponent. Its digits neither begin nor end with a zero.
type scientific struct {
	sign     int
	digits   string
	exponent int64
}

func split(n json.Number) scientific {
	mantissa, power, _ := strings.Cut(strings.ToLower(string(n)), "e")
	mantissa, isNegative := strings.CutPrefix(mantissa, "-")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	exponent, _ := strconv.ParseInt(power, 10, 32) // None gives 0, and one that is too large the limit.
	s := scientific{1, strings.TrimRight(digits, "0"), exponent + int64(len(digits)-len(fraction))}
	switch {
	case digits == "":
		s.sign = 0
	case isNegative:
		s.sign = -1
	}
	return s
}
