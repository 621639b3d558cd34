package hall_test

import (
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// evenly has half of the validators read 70 hours, and half 53.
func evenly(d kernel.Duty) conduct { return reads([]float64{70, 53}[d.To%2]) }

// splitOnce asks until a question's first reading has split, and its second has been called.
func (c *crowd) splitOnce(contract string) record.QuestionID {
	c.t.Helper()
	id := c.ask(contract, "storm")
	for range 200 {
		c.block()
		if q := c.hall.Record(id); q != nil && len(q.Rounds) == 1 && q.Rounds[0].Count.Verdict == certificate.Repeated {
			return id
		}
	}
	c.t.Fatalf("it was not read again, and is %s", tellOf(c.end(id)))
	return id
}

func TestASplitEndsOnceASureCountOfSeatsRepeatThemselves(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 400, noBench)
	c.mind, c.alone = evenly, false
	q := c.end(c.splitOnce("over-48")) // Both sides agree on what is owed, which would earn it five readings.
	if len(q.Rounds) != 2 || q.Rounds[1].Count.Verdict != certificate.Split || len(q.Rounds[1].Hearing.Seats) > 64 {
		t.Fatalf("it is %s, after %d rounds, the second of %d seats", tellOf(q), len(q.Rounds), len(q.Rounds[1].Hearing.Seats))
	}
	second := q.Rounds[1].Hearing
	genuine := second.Earlier
	unsplit := &certificate.Reading{Votes: genuine.Votes, Seats: genuine.Seats[:len(second.Seats)]}
	reordered := &certificate.Reading{Votes: genuine.Votes, Seats: slices.Clone(genuine.Seats)}
	slices.Reverse(reordered.Seats[len(second.Seats):])
	for name, forged := range map[string]*certificate.Reading{"none": nil, "one that did not split": unsplit, "another split": reordered, "no seat's votes": {Seats: genuine.Seats}} {
		second.Earlier = forged
		if certificate.Verify(q, certificate.Context{Case: c.hall.Case(q), Roster: c.hall.RosterOf, Seal: sealOf}) == nil {
			t.Errorf("its record verifies, though its earlier reading is %s", name)
		}
	}
}

func TestAQuestionThatJoinsASecondReadingIsCountedAgainstBoth(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 400, noBench)
	c.publishAs("lasting", "", "", "'answer.hours > params.threshold ? 100 : 0'", "max_age: 60s")
	c.mustTake(record.Request{Kind: record.Create, App: "payer", Subject: "lasting", Body: []byte(`[{"id": "near", "params": {"threshold": 48}}]`)})
	c.mind = func(d kernel.Duty) conduct { return reads([]float64{47.5, 48.5}[d.To%2]) }
	c.splitOnce("near")
	divided, clear := c.ask("near", "storm"), c.ask("lasting", "storm")
	q := c.end(divided)
	if r := q.Rounds[0]; len(q.Rounds) != 1 || r.Count.Verdict != certificate.Split || r.Hearing.Earlier == nil || len(r.Hearing.Seats) > 100 {
		t.Errorf("the one that divides them is %s, after %d rounds, the first of %d seats", tellOf(q), len(q.Rounds), len(r.Hearing.Seats))
	}
	if q := c.end(clear); !paid(q) {
		t.Errorf("the one that does not is %s", tellOf(q))
	}
}

// Liars repeat the old figure, and most honest seats the new one, so over four fifths of the seats are steady.
func TestLiarsWhoRepeatThemselvesHideNoCorrection(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 400, noBench)
	c.mind = func(d kernel.Duty) conduct {
		lags := d.To%4 == 0 && !d.Repeat
		if c.lies(d.To) || lags {
			return reads(70)
		}
		return reads(53)
	}
	c.claim(1, 40)
	c.expectPaid(40)
	if n := c.count(func(q *certificate.Question) bool { return q.Outcome() != nil && q.Outcome().Hearing.Earlier != nil }); n < 30 {
		t.Errorf("only %d of them split at first", n)
	}
}

// One site is out of step for good, and a third of the seats are silent, so the call grows wide.
func TestSeatsThatAllAgreeDoNotReadAgain(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 400, noBench)
	c.divide(conduct{answer: "silent"}, conduct{answer: reads(53).answer, mixed: true})
	c.claim(1, 10)
	c.expectPaid(10)
	if n := c.count(func(q *certificate.Question) bool { return len(q.Rounds) > 1 }); n > 0 {
		t.Errorf("%d of 10 were read again", n)
	}
}
