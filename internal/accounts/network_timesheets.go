package accounts

import (
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/spending"
)

// TurnTimesheet shelves the timesheet of a month that has ended, for good. It is called
// before each block's reports and hearings, and agreed is as for [spending.Timesheet.With].
func (b *Books) TurnTimesheet(agreed func() []uint64) {
	sheet := &b.Timesheet
	if b.Now.Unix >= sheet.Until {
		now := agreed()
		if sheet.Until != 0 {
			b.put(timesheetKey(sheet.Until), sheet.With(now))
		}
		*sheet = spending.Timesheet{Since: b.Now.Unix, Until: b.today().MonthEnd(), Before: now}
	}
	sheet.Liars = max(sheet.Liars, b.liars())
}

func timesheetKey(monthEnd int64) []byte { return appendTime(timesheetSection.key(), monthEnd) }

// TimesheetUntil returns the timesheet of the month that ends at a time, or nil if that has had no block.
func (b *Books) TimesheetUntil(monthEnd int64, agreed func() []uint64) *spending.Timesheet {
	if monthEnd == b.Timesheet.Until {
		return b.Timesheet.With(agreed())
	}
	return shelving.Decode[spending.Timesheet](b.host.Shelf.Get(timesheetKey(monthEnd)))
}

func sharesKey(app string, monthEnd int64) []byte {
	return appendTime(sharesSection.key(app), monthEnd)
}

// Shares returns each validator's share of what an application cost, in the month that ends at a time.
func (b *Books) Shares(app string, monthEnd int64) []spending.Share {
	if a := b.Accounts[app]; a != nil && a.Meter.Day.MonthEnd() == monthEnd {
		return a.Meter.Shares(b.isMember, b.liars())
	} else if shelved := shelving.Decode[[]spending.Share](b.host.Shelf.Get(sharesKey(app, monthEnd))); shelved != nil {
		return *shelved
	}
	return nil
}
