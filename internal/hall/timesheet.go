package hall

import "github.com/tallyhall/tallyhall/internal/spending"

// Timesheet returns what each validator did in the month that ends at a time, or nil if that has had no block.
func (h *Hall) Timesheet(monthEnd int64) *spending.Timesheet {
	return h.books.TimesheetUntil(monthEnd, h.steering.Agreed)
}
