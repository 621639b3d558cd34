package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

func TestATrialNamesThePoliciesWhoseAnswersCouldBecomeFinal(t *testing.T) {
	const day = 24 * time.Hour
	report, books := &Report{clock: 10 * day}, new(accounts.Books)
	books.Emergency.Contracts = map[string]uint64{"quarantined": 1}
	add := func(policy, status string, window, age time.Duration) {
		opened := stream.Moment{Height: 1, Clock: report.clock - age}
		report.add(&stream.Question{Contract: policy, Status: status, Limits: stream.Limits{Window: window}, Windows: [2]stream.Moment{{}, opened}}, books)
	}
	add("short", "accepted", time.Minute, 0)
	add("short", "accepted", time.Minute, 0)
	add("long", "accepted", day, time.Hour)
	add("nearly-over", "accepted", day, day-time.Hour)
	add("pending-short", "pending", time.Minute, 0)
	add("pending-long", "pending", day, 10*day)
	add("quarantined", "accepted", time.Minute, 0)
	if got := fmt.Sprint(report.Closing); got != "[short nearly-over pending-short]" {
		t.Errorf("it names %s", got)
	}
}
