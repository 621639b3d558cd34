package book

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/web/notation"
	"github.com/tallyhall/tallyhall/internal/web/selector"
)

// A cellReader reads cells by their types. Each of its errors goes on from the cell's text.
type cellReader struct {
	dates   notation.Order
	decimal notation.Decimal
	isZoned bool // policies have a zone, in which their dates are days
}

func newCellReader(template *contract.Template, format Format) (r cellReader, err error) {
	r.decimal = notation.Decimal(format.Decimal)
	r.isZoned = slices.ContainsFunc(template.Params(), func(p contract.Param) bool { return p.Type == "zone" })
	if !slices.Contains([]notation.Decimal{"", notation.Point, notation.Comma}, r.decimal) {
		return r, fmt.Errorf("the decimal mark is a point or a comma, and not %.20q", format.Decimal)
	}
	if format.Dates != "" {
		r.dates, err = notation.ParseOrder(format.Dates)
	}
	if err != nil {
		return r, fmt.Errorf("dates cannot be %.20q; %w", format.Dates, err)
	}
	return r, nil
}

func (r cellReader) param(p contract.Param, cell string) (json.RawMessage, error) {
	if p.Type != "list" || strings.HasPrefix(cell, "[") || p.Item.Type == "object" {
		return r.value(p.Arg, cell)
	}
	texts := r.items(p.Item, cell)
	if texts == nil {
		return nil, errors.New("is a list; part its items by spaces alone, with no marks of thousands, or write it as JSON")
	}
	var items []json.RawMessage
	for _, text := range texts {
		item, err := r.value(p.Item, text)
		if err != nil {
			return nil, fmt.Errorf("has the item %.60q, which %w", text, err)
		}
		items = append(items, item)
	}
	return encode(items), nil
}

var (
	partedOtherwise = regexp.MustCompile(`[,;|](\s|$|https?:)`)
	looseThousands  = regexp.MustCompile(`\s0\d\d\b`) // as in 1 000
)

// items parts a list at its spaces. It returns nil if the list could be parted in another way.
func (r cellReader) items(declared contract.Arg, cell string) []string {
	texts, marks := strings.Fields(cell), ",;|、，；،"
	switch declared.Type {
	case "text":
		marks = strings.ReplaceAll(marks, "|", "") // A word to look for may be a choice, such as launch|liftoff.
	case "url":
		marks = "" // An address may have any of them.
	case "int", "number":
		if looseThousands.MatchString(cell) || strings.ContainsFunc(cell, func(c rune) bool { return c > unicode.MaxASCII && unicode.IsSpace(c) }) {
			return nil
		}
		if r.decimal == notation.Comma || r.decimal == notation.Point && len(texts) > 1 {
			marks = ";|"
		}
	}
	if partedOtherwise.MatchString(cell) || strings.ContainsAny(cell, marks) {
		return nil
	}
	return texts
}

func (r cellReader) value(declared contract.Arg, cell string) (_ json.RawMessage, err error) {
	var value any = cell
	switch declared.Type {
	case "int", "number":
		value, err = r.number(cell, declared.Type == "int")
	case "bool":
		value, err = truth(cell)
	case "choice":
		value = selector.InAnyCase(cell, declared.Choices)
	case "zone":
		value = selector.InAnyCase(cell, contract.ZoneNames())
	case "date":
		value, err = r.date(cell)
	case "time":
		value, err = r.moment(cell)
	case "list", "object":
		value = json.RawMessage(cell)
		if !json.Valid([]byte(cell)) {
			err = fmt.Errorf("is not JSON, in which such a %s must be written", declared.Type)
		}
	}
	return encode(value), err
}

func (r cellReader) number(cell string, isWhole bool) (float64, error) {
	n, err := r.decimal.Number(cell)
	switch {
	case errors.Is(err, notation.ErrTwoReadings):
		return 0, errors.New("is ambiguous: its mark may be of thousands or of decimals; name the decimal mark, with --decimal . or --decimal ,")
	case err != nil:
		return 0, fmt.Errorf("%w; write figures alone, with no unit or currency sign", err)
	case hidesDigits(string(n)):
		return 0, errors.New("is how a spreadsheet rounds a number; format the column to show every digit")
	case isWhole && !notation.IsWhole(n):
		return 0, errors.New("is not a whole number; if amounts have cents, give them all in cents")
	}
	f, err := n.Float64()
	if err != nil {
		return 0, errors.New("is too large")
	}
	return f, nil
}

