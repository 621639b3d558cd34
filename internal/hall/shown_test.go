package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestAResultSaysTheLeastAndTheMostWhenTheyDiffer(t *testing.T) {
	r := newRemoval(t)
	r.alone = true
	r.publish(2, "? params.payout : 0", "? params.payout : 400")
	r.skipTo(801 * time.Hour)
	for i, c := range []struct{ template, hours, want string }{
		{"strike@2", `{"at_least":31}`, `{"$award":{"max":1000,"min":400}`},
		{"strike", `{"at_least":31}`, `{"$award":{"max":1000,"min":0}`},
		{"strike@2", `60`, `{"hours":`},
	} {
		id := fmt.Sprint("graded-", i)
		r.create(c.template, id, `{"feed":"old","payout":1000,"cover":3500}`)
		r.skipTo(time.Duration(900+100*i) * time.Hour)
		q := r.claimWith(id, fmt.Sprintf(`{"incident":%q}`, id), strings.Replace(strikeOn(time.Duration(850+100*i), 31), ":31", ":"+c.hours, 1))
		if ranges := string(view.Result(q, record.Digest{}).Ranges); !strings.HasPrefix(ranges, c.want) {
			t.Errorf("%s hours under %s have the ranges %s", c.hours, c.template, ranges)
		}
	}
}

// parkedEvent runs until a question is parked, and returns it as the stored event shows it.
func (s *stage) parkedEvent() client.Question {
	s.t.Helper()
	for range 5 * time.Minute / blockTime {
		for _, notice := range view.AppendNotices(nil, s.hall, s.block()) {
			var stored record.Notice
			if err := record.Decode(record.Encode(notice), &stored); err != nil {
				s.t.Fatal(err)
			}
			if event := view.Event("", &stored); event.Type == client.EventParked {
				return event.Question
			}
		}
	}
	s.t.Fatal("no question was parked")
	return client.Question{}
}

func TestTheEventOfAWaitNamesItsSites(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 7, noBench)
	gap := record.Gap{Cause: record.OtherForm, Address: "http://a.example/i", Detail: "row 9 has -999"}
	lacks := conduct{answer: "no-pages", excuse: record.Excuse{Gaps: []record.Gap{gap}}}
	c.divide(lacks, lacks)
	c.ask("over-48", "i")
	if q := c.parkedEvent(); len(q.Parked.Gaps) != 1 || q.Parked.Gaps[0] != view.Gap(gap) || q.Reason != "" || q.CheckOpen() != nil {
		t.Errorf("the event has %+v, which waits for %+v", q, q.Parked)
	}
}
