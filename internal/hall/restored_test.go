package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The stage checks the record with [certificate.Verify], and compares a restored hall at each block.
func TestAnAppealThatWaitsBehindAReviewDoesNotChangeItsBar(t *testing.T) {
	t.Parallel()
	cfg := hall.DefaultConfig(make([]hall.Member, 16))
	noBench(&cfg)
	cfg.AppealWindow = time.Minute
	s := newStage(t, cfg)
	gale := `{"hours": 53}`
	s.mind = func(d kernel.Duty) conduct {
		return conduct{answer: map[string]string{"gale": gale, "fog": `{"hours": 12}`}[d.Asker.Submission.Key]}
	}
	paying, denied := s.askAs("gale", "once-48"), s.askAs("fog", "once-48")
	appeals := 0
	appeal := func(id record.QuestionID) {
		appeals++
		s.mustTake(record.Request{Kind: record.Appeal, App: "payer", Key: fmt.Sprint("appeal-", appeals), Subject: id.String()})
	}
	s.run(5 * time.Second)
	appeal(denied)
	s.run(5 * time.Second)
	gale = `{"hours": 31}`
	for appeal(paying); !s.hall.Record(denied).InReview(); {
		s.block()
	}
	s.run(time.Second)
	appeal(denied)
	if q := s.hall.Record(denied); !q.InReview() || q.AppealsLeft(certificate.Payer) > 0 {
		t.Fatalf("the payer's last appeal does not wait behind a review: %s", tellOf(q))
	}
	s.run(2 * time.Minute)
	if q := s.ended[denied]; q == nil || q.Status != certificate.Final || q.Rounds[2].Count.Sure || !q.Rounds[3].Count.Sure {
		t.Error("it must be final, after an ordinary count in the review and a sure one in the last appeal")
	}
}

// askAs asks about an incident, under a key of the same name.
func (s *stage) askAs(incident, policy string) record.QuestionID {
	s.mustTake(record.Request{Kind: record.Ask, App: "payer", Key: incident, Subject: policy, Body: fmt.Appendf(nil, `{"incident": %q}`, incident)})
	return record.QuestionFor("payer", incident)
}

func TestARestoredHearingKnowsItsPolicysPages(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.alone = false
	c.board(closedHours(55), closedHours(55), closedHours(55))
	c.coverByPages("a b c", namedArticles)
	first := c.accepted(c.claim(), 1000)
	c.slow = map[string]time.Duration{"a/news/3": 8 * time.Second, "b/news/3": 8 * time.Second, "c/news/3": 8 * time.Second}
	second := c.claim(c.publish("a b c", "3", january(12), closedHours(55))...)
	c.board(closedHours(31), closedHours(31), closedHours(31))
	c.overturn(first, c.correct("a b c")...)
	if q := c.hall.Record(second); q.Status != certificate.Pending {
		t.Fatalf("the second claim is no longer being heard: %s", tellOf(q))
	}
	c.expectFinal(second, 0)
}

// namedArticles lets a template with named pages take links too.
const namedArticles = `articles: {pattern: '["/news/*"]', from: 'timestamp("2027-01-01T00:00:00Z")'}` + "\n"
