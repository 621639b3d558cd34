package contract

import (
	"encoding/json"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// A page may date an event by its day, its week, its month or its year, or not at all. The model only names the period.
// Its ends are worked out here, so that seats which name the same period give the same bytes.

// Rounding is the step to which a page's last change is rounded up, so that seats agree though they read the page moments apart.
// Every zone's midnight is a multiple of it. So a page that was published before a deadline at midnight stays before it.
const Rounding = 15 * time.Minute

// Dates says what the times and dates in a model's reply come to.
type Dates struct {
	// Vague has the bounds of each field that is known less exactly than by its day, or is nil if there is none.
	Vague map[string]json.RawMessage
	// TooLate says that an event which must be past is dated wholly after the page's last change. The reply is then no report of it.
	TooLate bool
}

// ReadDates replaces each time and date in a model's fields by all that the page proves of it. A past field that the model has
// left out stays out, and only [Dates.Vague] has its bounds. changed is no sooner than the page's last change, and zone is a [Brief]'s.
func (t *Template) ReadDates(zone, page string, changed time.Time, fields map[string]json.RawMessage) (dates Dates) {
	if fields == nil {
		return dates
	}
	for i := range t.rules {
		if r := &t.rules[i]; r.spans() && fields[r.field.name] != nil {
			if n, isPeriod := t.period(i, zone, bare(fields[r.field.name])); isPeriod {
				fields[r.field.name] = r.field.boundsJSON(n)
			}
		}
	}
	t.AsWritten(page, fields)
	t.DateIn(zone, page, fields)
	t.inEveryZone(page, fields)
	for i := range t.rules {
		f := t.rules[i].field
		n, isKnown := t.provenOf(i, fields)
		if !isKnown {
			continue
		}
		isStated, latest := fields[f.name] != nil, f.latestBy(changed)
		switch {
		case !t.isPast(i) || n.high <= latest:
		case n.low > latest:
			dates.TooLate = true
		default:
			n.high = latest
			if isStated {
				fields[f.name] = f.boundsJSON(n)
			}
		}
		if n.isVague() {
			if dates.Vague == nil {
				dates.Vague = map[string]json.RawMessage{}
			}
			dates.Vague[f.name] = f.boundsJSON(n)
		}
	}
	return dates
}

// inEveryZone replaces each time that has an hour and no offset by all that it may mean.
func (t *Template) inEveryZone(page string, fields map[string]json.RawMessage) {
	for _, f := range t.answer.fields {
		raw := fields[f.name]
		if f.kind != timeKind || !f.takesBounds || raw == nil {
			continue
		}
		first, fixed, ok := forgiving.moment(f, raw)
		if !ok || fixed || !notation.HasHour(bare(raw)) {
			continue
		}
		last := first
		if isMidnight(first) && stampsMidnight(page, first) { // It may be a plain day.
			last = first.Add(day - time.Second)
		}
		fields[f.name] = f.boundsJSON(interval{low: float64(first.Add(-furthestEast).Unix()), high: float64(last.Add(-furthestWest).Unix())})
	}
}

// isPast reports whether field i is a time or a date that had come when its page was written.
func (t *Template) isPast(i int) bool { return t.rules[i].past || i == t.began }

// provenOf returns the bounds of field i among a model's fields, if it is a time or a date that applies. A past one that is left out is undated.
func (t *Template) provenOf(i int, fields map[string]json.RawMessage) (_ interval, isKnown bool) {
	r := &t.rules[i]
	if !r.spans() {
		return interval{}, false
	}
	if r.onlyIf >= 0 {
		condition := t.rules[r.onlyIf].field
		if given := fields[condition.name]; given == nil || forgiving.scalar(condition, given) != types.True {
			return interval{}, false
		}
	}
	given := fields[r.field.name]
	if given == nil {
		return interval{low: ruling.Ever, high: r.field.limits().high}, t.isPast(i)
	}
	v := forgiving.scalar(r.field, given)
	if v == nil {
		return interval{}, false
	}
	return spanOf(v), true
}

// latestBy returns the last moment, or the last date anywhere, of which a page that was changed at some time can tell.
func (s *shape) latestBy(changed time.Time) float64 {
	latest := changed.Truncate(Rounding).Add(Rounding - time.Second)
	if s.kind == dateKind {
		latest = dateOf(latest.UTC().Add(furthestEast))
	}
	return float64(latest.Unix())
}

func (s *shape) boundsJSON(n interval) json.RawMessage {
	if n.low == n.high {
		return appendJSON(nil, s.number(n.low))
	}
	n.of = s.kind
	return n.appendJSON(nil)
}

func (n interval) isVague() bool { return ruling.IsVague(ruling.Bounds{Least: n.low, Most: n.high}) }

var dayAtOffset = dfa.MustCompile(`^(\d{4}-\d\d-\d\d) ?([+-]\d\d:\d\d)$`)

// period returns the bounds in field i of a day with its offset, or of a longer period.
// A period with no offset is taken in every zone, since the place of an event need not be in the policy's.
func (t *Template) period(i int, zone, text string) (_ interval, ok bool) {
	between := func(first, last time.Time) interval {
		return interval{low: float64(first.Unix()), high: float64(last.Unix())}
	}
	isDate := t.rules[i].field.kind == dateKind
	if m := dayAtOffset.FindStringSubmatch(text); m != nil {
		midnight, err := time.Parse(time.DateOnly+"Z07:00", m[1]+m[2])
		end := midnight.Add(day - time.Second)
		switch {
		case !isDate:
			return between(midnight, end), err == nil
		case i == t.began && t.Zoned():
			return between(dateOf(midnight.In(findZone(zone))), dateOf(end.In(findZone(zone)))), err == nil
		}
		return between(dateOf(midnight), dateOf(midnight)), err == nil
	}
	first, next, ok := longPeriod(text)
	if isDate {
		return between(first, next.Add(-day)), ok
	}
	return between(first.Add(-furthestEast), next.Add(-furthestWest-time.Second)), ok
}

// longPeriod returns the first day of a week, a month or a year, and the day after its last.
// A week is named by its Monday. It has both of its Sundays, since some countries begin the week on one.
func longPeriod(text string) (first, next time.Time, ok bool) {
	if date, isWeek := strings.CutPrefix(strings.ToLower(text), "week of "); isWeek {
		named, err := time.Parse(time.DateOnly, date)
		monday := named.AddDate(0, 0, -(int(named.Weekday())+6)%7)
		first, next = monday.Add(-day), monday.Add(7*day)
		if !monday.Equal(named) { // It may mean the week that holds that day, or the seven days from it.
			next = named.Add(7 * day)
		}
		return first, next, err == nil
	}
	if month, err := time.Parse("2006-01", text); err == nil {
		return month, month.AddDate(0, 1, 0), true
	}
	year, err := time.Parse("2006", text)
	return year, year.AddDate(1, 0, 0), err == nil
}

// Vague reports whether a span is wider than a plain day.
func (s Span) Vague() bool { return ruling.IsVague(s.bounds()) }

// Undated reports whether a span has no earliest moment, since its page had no word of when. One that ends before 1900 is only old.
func (s Span) Undated() bool { return s.First <= ruling.Ever && ruling.Ever < s.Last }

// dating returns the index of the field that says when an answer's event happened, or -1.
func (t *Template) dating() int {
	for i := range t.rules {
		if r := &t.rules[i]; t.began < 0 && r.past && r.spans() && !r.combined() {
			return i
		}
	}
	return t.began
}

// eachTime visits the bounds of each time and date that two answers both have.
func (t *Template) eachTime(a, b Answer, visit func(r *rule, ofA, ofB interval)) {
	a, b, ok := t.conclusive(a, b)
	for i := 0; ok && i < len(t.rules); i++ {
		if r := &t.rules[i]; r.spans() && r.applies(&a.body.checked) && r.applies(&b.body.checked) {
			visit(r, spanOf(a.body.checked.values[i]), spanOf(b.body.checked.values[i]))
		}
	}
}

// DatedApart reports whether two answers' times differ by more than their tolerances, so that they cannot both be true of one event.
func (t *Template) DatedApart(a, b Answer) (apart bool) {
	t.eachTime(a, b, func(r *rule, ofA, ofB interval) { apart = apart || !r.overlap(ofA, ofB) })
	return apart
}

// DatedBefore reports whether they are apart, with the first answer's time the earlier.
func (t *Template) DatedBefore(a, b Answer) (before bool) {
	t.eachTime(a, b, func(r *rule, ofA, ofB interval) { before = before || !r.overlap(ofA, ofB) && ofA.high < ofB.low })
	return before
}

// HappenedAfter reports whether an answer's event was surely after a moment, in any zone.
func (t *Template) HappenedAfter(a Answer, moment time.Time) (after bool) {
	t.eachTime(a, a, func(r *rule, when, _ interval) {
		if dating := t.dating(); dating >= 0 && r == &t.rules[dating] {
			after = when.low-max(r.absolute, furthestEast.Seconds()) > float64(moment.Unix())
		}
	})
	return after
}

// DatedCloser reports whether one answer's times are, in all, narrower than another's.
func (t *Template) DatedCloser(a, than Answer) bool {
	wider := 0.0
	t.eachTime(a, than, func(_ *rule, ofA, other interval) { wider += (other.high - other.low) - (ofA.high - ofA.low) })
	return wider > 0
}

// Overstates reports whether an answer gives a time much more exactly than a vague one does. The two may be alike, but
// the vague one does not bear the other out: a liar could otherwise pick any hour of a month, and have a result show it.
// Spans of about one width bear each other out, as two do that end at different changes of a page.
func (t *Template) Overstates(a, vague Answer) (overstates bool) {
	if vague.IsZero() || vague.body.template == t && vague.body.bounded == 0 {
		return false
	}
	t.eachTime(a, vague, func(_ *rule, ofA, other interval) {
		overstates = overstates || other.isVague() && other.high-other.low > 2*(ofA.high-ofA.low)
	})
	return overstates
}
