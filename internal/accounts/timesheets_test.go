package accounts_test

import (
	"testing"
	"time"
)

func TestAMonthsTimesheetIsKeptOnceItHasEnded(t *testing.T) {
	s := newStage(t)
	s.report("insurer", 1000, 0, 1)
	s.pass(31 * 24 * time.Hour)
	s.report("insurer", 1500, 1)
	s.pass(62 * 24 * time.Hour)
	s.pass(time.Second)
	for months, want := range map[int]uint64{1: 1000, 2: 500} {
		if sheet := s.books.TimesheetUntil(dawn.AddDate(0, months, 0).UnixMilli()); sheet.Work[1].Reported.Input != want {
			t.Errorf("month %d is %+v, want %d tokens", months, sheet, want)
		}
	}
	if sheet := s.books.TimesheetUntil(dawn.AddDate(0, 3, 0).UnixMilli()); sheet != nil {
		t.Errorf("a month with no block is %+v", sheet)
	}
}
