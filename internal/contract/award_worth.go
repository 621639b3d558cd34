package contract

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// A worth is the least and the most that one statement would be awarded, wherever it lies within its bounds.
type worth struct {
	ruling.Sums
	period    int    // whose terms apply at its first moment
	continues bool   // they apply since it is a later part of an incident that began under them
	why       string // the note that says why its least is nothing, unless its figures say that
	err       error  // the contract's
}

// undecided is the worth of a statement that neither pays nor denies.
var undecided = ruling.Sums{Most: ruling.Unbounded}

// worth values a conclusive answer under all the terms that its beginning may fall under, and at nothing if it may fall under none.
func (c *Case) worth(a Answer) worth {
	began := c.start(a)
	if c.afterAsking(began) {
		return worth{period: int(c.current), why: BeganAfterAsked}
	}
	from, to := c.opening(a), began
	if c.template.dates(a) {
		to = c.openingAt(c.template.Span(a).Last)
	}
	if to.Before(from) {
		from, to = to, from
	}
	if c.afterAsking(to) { // Terms that had yet to come are looked at when the claim is settled: see [Case.Throughout].
		to = c.asked
	}
	periods, whole := c.cover.during(from, to, make([]int, 0, 4))
	if len(periods) == 0 {
		return worth{period: int(c.current), why: OutsideCover}
	}
	w := c.worthUnder(periods[0], a)
	for _, period := range periods[1:] {
		other := c.worthUnder(period, a)
		w.Least, w.Most = min(w.Least, other.Least), max(w.Most, other.Most)
		w.why, w.err = cmp.Or(w.why, other.why), cmp.Or(w.err, other.err)
	}
	if !whole {
		w.Least = 0
	}
	w.continues = c.cover[w.period].endsBy(began)
	return w
}

func (p Period) endsBy(t time.Time) bool { return !p.Until.IsZero() && !p.Until.After(t) }

// during appends the periods that hold any moment from one to another, and reports whether they hold all.
func (c Cover) during(from, to time.Time, periods []int) (_ []int, whole bool) {
	_, whole = c.at(from)
	for i, p := range c {
		if p.From.After(to) || p.endsBy(from) || p.endsBy(p.From) {
			continue
		}
		periods = append(periods, i)
		if whole && p.endsBy(to) {
			_, whole = c.at(p.Until)
		}
	}
	return periods, whole
}

// worthUnder values a conclusive answer under the terms of one period.
func (c *Case) worthUnder(period int, a Answer) worth {
	w := worth{period: period}
	switch {
	case c.prematureUnder(period, a):
		w.why = NotYet
	case c.mayBeOfAnotherTime(a):
		w.why = AcrossThreshold
	case a.body.bounded&c.template.awardReads != 0:
		w.Sums, w.why, w.err = c.awardsOverBounds(c.scopeOf(period, &a.body.checked))
	default:
		w.Least, w.err = c.exactAward(period, a)
		w.Most = w.Least
	}
	w.Least, w.Most = min(w.Least, ruling.Unbounded), min(w.Most, ruling.Unbounded)
	if w.why != "" || w.err != nil {
		w.Sums = undecided
	} else if w.Most > 0 && c.template.topsUp() && !c.template.dates(a) {
		w.Sums, w.why = ruling.Sums{}, Undated
	} else if c.template.Span(a).Undated() { // It may be older than any terms, however long they have been in force.
		w.Least = 0
	}
	return w
}

// within words a ruling whose result would show the statement of this worth.
func (w worth) within(r ruling.Ruling) (Ruling, error) {
	worded := Ruling{Award: r.Low, Terms: w.period}
	switch {
	case r.Note == ruling.AtLeast:
		worded.High, worded.Note = r.High, AtLeast
	case r.Low > 0:
	case w.err != nil:
		return worded, w.err
	case w.Sums == undecided && w.why != "", r.High == 0:
		worded.Note = w.why
	default:
		worded.High, worded.Note = r.High, AcrossThreshold
	}
	if r.Note == ruling.SourcesGone {
		worded = worded.with(SourcesGone)
	}
	if w.continues {
		worded = worded.with(EarlierTerms)
	}
	return worded, nil
}

// alone returns the ruling on a statement that every site gives.
func (c *Case) alone(w worth) (Ruling, error) {
	return w.within(ruling.Ruling{Low: w.Least, High: w.Most}.Paying(c.template.topsUp()))
}

// topsUp reports whether a later claim on an incident gets what a greater award adds.
func (t *Template) topsUp() bool { return t.pays == oncePerIncident }

// scopeOf returns the scope of an answer, under the terms of one period.
func (c *Case) scopeOf(period int, answer *object) *scope {
	return &scope{terms: c.cover[period].Terms, question: c, answer: answer}
}

func (c *Case) exactAward(period int, a Answer) (award int64, err error) {
	key := a.body.shortWeighed
	if period > 0 || key == 0 {
		return c.workOutAward(period, a)
	}
	award, known := c.awarded.find(key)
	if !known {
		award, err = c.workOutAward(period, a)
	}
	if !known && err == nil {
		c.awarded.add(key, award)
	}
	return award, err
}

// awarded remembers a case's last few awards. Most of a hearing's statements differ only in what the award does not read.
type awarded struct {
	keys [5]atomic.Uint64 // a [shortKey], whose last byte is its award's place among sums, from 1; or 0 if that is nothing
	sums [2]atomic.Int64  // each is set only once
}

// shortKey returns the fields that an award reads, above one spare byte; or 0 if they do not fit. Each has its length.
func shortKey(weighed string) uint64 {
	var key [8]byte
	if len(weighed) < len(key) {
		copy(key[:], weighed)
	}
	return binary.BigEndian.Uint64(key[:])
}

func (m *awarded) find(key uint64) (award int64, known bool) {
	for i := range m.keys {
		switch place := m.keys[i].Load() ^ key; {
		case place == 0:
			return 0, true
		case place <= uint64(len(m.sums)):
			return m.sums[place-1].Load(), true
		}
	}
	return 0, false
}

func (m *awarded) add(key uint64, award int64) {
	for place := 0; award != 0; place++ {
		if place == len(m.sums) {
			return
		}
		m.sums[place].CompareAndSwap(0, award)
		if m.sums[place].Load() == award {
			key, award = key+uint64(1+place), 0
		}
	}
	for i := 0; i < len(m.keys) && key != 0; i++ {
		key = m.keys[i].Swap(key)
	}
}

func (c *Case) workOutAward(period int, a Answer) (int64, error) {
	t := c.template
	work := func() (int64, error) { return t.awardIn(c.scopeOf(period, &a.body.checked)) }
	if t.award.readsClock || t.award.closure != nil {
		return work()
	}
	input := appendCounted(make([]byte, 0, 128), a.body.weighed)
	input = c.args.appendSome(c.cover[period].Terms.params.appendSome(input, t.award.uses.params), t.award.uses.args)
	return t.memory.awards.recall(t, input, work)
}

func (t *Template) awardIn(s *scope) (int64, error) {
	award, err := t.award.evalInt(s)
	if err == nil && award < 0 {
		return 0, t.award.failure(fmt.Sprintf("is %d", award), "an award must not be negative")
	}
	return award, err
}
