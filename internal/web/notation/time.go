package notation

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// An Order says where a date of figures alone has its day, month and year, as "DMY" does.
// The zero value reads only those that begin with the year.
type Order string

// ParseOrder reads such as D.M.Y, M/D/Y or DD-MM-YYYY.
func ParseOrder(text string) (Order, error) {
	letters := slices.DeleteFunc([]byte(strings.ToUpper(text)), func(c byte) bool { return strings.IndexByte("./- ", c) >= 0 })
	letters = slices.Compact(letters)
	if string(slices.Sorted(slices.Values(letters))) != "DMY" {
		return "", errors.New("give the order of day, month and year, as in D.M.Y")
	}
	return Order(letters), nil
}

var (
	errNoDate  = errors.New("is not a date or a time")
	errNoOrder = errors.New("may begin with its day or its month; say which under the source, with dates: D.M.Y or dates: M/D/Y")
)

// layouts are how models and feeds write times. None has a zone's abbreviation,
// whose meaning depends on the reader, or a date such as 03/04/2025, which needs a guess.
var layouts = func() []string {
	all := []string{time.RFC3339, time.DateOnly, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05", "2006-01-02T15:04",
		"2006-01-02T15:04:05Z07", "20060102T150405Z0700", "20060102T150405", "20060102T1504Z0700"}
	for _, day := range []string{"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "Mon, 2 Jan 2006", "2 January 2006", "2 Jan 2006", "2-Jan-2006", "January 2, 2006", "Jan 2, 2006", "Jan 2 2006"} {
		for _, clock := range []string{"", " 15:04", " 15:04:05", " 15:04Z07:00", " 15:04:05Z07:00", " 15:04:05Z0700", " 15:04:05Z07", " 15:04:05 Z07:00", " 15:04:05 -0700", " 3:04 PM", " 3:04:05 PM"} {
			all = append(all, day+clock)
		}
	}
	return all
}()

// figures captures the three parts of a date such as 02.01.2012, and any time of day after it.
var figures = regexp.MustCompile(`^(\d{1,4})[./-] ?(\d{1,4})[./-] ?(\d{1,4})(?:,?([ T].*))?$`)

// Time reads a time or a date. It is fixed if it states an hour and an offset. One that states no offset is in UTC.
func (o Order) Time(text string) (_ time.Time, fixed bool, err error) {
	if len(text) > maxText {
		return time.Time{}, false, errNoDate
	}
	if o != "YDM" && len(text) == len(time.DateOnly) { // as models write nearly every date
		if t, err := time.Parse(time.DateOnly, text); err == nil {
			return t, false, nil
		}
	}
	whole := strings.TrimSpace(text)
	text = strings.TrimSuffix(strings.TrimSuffix(whole, " UTC"), " GMT")
	fixed = text != whole && strings.Contains(text, ":")
	if text, err = o.YearFirst(text); err != nil {
		return time.Time{}, false, err
	}
	for _, layout := range layouts {
		if t, err := time.ParseInLocation(layout, text, time.UTC); err == nil {
			return t, fixed || strings.Contains(layout, "07"), nil
		}
	}
	return time.Time{}, false, errNoDate
}

// YearFirst rewrites a date of figures that is in this order. Any other text is left as it is.
func (o Order) YearFirst(text string) (string, error) {
	const yearDigits = 4
	if o != "YDM" && len(text)-len(strings.TrimLeft(text, "0123456789")) == yearDigits {
		return text, nil
	}
	match := figures.FindStringSubmatch(text)
	switch {
	case match == nil:
		return text, nil
	case o == "":
		return "", errNoOrder
	}
	part := func(letter byte) string { return match[1+strings.IndexByte(string(o), letter)] }
	if len(part('Y')) != yearDigits {
		return "", errors.New("does not give its year in full")
	}
	return fmt.Sprintf("%s-%02s-%02s%s", part('Y'), part('M'), part('D'), match[4]), nil
}
