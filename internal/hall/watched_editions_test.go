package hall_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A closure has begun when the policy moves to other sites. Only the old ones then report it.
func TestAWatchFindsALossThatOnlyAnOlderEditionsSourcesReport(t *testing.T) {
	known.Bug(t, "MEM3", "the watch left")
	c := newCourt(t, 4)
	c.coverByPages("a b c", "")
	c.send(record.Request{Kind: record.Watch, App: "payer", Subject: "p", Body: []byte(`{"every": "30s"}`)}, nil)
	c.send(record.Request{Kind: record.Move, App: "payer", Subject: "p", Body: []byte(`{"params": {"sites": ` + addressList("d e f", "") + `}}`)}, nil)
	c.run(time.Minute)
	c.board(closedHours(55), closedHours(55), closedHours(55))
	c.run(5 * time.Minute)
	if q := c.result(c.claimOn("p", `{"@edition": 1}`)); q.Paid != 0 {
		t.Errorf("the watch left %d to be claimed by hand", q.Paid)
	}
}
