package hall_test

import (
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestTheTimesheetNamesTheWrongAndTheSilent(t *testing.T) {
	t.Parallel()
	const wrong, silent = 7, 8
	c := newCrowd(t, 20)
	c.mind = func(d kernel.Duty) conduct {
		odd, isOdd := map[record.Validator]conduct{wrong: reads(30), silent: {answer: "silent"}}[d.To]
		if isOdd {
			return odd
		}
		return reads(12)
	}
	c.claim(30, 3)
	for range 60 { // for the last seats
		c.block()
	}

	seated := map[record.Validator]uint64{}
	for _, q := range c.ended {
		for _, seat := range q.Rounds[0].Hearing.Seats {
			seated[seat.Validator]++
		}
	}
	sheet := c.hall.Timesheet(c.hall.Books().Timesheet.Until)
	for v := range record.Validator(20) {
		want := [3]uint64{seated[v], 0, 0}
		switch v {
		case wrong:
			want = [3]uint64{seated[v], seated[v], 0}
		case silent:
			want = [3]uint64{0, 0, seated[v]}
		}
		if w := sheet.Work[v]; [3]uint64{w.Votes, w.Dissents, w.Absences} != want || seated[v] == 0 {
			t.Errorf("validator %d has %+v; by the records, its votes, dissents and absences are %v", v, w, want)
		}
	}
	for _, d := range sheet.Work[wrong].LatestDissents() {
		h := c.ended[d.Question].Rounds[0].Hearing
		if h.ID != d.Hearing || !slices.ContainsFunc(h.Seats, func(s certificate.Seat) bool { return s.Validator == wrong }) {
			t.Errorf("%+v leads to %+v", d, h)
		}
	}
}
