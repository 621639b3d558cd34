package judge_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func busyStage(slots int) *stage {
	s := newStage("ladder", template, slots)
	for _, name := range []string{"a", "b", "c"} {
		s.sites[name] = "53 hours"
	}
	return s
}

// flood seats the judge on so many ballots of a class, each about another place.
func (s *stage) flood(class hall.BallotKind, n int) {
	for range n {
		m := s.ask(fmt.Sprint(class, "-", len(s.matters)), class, 0)
		m.Proposal = s.clerk.propose(record.Proposal{Ballot: m.Ballot, Answer: answer("53", "")})
		s.assign(hall.Sit, m)
	}
}

func (s *stage) slotsOf(class hall.BallotKind) (n int) {
	for _, c := range s.running() {
		if strings.Contains(c.Pages[0].URL, class.String()) {
			n++
		}
	}
	return n
}

func TestAFloodOfAppealsStarvesNobody(t *testing.T) {
	s := busyStage(10)
	s.flood(hall.AppealBallot, 200)
	s.advance(2500 * time.Millisecond)
	if got := s.slotsOf(hall.AppealBallot); got != 10 {
		t.Errorf("with no other work, appeals hold %d of 10 slots", got)
	}

	s.flood(hall.CommitteeBallot, 100)
	s.flood(hall.AuditBallot, 100)
	s.advance(2 * latency)
	for range 5 {
		committees, audits, appeals := s.slotsOf(hall.CommitteeBallot), s.slotsOf(hall.AuditBallot), s.slotsOf(hall.AppealBallot)
		if committees+audits+appeals != 10 || min(committees, audits) < 3 || appeals < 1 {
			t.Errorf("committees hold %d slots, audits %d and appeals %d", committees, audits, appeals)
		}
		s.advance(latency)
	}
}

func TestAnOverloadedJudgeSaysSoAndRecovers(t *testing.T) {
	s := busyStage(4)
	s.flood(hall.CommitteeBallot, 2)
	if s.advance(latency / 2); s.judge.Overloaded() {
		t.Error("two seats overload it")
	}
	s.flood(hall.CommitteeBallot, 38)
	if s.advance(latency); !s.judge.Overloaded() || s.judge.Backlog() < 10*latency {
		t.Errorf("with 40 seats and 4 slots, its backlog is %v", s.judge.Backlog())
	}
	for range 400 {
		if s.advance(step); len(s.running()) > 4 {
			t.Fatalf("%d calls run in 4 slots", len(s.running()))
		}
	}
	if s.judge.Overloaded() || s.judge.Backlog() != 0 || len(s.commitments) != 40 || !s.wakeAt.IsZero() {
		t.Errorf("it made %d of 40 commitments, and has a backlog of %v", len(s.commitments), s.judge.Backlog())
	}
}

func TestReleasedWorkLeavesTheQueue(t *testing.T) {
	s := busyStage(4)
	s.flood(hall.AuditBallot, 40)
	s.advance(latency / 2)
	for _, m := range s.matters {
		s.assign(hall.Release, m)
	}
	s.advance(step)
	if s.out.Reset(); s.judge.Overloaded() {
		t.Error("it refuses questions on account of work that nobody wants")
	}
	if s.advance(5 * latency); s.out.Len() > 0 {
		t.Errorf("after its release it went on:\n%s", &s.out)
	}
}

func TestOneApplicationsFloodLeavesRoomForAnother(t *testing.T) {
	s := busyStage(10)
	ask := func(app string, n int) {
		for range n {
			m := s.ask(fmt.Sprint(app, "-", len(s.matters)), hall.CommitteeBallot, 0)
			m.App, m.Proposal = app, s.clerk.propose(record.Proposal{Ballot: m.Ballot, Answer: answer("53", "")})
			s.assign(hall.Sit, m)
		}
	}
	ask("hog", 200)
	s.advance(latency)
	ask("modest", 10)
	s.advance(2 * latency)
	modest := 0
	for _, c := range s.running() {
		if strings.Contains(c.Pages[0].URL, "modest") {
			modest++
		}
	}
	if modest != 5 {
		t.Errorf("behind 200 older questions, another application holds %d of 10 slots", modest)
	}
	if hogs := s.judge.Hogs(); len(hogs) != 1 || hogs[0] != "hog" {
		t.Errorf("it would refuse %q", hogs)
	}
}
