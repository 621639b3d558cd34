package source

import "time"

// A Stamp is a time that a publisher has stated. The zero value is none.
type Stamp struct {
	At        time.Time // as if in UTC, unless it has an offset
	HasOffset bool
	IsDay     bool // it stands for the whole day that begins At, and has no offset

	// Written is the hour that was stated, if it is taken for a day only because it is midnight in UTC.
	Written time.Time
}

// StampOf returns the stamp of a time whose offset is known, such as an [Entry]'s. Midnight
// means the whole day, since programs write it where they know no hour. Some keep that in UTC, and print it in their own zone.
func StampOf(t time.Time) Stamp {
	if t.IsZero() {
		return Stamp{}
	}
	isMidnight := func(t time.Time) bool { return t.Hour()+t.Minute()+t.Second() == 0 }
	switch {
	case isMidnight(t):
		return Stamp{At: time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC), IsDay: true}
	case isMidnight(t.UTC()):
		return Stamp{At: t.UTC().Truncate(time.Second), IsDay: true, Written: t}
	}
	return Stamp{At: t, HasOffset: true}
}

// IsZero reports whether nothing was stated.
func (s Stamp) IsZero() bool { return s.At.IsZero() }

// End returns the last moment that a stamp can mean, by its own clock.
func (s Stamp) End() time.Time {
	if s.IsDay {
		return s.At.Add(24*time.Hour - time.Nanosecond)
	}
	return s.At
}

// A Span runs from a page's earliest stated publication to its latest stated publication or change.
//
// Invariant: if From is set, so is To, which does not end before it. A page that states no
// publication spans all time, even if it states a change.
type Span struct{ From, To Stamp }

// IsStated reports whether the page states its publication.
func (s Span) IsStated() bool { return !s.From.IsZero() }

// Published returns the span widened by a stated publication.
func (s Span) Published(at Stamp) Span {
	if at.IsZero() {
		return s
	}
	if s.From.IsZero() || at.At.Before(s.From.At) {
		s.From = at
	}
	return s.Changed(at)
}

// Changed returns the span widened by a stated change. Its end loses its offset if a time that states none may be later.
func (s Span) Changed(at Stamp) Span {
	other := at
	if at.End().After(s.To.End()) {
		s.To, other = at, s.To
	}
	if s.To.HasOffset && other.latest().After(s.To.At) && !other.IsDay && other.At.Format(time.DateTime) != s.To.At.Format(time.DateTime) {
		s.To.HasOffset = false
	}
	return s
}

// Latest returns the last moment at which the page may have been changed, or the zero time if it states no publication.
func (s Span) Latest() time.Time {
	if !s.IsStated() {
		return time.Time{}
	}
	return s.To.latest()
}

// latest returns the last moment that a stamp can mean, in any zone.
func (s Stamp) latest() time.Time {
	const furthestWest = 12 * time.Hour
	if s.HasOffset {
		return s.At
	}
	return s.End().Add(furthestWest)
}

// greatestOffset is how far any zone is from UTC.
const greatestOffset = 14 * time.Hour

// Precedes reports whether a span surely ends before another of the same site begins.
func (s Span) Precedes(later Span) bool {
	if !s.IsStated() || !later.IsStated() {
		return false
	}
	gap := later.From.At.Sub(s.To.End())
	if s.To.HasOffset && later.From.HasOffset {
		return gap > 0
	}
	return gap > greatestOffset
}
