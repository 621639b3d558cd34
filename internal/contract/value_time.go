package contract

import (
	"strconv"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/web/notation"
)

const (
	day         = 24 * time.Hour
	maxDuration = 200 * 365 * day
)

// A field holds a time in whole seconds and in UTC, so that it has one spelling.
func timestamp(t time.Time) types.Timestamp {
	return types.Timestamp{Time: time.Unix(t.Unix(), 0).UTC()}
}

func inCalendar(t time.Time) bool { return t.UTC().Year() >= 1 && t.UTC().Year() <= 9999 }

func isDate(text string) bool {
	t, err := time.Parse(time.DateOnly, text)
	return err == nil && inCalendar(t)
}

// timeOf returns a time, or the start of a date in UTC.
func timeOf(v ref.Val) time.Time {
	if date, ok := v.(types.String); ok {
		t, _ := time.Parse(time.DateOnly, string(date)) // What is no date is the zero time.
		return t
	}
	return v.(types.Timestamp).Time
}

// readTime reads a time or a date. It is fixed if it states an hour and an offset. One that states no offset is in UTC.
func (m manner) readTime(text string, k kind) (t time.Time, fixed, ok bool) {
	var err error
	switch {
	case m == forgiving:
		t, fixed, err = notation.Order("").Time(text)
		if k == dateKind {
			t = notation.OnItsDay(t, text)
		}
	case k == dateKind:
		t, err = time.Parse(time.DateOnly, text)
	default:
		t, err = time.ParseInLocation(time.RFC3339, text, time.UTC)
		fixed = true
	}
	return t, fixed, err == nil && inCalendar(t)
}

// canonicalTime reads raw JSON as a time that is written as a result has it. Nearly all on the log are.
func canonicalTime(raw []byte) (t time.Time, ok bool) {
	ok = len(raw) == len(`"2027-01-31T18:00:00Z"`) && raw[1] == '2' && t.UnmarshalJSON(raw) == nil
	return t, ok
}

// moment is readTime for raw JSON, which may also count since 1970, as feeds do.
func (m manner) moment(s *shape, raw []byte) (_ time.Time, fixed, ok bool) {
	text := bare(raw)
	if s.unit == "" {
		return m.readTime(text, s.kind)
	}
	count, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return m.readTime(text, s.kind)
	}
	if s.unit == "milliseconds" {
		count /= 1000
	}
	t := time.Unix(count, 0).UTC()
	return t, true, inCalendar(t)
}

// bare returns raw JSON without its quotes, if it has any.
func bare(raw []byte) string {
	if raw[0] == '"' {
		return unquote(raw)
	}
	return string(raw)
}

// temporal reads raw JSON as a time, a date or a duration. It returns nil if it is not one.
func (m manner) temporal(s *shape, raw []byte) ref.Val {
	if s.kind == durationKind {
		text := bare(raw)
		d, ok := ParseDuration(text)
		if !ok && m == forgiving && strings.ContainsFunc(text, func(r rune) bool { return 'a' <= r && r <= 'z' }) {
			seconds, isNumber := looseNumber(text, "seconds")
			d, ok = time.Duration(min(max(seconds, -1), 1+maxDuration.Seconds()))*time.Second, isNumber
		}
		if !ok {
			return nil
		}
		return types.Duration{Duration: d.Truncate(time.Second)}
	}
	if raw[0] == '{' {
		return s.readInterval(raw)
	}
	if t, ok := canonicalTime(raw); ok && s.kind == timeKind {
		return timestamp(t)
	}
	t, _, ok := m.moment(s, raw)
	text := bare(raw)
	if ok && s.unit == "" && !notation.HasHour(text) {
		text = t.Format(time.DateOnly)
	}
	switch whole, isDay := wholeDay(text); {
	case isDay && m == forgiving && s.kind == timeKind && s.takesBounds:
		return s.fromInterval(whole)
	case !ok:
		return nil
	case s.kind == dateKind:
		return types.String(t.Format(time.DateOnly))
	}
	return timestamp(t)
}

// ParseDuration reads Go's notation, with whole days before it if need be: 90m, 7d, 1d12h.
func ParseDuration(text string) (time.Duration, bool) {
	count, rest, found := strings.Cut(text, "d")
	if !found {
		d, err := time.ParseDuration(text)
		return d, err == nil
	}
	days, err := strconv.ParseUint(count, 10, 16)
	if err != nil || rest == "" {
		return time.Duration(days) * day, err == nil
	}
	d, err := time.ParseDuration(rest)
	return time.Duration(days)*day + d, err == nil && d >= 0 && d < day
}
