package api_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestTheTimesheetIsOpenToAllAndTheSameAtEveryNode(t *testing.T) {
	virtual.Test(t, testTheTimesheetIsOpenToAllAndTheSameAtEveryNode)
}

func testTheTimesheetIsOpenToAllAndTheSameAtEveryNode(t *testing.T) {
	n := newNetwork(t)
	n.settle(2)
	sheet, err := n.client().Timesheet(t.Context(), "")
	check(t, err)
	if w := sheet.Validators[0]; sheet.Month != "2001-09" || sheet.Closed || len(sheet.Validators) != validators || w.Votes == 0 || w.Seats != w.Votes {
		t.Errorf("got %+v", sheet)
	}
	_, first := n.curl(0, "GET /v1/validators/timesheet", "", nobody)
	n.expect(1, "GET /v1/validators/timesheet?month=2001-09", "", 200, first, nobody)
	n.expect(1, "GET /v1/validators/timesheet?month=2001-08", "", 200, `"closed":true,"validators"`)
	n.expect(1, "GET /v1/validators/timesheet?month=2001-13", "", 422, "like 2027-01")
	n.expect(1, "GET /v1/dissents?validator=6", "", 200, `{"count":0,"dissents":[]}`)
	n.expect(1, "GET /v1/dissents?validator=7", "", 422, "from 0 to 6")
}
