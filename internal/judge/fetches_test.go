package judge_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
)

// seat gives the judge so many of an application's questions, each about another
// place, and returns the fetches that it begins. They hang until they are ended.
func (s *stage) seat(app string, n int) []*judge.Fetch {
	for range n {
		m := s.ask(fmt.Sprint(app, "-", len(s.matters)), hall.CommitteeBallot, 0)
		m.App = app
		s.assign(hall.Sit, m)
	}
	return s.begin()
}

func (s *stage) begin() []*judge.Fetch {
	s.judge.OnDuties(s.now(), s.clock, s.duties)
	s.duties = nil
	return s.judge.Ready().Fetches
}

func (s *stage) fail(fetches []*judge.Fetch) {
	for _, f := range fetches {
		s.judge.OnFetched(s.now(), f, "", errors.New("no reply came in time"))
	}
}

func count(fetches []*judge.Fetch, app string) (n int) {
	for _, f := range fetches {
		if strings.Contains(f.URL, app) {
			n++
		}
	}
	return n
}

func TestSitesThatHangHoldUpOnlyTheirOwnApplication(t *testing.T) {
	s := busyStage(10)
	hanging := s.seat("hog", 1000)
	if len(hanging) != 1024 {
		t.Errorf("alone, an application has %d fetches in flight", len(hanging))
	}
	if got := s.seat("modest", 10); count(got, "modest") != 30 || len(got) != 30 {
		t.Errorf("behind a flood, %d fetches begin, and %d of another's 30", len(got), count(got, "modest"))
	}

	// A page that the flood has waiting does not keep another application waiting too.
	m := s.ask("hog-999", hall.CommitteeBallot, 0)
	m.App = "modest"
	if s.assign(hall.Sit, m); len(s.begin()) != 3 {
		t.Error("a shared page waits in the flood's line")
	}

	// When both flood, they come to have as many in flight as each other.
	inFlight := s.seat("rival", 1000)
	s.fail(hanging)
	inFlight = append(inFlight, s.begin()...)
	if hog, rival := count(inFlight, "hog"), count(inFlight, "rival"); hog < 500 || max(hog-rival, rival-hog) > 1 {
		t.Errorf("one flood has %d fetches in flight, and the other %d", hog, rival)
	}
}

// Sites that hang would otherwise build a queue that outlives its questions.
func TestFetchesThatNobodyWantsAreNeverMade(t *testing.T) {
	s := busyStage(10)
	hanging := s.seat("hog", 1000)
	for _, m := range s.matters {
		s.assign(hall.Release, m)
	}
	s.begin()
	if s.fail(hanging); len(s.begin()) > 0 {
		t.Error("it fetches for questions that have ended")
	}
}

func (s *stage) alert(from record.Validator, app string, n int) {
	for range n {
		m := s.ask(fmt.Sprint(app, "-", len(s.matters)), hall.CommitteeBallot, 0)
		m.App = app
		s.duties = append(s.duties, hall.Duty{Kind: hall.Watch, From: from, Matter: m})
	}
}

func TestFalseAlertsSpendTheirSendersAllowance(t *testing.T) {
	s := busyStage(10)
	s.advance(step)
	s.alert(1, "false", 1000)
	s.advance(20 * time.Second)
	s.alert(1, "false", 1)
	s.alert(2, "true", 1)
	if got := s.begin(); count(got, "false") != 0 || count(got, "true") != 3 {
		t.Errorf("it fetches %d pages for the liar, and %d for another", count(got, "false"), count(got, "true"))
	}
}

func TestWatchingHasABudgetThatApplicationsShare(t *testing.T) {
	s := busyStage(10)
	s.alert(0, "modest", 1)
	for v := range record.Validator(3) {
		s.alert(v, "hog", 170)
	}
	s.advance(step)
	const seconds = 12
	var made []*judge.Fetch
	for range seconds * time.Second / step {
		s.advance(step)
		made = append(made, s.made...)
	}
	if hog, modest := count(made, "hog"), count(made, "modest"); hog > 200*seconds || modest != 3*seconds/2 {
		t.Errorf("in %d s it made %d fetches for a flood, and %d for three pages", seconds, hog, modest)
	}
}
