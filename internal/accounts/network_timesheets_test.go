package accounts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/spending"
)

func TestAMonthsTimesheetIsKeptOnceItHasEnded(t *testing.T) {
	s, votes := newStage(t), uint64(3)
	agreed := func() []uint64 { return []uint64{0, votes} }
	pass := func(days time.Duration, moreVotes uint64) {
		votes += moreVotes
		s.pass(days * 24 * time.Hour)
		s.books.TurnTimesheet(agreed)
	}
	pass(0, 0)
	s.report("insurer", 1000, 0, 1)
	pass(31, 10)
	s.report("insurer", 1500, 1)
	pass(62, 5)
	votes++
	for months, want := range map[int][2]uint64{1: {10, 1000}, 2: {5, 500}, 4: {1, 0}} {
		sheet := s.books.TimesheetUntil(dawn.AddDate(0, months, 0).UnixMilli(), agreed)
		if w := sheet.Work[1]; [2]uint64{w.Votes, w.Reported.Input} != want {
			t.Errorf("month %d is %+v, want %d votes and tokens", months, sheet, want)
		}
	}
	if sheet := s.books.TimesheetUntil(dawn.AddDate(0, 3, 0).UnixMilli(), agreed); sheet != nil {
		t.Errorf("a month with no block is %+v", sheet)
	}
}

func TestAnApplicationsMonthIsKeptByValidator(t *testing.T) {
	s := newStage(t)
	s.report("insurer", 1000, 0, 1, 2, 3)
	s.report("insurer", 1e9, 1)
	first, second := dawn.AddDate(0, 1, 0).UnixMilli(), dawn.AddDate(0, 2, 0).UnixMilli()
	open, bill := s.books.Shares("insurer", first), s.books.Spending("insurer").Month
	var billed uint64
	for _, share := range open {
		billed += share.Billed.Input
	}
	if liar := open[1]; open[0].Seats != 1 || liar.Seats != 2 || liar.Reported.Input != 1e9 || liar.Billed.Input > 1e6 || billed != bill.Input {
		t.Errorf("a bill of %v has the shares %+v", bill, open)
	}

	s.pass(31 * 24 * time.Hour)
	s.report("insurer", 1500, 2)
	if closed := s.books.Shares("insurer", first); !slices.Equal(closed, open) {
		t.Errorf("the month has become %+v", closed)
	}
	if next := s.books.Shares("insurer", second); next[1] != (spending.Share{}) || next[2].Seats != 1 || next[2].Billed.Input != 500 {
		t.Errorf("the next month is %+v", next)
	}
	if other := s.books.Shares("nobody", first); other != nil {
		t.Errorf("an unknown application has %+v", other)
	}
}
