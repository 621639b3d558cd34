package contract

import (
	"cmp"
	"encoding/binary"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// A Span is the first and the last moment at which an incident may have begun, in seconds since 1970.
// A date counts as its 00:00 UTC in any zone, so that all days are as long. The zero value is no beginning.
type Span struct {
	_           struct{} `cbor:",toarray"`
	First, Last int64
}

// Join returns the least span that holds both.
func (s Span) Join(other Span) Span {
	if s == (Span{}) || other == (Span{}) {
		return cmp.Or(s, other)
	}
	return Span{First: min(s.First, other.First), Last: max(s.Last, other.Last)}
}

// Holds reports whether another span lies within this one, give or take so many seconds.
func (s Span) Holds(other Span, give int64) bool {
	return other.First >= s.First-give && other.Last <= s.Last+give
}

// Meets reports whether two spans have a moment in common.
func (s Span) Meets(other Span) bool {
	return s != Span{} && other != Span{} && s.First <= other.Last && other.First <= s.Last
}

// MayJoin reports whether an answer may be of one incident with something that began in a span.
func (t *Template) MayJoin(a Answer, s Span) bool { return t.SpansMayJoin(t.Span(a), s) }

// SpansMayJoin reports the same of two spans.
func (t *Template) SpansMayJoin(a, b Span) bool {
	within := int64(t.sameWithin / time.Second)
	return b != Span{} && a.Meets(Span{First: b.First - within, Last: b.Last + within})
}

// AreTwoLosses reports whether two findings surely began more than the hours clause apart. One with no date may be of any loss.
func (t *Template) AreTwoLosses(a, b Span) bool {
	return a != Span{} && b != Span{} && !t.SpansMayJoin(a, b)
}

func (s Span) bounds() ruling.Bounds {
	return ruling.Bounds{Least: float64(s.First), Most: float64(s.Last)}
}

// dates reports whether an answer of this template says when its incident began.
func (t *Template) dates(a Answer) bool {
	return a.body.dated
}

// Span returns when an answer says that its incident began.
func (t *Template) Span(a Answer) Span {
	a, err := t.adopt(a)
	if err != nil {
		return Span{}
	}
	return a.body.began
}

// WithSpan returns an answer with another beginning, if it has one.
func (t *Template) WithSpan(a Answer, s Span) Answer {
	if s == (Span{}) || s == t.Span(a) {
		return a
	}
	return t.rewrite(a, func(r *rule, i int, v ref.Val) ref.Val {
		if i == t.began {
			return r.field.fromInterval(interval{low: float64(s.First), high: float64(s.Last)})
		}
		return v
	})
}

// The offsets of the world's zones lie between these.
const furthestWest, furthestEast = -12 * time.Hour, 14 * time.Hour

// wholeDay reads a day that is given for a time: the whole of it at its offset, or in every zone if it states none.
func wholeDay(text string) (_ interval, ok bool) {
	if len(text) > len("2027-01-31+01:00") {
		return interval{}, false
	}
	layout, earliest, latest := time.DateOnly+"Z07:00", time.Duration(0), day
	if len(text) <= len(time.DateOnly) {
		layout, earliest, latest = time.DateOnly, -furthestEast, day-furthestWest
	}
	midnight, err := time.Parse(layout, text)
	start, end := midnight.Add(earliest), midnight.Add(latest)
	return interval{low: float64(start.Unix()), high: float64(end.Unix() - 1)}, err == nil
}

// at returns the time, the date or the duration that is so many seconds along its line.
func (s *shape) at(seconds int64) ref.Val {
	switch t := timestamp(time.Unix(seconds, 0)); s.kind {
	case timeKind:
		return t
	case dateKind:
		return types.String(t.Format(time.DateOnly))
	}
	return types.Duration{Duration: time.Duration(seconds) * time.Second}
}

// A time or a date that takes bounds is packed as its start, above two bits. Its width follows, if it has one.
// They count minutes and whole hours where those will do, so that a day takes five bytes.
const (
	inSeconds = 1 << iota
	hasWidth

	minute, hour = 60, 3600
)

func packSpan(b []byte, n interval) []byte {
	start, width, form := int64(n.low), int64(n.high-n.low), int64(0)
	if width > 0 {
		width, form = width+1, hasWidth
	}
	if start%minute == 0 && width%hour == 0 {
		start, width = start/minute, width/hour
	} else {
		form |= inSeconds
	}
	b = binary.AppendVarint(b, start<<2|form)
	if width > 0 {
		b = binary.AppendUvarint(b, uint64(width))
	}
	return b
}

func (u *unpacker) span() interval {
	head, width := u.signed(), int64(0)
	start := head >> 2
	if head&hasWidth != 0 {
		width = int64(u.unsigned())
	}
	if head&inSeconds == 0 {
		start, width = start*minute, width*hour
	}
	return interval{low: float64(start), high: float64(start + max(width-1, 0))}
}
