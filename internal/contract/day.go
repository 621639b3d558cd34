package contract

import (
	"time"

	"cel.dev/cel-go/common/types"
)

// An incident that is known by its date is taken to begin when that day does, in the policy's zone. That is never after
// it truly began. So nobody can see an incident and then buy, amend or cancel in time to change what it is paid.

// Zoned reports whether a template says in which zone its incidents are dated.
func (t *Template) Zoned() bool { return t.zone >= 0 }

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
	t := c.template
	if !t.Zoned() {
		return time.Unix(began, 0).UTC()
	}
	params := newObject(t.params)
	c.cover[0].Terms.params.unpack(params, 1<<t.zone) // It cannot be amended.
	return firstShowing(findZone(string(params.get(t.zone).(types.String))), began)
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
	const furthestWest, furthestEast = -12 * 3600, 14 * 3600
	if !t.Zoned() {
		return []int64{moment}
	}
	return []int64{moment + furthestWest, moment, moment + furthestEast}
}
