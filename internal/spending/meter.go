package spending

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Day is one of UTC, counted from 1970.
type Day int64

const msADay = 24 * 60 * 60 * 1000

// DayOf returns the day of a time in Unix milliseconds.
func DayOf(unix int64) Day { return Day(unix / msADay) }

// End returns when the day is over, in Unix milliseconds.
func (d Day) End() int64 { return int64(d+1) * msADay }

// MonthEnd returns when the day's month is over, in Unix milliseconds.
func (d Day) MonthEnd() int64 {
	year, month, _ := time.UnixMilli(d.End() - 1).UTC().Date()
	return time.Date(year, month+1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
}

// mostOfAMonth bounds what one validator can be counted for, so that no sum overflows.
var mostOfAMonth = record.Tokens{Input: 1 << 48, Output: 1 << 48}

// Totals are what an application has been charged.
type Totals struct {
	_                               struct{} `cbor:",toarray"`
	Today, Month, LastMonth, Always record.Tokens
}

// A Meter is what one application has spent.
//
// Draws spread its work evenly over the validators, so honest ones report much the same
// over a day, and over a third of all have vouched for the ceiling. Liars can thus make
// a bill no larger than if each of them had worked as hard as the busiest honest validator,
// and a leeway more. Nor can they make it smaller than the ceiling lets the honest reports be.
type Meter struct {
	Day      Day    // of its latest change
	Totals   Totals // as of that day, and of the last [Meter.Settle]
	Asked    uint64 // questions and checks, this month
	Readings []Reading
	Seats    []uint64 // to which each validator has been called, this month
}

// A Reading is one validator's part of a meter, which is indexed by their numbers.
type Reading struct {
	_            struct{} `cbor:",toarray"`
	Called       Day      // when it last had a seat for the application; 0 if it never has
	Since        time.Duration
	Total        record.Tokens // its latest report
	Today, Month record.Tokens
}

// Members says which validators are in the network.
type Members func(record.Validator) bool

// On returns the totals as they stand on a day.
func (m *Meter) On(day Day) Totals {
	t := m.Totals
	if day <= m.Day {
		return t
	}
	t.Today = record.Tokens{}
	if end := m.Day.MonthEnd(); day.MonthEnd() == DayOf(end).MonthEnd() {
		t.Month, t.LastMonth = record.Tokens{}, t.Month
	} else if day.MonthEnd() != end {
		t.Month, t.LastMonth = record.Tokens{}, record.Tokens{}
	}
	return t
}

// Turn moves the meter on to a later day. It must have been settled.
func (m *Meter) Turn(day Day) {
	newMonth := day.MonthEnd() != m.Day.MonthEnd()
	for i := range m.Readings {
		r := &m.Readings[i]
		r.Today = record.Tokens{}
		if newMonth {
			r.Month = record.Tokens{}
		}
	}
	if newMonth {
		m.Asked, m.Seats = 0, nil
	}
	m.Day, m.Totals = day, m.On(day)
}

// Call notes that validators have been given seats.
func (m *Meter) Call(called []record.Validator) {
	for _, v := range called {
		if lacking := int(v) + 1 - len(m.Readings); lacking > 0 {
			m.Readings = append(m.Readings, make([]Reading, lacking)...)
		}
		if lacking := int(v) + 1 - len(m.Seats); lacking > 0 {
			m.Seats = append(m.Seats, make([]uint64, lacking)...)
		}
		m.Readings[v].Called = m.Day
		m.Seats[v]++
	}
}

// Read takes a validator's report, and returns what is new in it. That is nothing unless it has had
// a seat this day or the last, or every liar could claim its leeway from an application that asks once.
func (m *Meter) Read(v record.Validator, report record.Spent) (more record.Tokens) {
	if int(v) >= len(m.Readings) || report.Since < m.Readings[v].Since {
		return more
	}
	r := &m.Readings[v]
	if report.Since > r.Since {
		r.Since, r.Total = report.Since, record.Tokens{}
	}
	more = report.Tokens.Over(r.Total)
	r.Total = r.Total.Plus(more)
	if r.Called == 0 || r.Called < m.Day-1 {
		return record.Tokens{}
	}
	more = more.AtMost(mostOfAMonth.Over(r.Month))
	r.Today, r.Month = r.Today.Plus(more), r.Month.Plus(more)
	return more
}

// Settle brings the totals up to date with the reports. A total never falls.
// Those who have left the network are still paid for, but vouch for nobody.
func (m *Meter) Settle(member Members, liars int) {
	today := m.sum(member, liars, func(r *Reading) record.Tokens { return r.Today })
	month := m.sum(member, liars, monthOf)
	t := &m.Totals
	more := month.Over(t.Month)
	t.Today, t.Month, t.Always = t.Today.Plus(today.Over(t.Today)), t.Month.Plus(more), t.Always.Plus(more)
	t.Today = t.Today.AtMost(t.Month)
}

func monthOf(r *Reading) record.Tokens { return r.Month }

func (m *Meter) ceiling(member Members, liars int, of func(*Reading) record.Tokens) record.Tokens {
	reports := make([]record.Tokens, 0, len(m.Readings))
	for v := range m.Readings {
		if member(record.Validator(v)) {
			reports = append(reports, of(&m.Readings[v]))
		}
	}
	return ceiling(reports, liars)
}

func (m *Meter) sum(member Members, liars int, of func(*Reading) record.Tokens) (sum record.Tokens) {
	most := m.ceiling(member, liars, of)
	for v := range m.Readings {
		sum = sum.Plus(of(&m.Readings[v]).AtMost(most))
	}
	return sum
}

// firstGuess is what a question is expected to cost before any has been billed: five seats of three pages.
const firstGuess = 25_000

// Expected returns what so many open questions will probably cost, going by this month's.
func (m *Meter) Expected(open uint64) uint64 {
	return open * ((m.Totals.Month.Sum() + open*firstGuess) / max(m.Asked, open, 1))
}
