package accounts

import (
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An edge is where a request has cover start or end: a moment, or else words that the log resolves.
// Words are the same each time that they are sent, so a request with them can be repeated under its key.
type edge struct {
	moment time.Time
	words  string // a date, or a time from now such as +30d
}

// isFromNow reports whether an edge's words mean a later moment each time that they are resolved.
func isFromNow(words string) bool { return strings.HasPrefix(words, "+") }

// A calendar turns one policy's edges into moments.
type calendar struct {
	now    time.Time
	zone   *time.Location // nil if the policy has none
	byDays bool           // its incidents are dated by the day, so its cover changes only as a day begins
	notice int64          // no change to its cover takes effect before this: see [Contract.calendar]
}

func calendarOf(terms *contract.Terms, now int64) calendar {
	return calendar{now: time.UnixMilli(now), zone: terms.Zone(), byDays: terms.Template().Zoned()}
}

// resolve returns the moments of a request's two edges. One that it leaves out is zero.
func (c calendar) resolve(start, end edge) (from, until time.Time, refused *Refusal) {
	from, refused = c.moment(start, "starts", "from", 0)
	if refused == nil {
		until, refused = c.moment(end, "ends", "until", 1)
	}
	return from, until, refused
}

// moment takes a date in a zone as the start of the day that is daysOn from it. With no zone, a date is its midnight in UTC.
func (c calendar) moment(e edge, field, instead string, daysOn int) (time.Time, *Refusal) {
	if e.words == "" {
		return e.moment, nil
	}
	if !e.moment.IsZero() {
		return time.Time{}, refusal(Invalid, field, "give this or %s, and not both", instead)
	}
	date, after, ok := contract.ParseEdge(e.words)
	switch {
	case !ok:
		return time.Time{}, refusal(Invalid, field, `write a date like "2027-01-31", or a time from now like "+30d"`)
	case date.IsZero():
		return c.now.Add(after), nil
	case c.zone == nil:
		return date, nil
	}
	return contract.DayStart(c.zone, date.AddDate(0, 0, daysOn)), nil
}

// onADay puts a moment, in Unix milliseconds, off to the start of a day, if cover goes by days.
// Otherwise an owner could cancel at noon, and put that morning's incident in doubt.
func (c calendar) onADay(unix int64) int64 {
	if !c.byDays || unix == never {
		return unix
	}
	date := c.dateAt(unix)
	if contract.DayStart(c.zone, date).UnixMilli() == unix {
		return unix
	}
	return contract.DayStart(c.zone, date.AddDate(0, 0, 1)).UnixMilli()
}

// dateAt returns the day that holds a moment, as its midnight in UTC.
func (c calendar) dateAt(unix int64) time.Time {
	year, month, day := time.UnixMilli(unix).In(c.zone).Date()
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
}

// afterWaiting returns when a waiting period ends. If cover goes by days, it counts those of the zone, however long each is.
func (c calendar) afterWaiting(from int64, waiting time.Duration) int64 {
	const day = 24 * time.Hour
	if !c.byDays || c.onADay(from) != from { // Such a cover began before a move to days.
		return from + waiting.Milliseconds()
	}
	return contract.DayStart(c.zone, c.dateAt(from).AddDate(0, 0, int((waiting+day-1)/day))).UnixMilli()
}

// waitingCalendar returns the one by which the first n revisions count their waiting periods.
func (c *Contract) waitingCalendar(template *Template, n int) calendar {
	if c.Waiting == 0 || !template.parsed.Zoned() {
		return calendar{}
	}
	terms, err := template.parsed.Rebind(c.Params(n - 1))
	if err != nil { // Then it takes no question either.
		return calendar{}
	}
	return calendarOf(terms, 0)
}

// CoversFrom returns when the waiting period at the start of a policy's cover ends.
func (c *Contract) CoversFrom(template *Template) int64 {
	return c.waitingCalendar(template, len(c.History)).afterWaiting(c.Start(), c.Waiting)
}

// calendar returns that of a policy's newest terms.
//
// A loss that is known only by its day cannot be shown to have begun before a change on that day. So while cover runs, its
// claimants have notice: no change cuts a day that has begun. A move to a template that gives none does not shorten that.
func (c *Contract) calendar(template *Template, now int64) calendar {
	terms := c.termsOf(template.parsed, len(c.History)-1)
	days := calendarOf(terms, now)
	if r := &c.History[c.RevisionAt(now)]; len(c.claimants()) == 0 || now < r.From || r.Until <= now {
		return days
	}
	days.notice = terms.DayOverAt(days.now).UnixMilli()
	for _, move := range c.Moves {
		days.notice = max(days.notice, move.Notice)
	}
	return days
}

// putOff gives the ends of a revision the moments at which they can take effect, on cover that would otherwise last until end.
func (c calendar) putOff(r *Revision, end int64) {
	if c.notice != 0 {
		soonest := min(c.notice, end)
		r.From, r.Until = max(r.From, soonest), max(r.Until, soonest)
	}
	r.From, r.Until = c.onADay(r.From), c.onADay(r.Until)
}

// date returns a change with both of its ends as moments.
func (c calendar) date(change record.Amendment) (_ record.Amendment, refused *Refusal) {
	change.From, change.Until, refused = c.resolve(edge{change.From, change.Starts}, edge{change.Until, change.Ends})
	return change, refused
}
