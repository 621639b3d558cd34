package world

import (
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
)

// A Dating says how closely a report gives the beginning of its incident.
type Dating uint8

// They are in the order of their widths.
const (
	ByMinute Dating = iota
	ByDayInUTC
	ByDay // in no stated zone
	ByWeek
	ByMonth
	Undated
)

// start returns the first moment of the period by which a beginning is reported, so that a report tells no more than it says.
func (d Dating) start(began time.Time) int64 {
	day := began.Truncate(24 * time.Hour)
	switch d {
	case ByMinute:
		return began.Unix()
	case ByWeek:
		return day.AddDate(0, 0, -(int(day.Weekday())+6)%7).Unix()
	case ByMonth:
		return day.AddDate(0, 0, 1-day.Day()).Unix()
	case Undated:
		return 0
	}
	return day.Unix()
}

// modelsLayouts are the forms in which a validator's prompt asks for each period.
var modelsLayouts = [...]string{
	ByMinute: time.RFC3339, ByDayInUTC: "2006-01-02 -07:00", ByDay: time.DateOnly, ByWeek: "week of 2006-01-02", ByMonth: "2006-01",
}

func (d Dating) json(began time.Time) string {
	if d == Undated {
		return "null"
	}
	return `"` + began.Format(modelsLayouts[d]) + `"`
}

// A Hedge is a word that makes a report's figure approximate.
type Hedge uint8

// The true figure is at most a tenth below one that is Nearly, and anywhere above one that is MoreThan.
const (
	Exactly Hedge = iota
	Nearly
	MoreThan
)

// Words returns what stands before the figure, with its space.
func (h Hedge) Words() string { return [...]string{"", "nearly ", "more than "}[h] }

// Number returns the hours or the minutes of a value, or 0 if it has neither.
func (v Value) Number() float64 { return v.Hours + v.Minutes }

// WithNumber returns a value with other hours or minutes, if it has either.
func (v Value) WithNumber(n float64) Value {
	if v.Hours > 0 {
		v.Hours = n
	} else if v.Minutes > 0 {
		v.Minutes = n
	}
	return v
}

// Allows returns the least and the most that a page may be taken to report. A cautious reader allows a fifth for "nearly".
func (f *Facts) Allows() (least, most Value) {
	switch f.Hedge {
	case Nearly:
		return f.Value.WithNumber(0.8 * f.Value.Number()), f.Value
	case MoreThan:
		return f.Value, f.Value.WithNumber(math.Inf(1))
	}
	return f.Value, f.Value
}

// blurDate reports a beginning no more closely than by some period. Dates before 1901 stay as they are,
// because the network takes the year 1900 for "no date".
func (id *Identity) blurDate(d Dating) {
	if began := id.Beginning(); id.Dating == ByMinute && began.Year() > ever.Year() {
		id.Dating, id.Began = d, d.start(began)
	}
}

// blur makes a page's report as vague as its site is about that incident. What it says stays true of what it said.
func (w *World) blur(facts *Facts, site dice.Roll) {
	web := &w.scenario.Web
	switch luck := site.Nth(0).Float(); {
	case luck < web.Undated:
		facts.Identity.blurDate(Undated)
	case luck < web.Undated+web.RoughlyDated:
		facts.Identity.blurDate(Dating(site.Nth(1).Between(int(ByDayInUTC), int(ByMonth))))
	}
	const smallest = 10 // A lesser figure has no whole number within a tenth above it.
	n := facts.Value.Number()
	if facts.Status != Reported || n < smallest || !site.Nth(2).Chance(web.Approximate) {
		return
	}
	if by := site.Nth(3); site.Nth(4).Chance(0.5) {
		facts.Hedge, facts.Value = Nearly, facts.Value.WithNumber(n+float64(by.Between(1, int(n/10))))
	} else {
		facts.Hedge, facts.Value = MoreThan, facts.Value.WithNumber(n-float64(by.Between(1, int(n/4))))
	}
}

// Reports returns what each site says of an incident at a time.
func (w *World) Reports(incident Incident, t time.Duration) []Facts {
	pages := make([]Facts, len(w.sites))
	for i, site := range w.sites {
		pages[i] = w.Published(Page{site, incident}, t)
	}
	return pages
}
