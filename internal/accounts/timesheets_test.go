package accounts_test

import (
	"testing"
	"time"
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
