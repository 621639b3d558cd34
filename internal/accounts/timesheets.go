package accounts

import (
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/spending"
)

// turnTimesheet shelves the timesheet of a month that has ended, for good.
func (b *Books) turnTimesheet() {
	sheet := &b.Timesheet
	if b.Now.Unix >= sheet.Until {
		if sheet.Until != 0 {
			b.put(timesheetKey(sheet.Until), sheet)
		}
		*sheet = spending.Timesheet{Since: b.Now.Unix, Until: b.today().MonthEnd()}
	}
	sheet.Liars = max(sheet.Liars, b.liars())
}

func timesheetKey(monthEnd int64) []byte { return appendTime(timesheetSection.key(), monthEnd) }

// TimesheetUntil returns the timesheet of the month that ends at a time, or nil if that has had no block.
func (b *Books) TimesheetUntil(monthEnd int64) *spending.Timesheet {
	if monthEnd == b.Timesheet.Until {
		return &b.Timesheet
	}
	return shelving.Decode[spending.Timesheet](b.host.Shelf.Get(timesheetKey(monthEnd)))
}
