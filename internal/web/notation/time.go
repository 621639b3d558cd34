package notation

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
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
	errNoDate   = errors.New("is not a date or a time")
	ErrZoneName = errors.New("ends in letters that may name several zones; it needs an offset, such as -05:00")
	errNoOrder  = errors.New("may begin with its day or its month; say which under the source, with dates: D.M.Y or dates: M/D/Y")
)

// layouts are how models and feeds write times. None has a zone's abbreviation,
// whose meaning depends on the reader, or a date such as 03/04/2025, which needs a guess.
var layouts = func() []string {
	all := []string{time.RFC3339, time.DateOnly, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05", "2006-01-02T15:04",
		"2006-01-02T15:04:05Z07", "20060102T150405Z0700", "20060102T150405", "20060102T1504Z0700"}
	for _, day := range []string{"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "Mon, 2 Jan 2006", "2 January 2006", "2 Jan 2006", "2-Jan-2006", "January 2, 2006", "Jan 2, 2006", "Jan 2 2006"} {
		for _, clock := range []string{"", " 15:04", " 15:04:05", " 15:04Z07:00", " 15:04:05Z07:00", " 15:04:05Z0700", " 15:04:05Z07", " 15:04:05 Z07:00", " 15:04:05 -0700", " 15:04 -0700", " 3:04 PM", " 3:04:05 PM"} {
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
	if t, isTime := unbroken(whole); isTime {
		return t, false, nil
	}
	text = strings.TrimSuffix(strings.TrimSuffix(withMailOffset(whole), " UTC"), " GMT")
	fixed = text != whole && strings.Contains(text, ":")
	if text, err = o.YearFirst(text); err != nil {
		return time.Time{}, false, err
	}
	days := 0
	if at := endOfDay.FindStringIndex(text); at != nil {
		text, days = text[:at[0]]+strings.Replace(text[at[0]:], "24", "00", 1), 1
	}
	for _, layout := range layouts {
		if t, err := time.ParseInLocation(layout, text, time.UTC); err == nil {
			return t.AddDate(0, 0, days), fixed || strings.Contains(layout, "07"), nil
		}
	}
	if text == whole && zoneName.MatchString(text) {
		return time.Time{}, false, ErrZoneName
	}
	return time.Time{}, false, errNoDate
}

var (
	endOfDay = dfa.MustCompile(`[T ]24:00(:00(\.0+)?)?($|[Z+ -])|T2400(00)?($|[Z+-])`)
	hour     = dfa.MustCompile(`:|\d{8}T?\d{4}`)
	zoneName = regexp.MustCompile(`:\d\d( [AP]M)? [A-Z]{3,4}$`)
	mailTime = dfa.MustCompile(`^((?:\w{3}, )?\d\d? \w{3} \d{4} [\d:]+ )([A-Z]{2,3})$`)

	// mailZones have one meaning in the form of mail and RSS (RFC 5322, 4.3).
	mailZones = map[string]string{"UT": "+0000", "EDT": "-0400", "EST": "-0500", "CDT": "-0500", "CST": "-0600", "MDT": "-0600", "MST": "-0700", "PDT": "-0700", "PST": "-0800"}
)

// HasHour reports whether a text that is a time gives more than a day.
func HasHour(text string) bool { return hour.MatchString(text) }

// OnItsDay returns a time that was read from a text, or the moment before if that is 24:00, which ends the day that it names.
func OnItsDay(t time.Time, text string) time.Time {
	if len(text) > len(time.DateOnly) && endOfDay.MatchString(text) {
		return t.Add(-time.Second)
	}
	return t
}

func withMailOffset(text string) string {
	if match := mailTime.FindStringSubmatch(text); match != nil && mailZones[match[2]] != "" {
		return match[1] + mailZones[match[2]]
	}
	return text
}

// unbroken reads a time such as 202601051200, unless its year may as well have two digits, as that of 201201051200 may.
func unbroken(text string) (_ time.Time, isTime bool) {
	const layout = "20060102150405"
	if len(text) != len(layout) && len(text) != len(layout)-len("05") || text < "19" || text >= "21" {
		return time.Time{}, false
	}
	t, err := time.Parse(layout[:len(text)], text)
	_, notShort := time.Parse(layout[len("20"):], text)
	return t, err == nil && notShort != nil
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
