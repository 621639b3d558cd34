package contract

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"
)

// An incident that is known by its date is taken to begin when that day does, in the policy's zone. That is never after
// it truly began. So nobody can see an incident and then buy, amend or cancel in time to change what it is paid.

// Zoned reports whether a template dates its incidents by the day, and says in which zone.
func (t *Template) Zoned() bool { return t.zone >= 0 && t.beginningKind() == dateKind }

// DayOverAt returns when every day is over that has begun by a moment, if a model reads the policy's incidents as times:
// a page may give only their day. Under any other terms it returns that moment.
func (t *Terms) DayOverAt(moment time.Time) time.Time {
	if t.template.beginningKind() != timeKind || !t.template.ReadsByModel() {
		return moment
	}
	return DayOverEverywhere(moment)
}

// DayOverEverywhere returns when every day that has begun somewhere by a moment is over in all zones.
func DayOverEverywhere(moment time.Time) time.Time {
	return dateOf(moment.UTC().Add(furthestEast)).Add(day - furthestWest)
}

// CheckZone refuses a template that dates incidents by the day, and does not say where.
// [Parse] takes one, in UTC, so that the results of those that were once published can be read.
func (t *Template) CheckZone() *Error {
	if !t.Dated() || t.Zoned() || t.rules[t.began].field.kind != dateKind {
		return nil
	}
	return &Error{
		Line: t.rules[t.began].line, Field: "incident.zone", Problem: "is missing, and a date begins at another moment in each zone",
		Fix: "add a param of type zone and name it here, or ask for a time",
	}
}

// start returns the moment at which an answer's incident is taken to begin, or else when the question was asked.
func (c *Case) start(a Answer) time.Time {
	began, dated := c.began(a)
	if !dated {
		return began
	}
	return c.onClock(began.Unix())
}

// onClock returns the moment of a beginning, as [Template.Beginning] gives it.
func (c *Case) onClock(began int64) time.Time {
	if !c.template.Zoned() {
		return time.Unix(began, 0).UTC()
	}
	return firstShowing(findZone(c.zone()), began)
}

// zone returns the name of the one in which the policy's incidents are dated, or "".
func (c *Case) zone() string {
	t := c.template
	if t.zone < 0 {
		return ""
	}
	params := newObject(t.params)
	c.cover[c.current].Terms.params.unpack(params, 1<<t.zone) // These terms give the subject, which others may share.
	return string(params.get(t.zone).(types.String))
}

// DateIn makes the beginning in a model's fields a date in a [Brief]'s zone, if the model gave a moment.
// A day that it gave for a time is not read in that zone, since the event may have been elsewhere. A midnight that may be a plain day becomes bounds that hold both meanings.
func (t *Template) DateIn(zone, page string, fields map[string]json.RawMessage) {
	if t.began < 0 || fields[t.rules[t.began].field.name] == nil {
		return
	}
	f, d := t.rules[t.began].field, dating{}
	if t.zone >= 0 {
		d.zone = findZone(zone)
	}
	if n, isSpan := d.bounds(f, page, fields[f.name]); isSpan {
		fields[f.name] = n.appendJSON(nil)
	} else {
		fields[f.name] = d.rewrite(f, fields[f.name])
	}
}

// A dating turns moments into the dates of a zone. Sources write a plain day as its midnight, often in UTC,
// and that has the bytes of a true moment. So what rests on a midnight must hold for both.
type dating struct {
	zone      *time.Location // nil leaves all as it is
	plainDays bool           // a midnight is taken for the day that it is written with
	inDoubt   bool           // one has been met whose date turns on that
}

func isMidnight(t time.Time) bool { return t.Hour()+t.Minute()+t.Second()+t.Nanosecond() == 0 }

// dateOf returns the day that a clock shows, as its midnight in UTC.
func dateOf(t time.Time) time.Time {
	return time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC)
}