var withExponent = regexp.MustCompile(`(?:\.(\d*))?E\+(\d+)$`)

// hidesDigits reports whether a number has an exponent, and stops short of its units: 2.5E+04 may have been 25,499.
func hidesDigits(number string) bool {
	parts := withExponent.FindStringSubmatch(number)
	if parts == nil {
		return false
	}
	exponent, err := strconv.Atoi(parts[2])
	return err != nil || exponent > len(parts[1])
}

func truth(cell string) (bool, error) {
	switch strings.ToLower(cell) {
	case "true", "yes", "y", "1":
		return true, nil
	case "false", "no", "n", "0":
		return false, nil
	}
	return false, errors.New("is neither yes nor no")
}

var serialDay = regexp.MustCompile(`^\d{5}([.,]\d+)?$`)

var errNoOffset = errors.New("does not say in which zone it is; write a moment like 2027-01-31 18:00+01:00")

// time is [notation.Order.Time]. With no order, it takes a date in figures if the day and the month cannot be mistaken.
func (r cellReader) time(cell string) (t time.Time, isFixed bool, _ error) {
	orders := []notation.Order{r.dates}
	if r.dates == "" {
		orders = []notation.Order{"DMY", "MDY"}
	}
	var fault error
	for _, order := range orders {
		reading, fixed, err := order.Time(strings.Join(strings.Fields(cell), " "))
		switch {
		case err != nil:
			fault = err
		case reading.IsZero(): // It would pass for no date at all.
			fault = errors.New("is too early")
		case !t.IsZero() && !t.Equal(reading):
			return t, false, errors.New("is ambiguous: it may begin with its day or its month; say which, with --dates D.M.Y or --dates M/D/Y")
		default:
			t, isFixed = reading, fixed
		}
	}
	switch {
	case !t.IsZero():
		return t, isFixed, nil
	case serialDay.MatchString(cell):
		return t, false, errors.New("is how a spreadsheet counts days; format the column as dates, and save it again")
	case r.dates != "":
		return t, false, fmt.Errorf("%w, read in the order %s; write it like 2027-01-31", fault, r.dates)
	}
	return t, false, fmt.Errorf("%w; write it like 2027-01-31 or 31 Jan 2027", fault)
}

func isMidnight(t time.Time) bool { return t.Hour()+t.Minute()+t.Second()+t.Nanosecond() == 0 }

func (r cellReader) date(cell string) (string, error) {
	t, _, err := r.time(cell)
	if err == nil && !isMidnight(t) {
		err = errors.New("has a time of day; give the date alone")
	}
	return t.Format(time.DateOnly), err
}

func (r cellReader) moment(cell string) (string, error) {
	t, isFixed, err := r.time(cell)
	if err == nil && !isFixed {
		err = errNoOffset
	}
	return t.UTC().Format(time.RFC3339), err
}

const lastYear = 9999

// An edge is where cover starts or ends, in one of the two forms of a [client.Cover].
type edge struct {
	moment time.Time
	words  string
}

func (r cellReader) start(cell string) (edge, error) {
	if _, _, isEdge := contract.ParseEdge(cell); isEdge && cell[0] == '+' {
		return edge{words: cell}, nil
	}
	t, isFixed, err := r.time(cell)
	switch {
	case err != nil:
		return edge{}, err
	case t.UTC().Year() < 1 || t.UTC().Year() > lastYear:
		return edge{}, errors.New("is outside the years 1 to 9999")
	case isFixed:
		return edge{moment: t.UTC()}, nil
	case !isMidnight(t):
		return edge{}, fmt.Errorf("%w, or the date alone", errNoOffset)
	}
	return edge{words: t.Format(time.DateOnly)}, nil
}

// end takes a date as the last day of cover. A policy with no zone ends at the midnight that its date names, so it is given the next.
func (r cellReader) end(cell string) (edge, error) {
	e, err := r.start(cell)
	last, notADate := time.Parse(time.DateOnly, e.words)
	switch next := last.AddDate(0, 0, 1); {
	case notADate != nil:
	case strings.Contains(cell, ":"):
		err = errors.New("is ambiguous: that day may be covered or not; give the last day of cover, with no time")
	case !r.isZoned && next.Year() <= lastYear:
		e.words = next.Format(time.DateOnly)
	}
	return e, err
}
