package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// lastedFromDay dates a closure by nothing but the day of some moment.
func lastedFromDay(moment time.Duration, hours int) string {
	return fmt.Sprintf(`{"began":%q,"hours":%d}`, founded.Add(moment).Format(time.DateOnly), hours)
}

// A closure is known only by the day of an amendment. A later part of it says nothing of which terms it began under, but has its own if those pay more.
func TestALaterPartGetsTheLeastOfTheTermsThatItsIncidentMayHave(t *testing.T) {
	t.Parallel()
	const amended = 2*ledgerDay + time.Hour
	for params, want := range map[string]int64{
		`{"payout":9000}`: 36000, `{"payout":500}`: 2000,
		`{"threshold":55}`: 2000, `{"threshold":30}`: 4000, // Under these the first part has the same award.
	} {
		l := newLedgerHall(t, 4)
		l.must("payer", record.Publish, "", ledgerByIncident)
		l.createToChange("tiered", `{"threshold":48,"payout":1000,"cover":1000000}`)
		l.book(amended, record.Amend, `{"params":`+params+`}`)
		l.skipTo(20 * ledgerDay)
		first, later := l.claim("p", lastedFromDay(amended, 59)), l.claim("p", ledgerLasted(amended+40*time.Hour, 150))
		if paid := l.paidOn("p"); paid != want {
			t.Errorf("after %s it has had %d, want %d: the first part is %s, and the later %s", params, paid, want, ledgerTell(first), ledgerTell(later))
		}
	}
}

// A limit is raised and put back within one day. The day's first and last terms then have one limit, and not as much of it left.
func TestALimitThatIsPutBackWithinASpanLeavesOnlyWhatItHasLeft(t *testing.T) {
	t.Parallel()
	const raised = 2*ledgerDay + time.Hour
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", ledgerByIncident+"pays: every_time\n")
	l.createToChange("tiered", `{"threshold":48,"payout":1000,"cover":1000}`)
	for hour, cover := range []int{2000, 1000} {
		l.book(raised+time.Duration(hour)*time.Hour, record.Amend, fmt.Sprintf(`{"params":{"cover":%d}}`, cover))
	}
	l.skipTo(20 * ledgerDay)
	l.claim("p", ledgerLasted(raised+time.Minute, 60))
	l.pages["by-day"] = lastedFromDay(raised, 60)
	if q := l.await(l.ask("p", "by-day"), time.Minute); !isInDoubt(q) || l.paidOn("p") != 1000 {
		t.Errorf("it has had %d, and the claim by the day is %s", l.paidOn("p"), ledgerTell(q))
	}
}