// bounds returns all that a model's beginning may mean, if that is more than one date or moment.
func (d *dating) bounds(f *shape, page string, raw []byte) (_ interval, isSpan bool) {
	holding := func(seconds ...int64) (interval, bool) {
		n := interval{low: float64(slices.Min(seconds)), high: float64(slices.Max(seconds)), of: f.kind}
		return n, n.low < n.high
	}
	given, fixed, ok := forgiving.moment(f, raw)
	date, mayBeDay := dateOf(given), ok && fixed && isMidnight(given)
	if f.kind == dateKind {
		if !mayBeDay || d.zone == nil {
			return interval{}, false
		}
		return holding(date.Unix(), dateOf(given.In(d.zone)).Unix())
	}
	if !mayBeDay || !stampsMidnight(page, date) {
		return interval{}, false
	}
	return holding(date.Add(-furthestEast).Unix(), date.Add(day-furthestWest).Unix()-1)
}

// stampsMidnight reports whether a page writes a date's midnight as a machine does. In prose, midnight is a stated moment.
func stampsMidnight(page string, date time.Time) bool {
	return strings.Contains(page, date.Format("2006-01-02T15:04")) || strings.Contains(page, date.Format("2006-01-02 15:04"))
}

// rewrite returns raw JSON with each moment that is given for a date replaced by the date that it then was in the zone.
// Cut as it is written, 02:00 UTC would be of a day that begins in Los Angeles six hours later. A time with no offset is local.
func (d *dating) rewrite(s *shape, raw []byte) []byte {
	switch {
	case d.zone == nil:
	case s.kind == dateKind:
		if t, fixed, ok := forgiving.moment(s, raw); ok && fixed {
			return appendText(nil, d.date(t).Format(time.DateOnly))
		}
	case s.kind == listKind && raw[0] == '[':
		list := []byte{'['}
		for item, rest := nextValue(raw[1:]); item != nil; item, rest = nextValue(rest) {
			list = append(comma(list), d.rewrite(s.item, item)...)
		}
		return append(list, ']')
	case s.kind == objectKind && raw[0] == '{':
		object := []byte{'{'}
		for key, value := range members(raw) {
			if i := s.index(unquote(key)); i >= 0 {
				value = d.rewrite(s.fields[i], value)
			}
			object = append(append(append(comma(object), key...), ':'), value...)
		}
		return append(object, '}')
	}
	return raw
}

func (d *dating) date(t time.Time) time.Time {
	written, local := dateOf(t), dateOf(t.In(d.zone))
	if written.Equal(local) || !isMidnight(t) {
		return local
	}
	d.inDoubt = true
	if d.plainDays {
		return written
	}
	return local
}

// zonedFields returns those of a mapping's row from which it may take an incident's date.
func (t *Template) zonedFields(m *mapping) (fields fieldSet) {
	if !t.Zoned() || m.answer[t.began] == nil {
		return 0
	}
	for _, e := range subexpressions(m.answer[t.began].tree) {
		if i := m.row.index(e.AsSelect().FieldName()); i >= 0 {
			fields |= 1 << i
		}
	}
	return fields
}

// firstShowing returns the first moment at which a zone's clocks show a time, or skip it.
// [time.Date] does not say which it gives where they change, and in some zones that is at midnight.
func firstShowing(zone *time.Location, shown int64) time.Time {
	offsetAt := func(unix int64) int64 {
		_, offset := time.Unix(unix, 0).In(zone).Zone()
		return int64(offset)
	}
	const margin = int64(day / time.Second) // more than any offset
	before, after := offsetAt(shown-margin), offsetAt(shown+margin)
	first := shown - max(before, after)
	if before != after && first+offsetAt(first) < shown {
		first = shown - min(before, after)
	}
	return time.Unix(first, 0).UTC()
}

// BeginningsAt returns beginnings that stand for a moment, in seconds since 1970. In whatever zone,
// an incident whose hours are a day or more, and that is under way at that moment, includes one of them.
func (t *Template) BeginningsAt(moment int64) []int64 {
	if !t.Zoned() {
		return []int64{moment}
	}
	return []int64{moment + int64(furthestWest.Seconds()), moment, moment + int64(furthestEast.Seconds())}
}
