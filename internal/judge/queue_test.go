package judge_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func busyStage() *stage { return newStage(string(must(os.ReadFile("testdata/three.yaml"))), 100_000) }

func (s *stage) seat(app, place string) {
	m := s.matter(command{args: []datadriven.CmdArg{
		{Key: fmt.Sprint("h", len(s.matters)+1)}, {Key: "app", Vals: []string{app}}, {Key: "place", Vals: []string{place}},
	}})
	s.matters[m.Hearing], s.duties = m, append(s.duties, kernel.Duty{Kind: kernel.Sit, Matter: m})
}

// flood gives the judge so many of an application's questions, each about another
// place, and returns the fetches that it begins. They hang until they are ended.
func (s *stage) flood(app string, n int) []*judge.Fetch {
	for i := range n {
		s.seat(app, fmt.Sprint(app, "-", i))
	}
	return s.begin()
}

func (s *stage) begin() []*judge.Fetch {
	s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
	s.duties = nil
	return s.judge.Ready().Fetches
}

func (s *stage) timeOut(fetches []*judge.Fetch) {
	for _, f := range fetches {
		s.judge.OnFetched(s.now(), f, source.Failed(f.URL, source.Unreachable, ""))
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
	s := busyStage()
	hanging := s.flood("hog", 1000)
	if len(hanging) > 1024 {
		t.Errorf("alone, an application has %d fetches in flight", len(hanging))
	}
	if got := s.flood("modest", 10); count(got, "modest") != 30 || len(got) != 30 {
		t.Errorf("behind a flood, %d fetches begin, and %d of another's 30", len(got), count(got, "modest"))
	}
	s.seat("hog", "shared")
	s.seat("modest", "shared")
	if len(s.begin()) != 3 {
		t.Error("a shared page waits in the flood's line")
	}

	// When both flood, they come to have as many in flight as each other.
	inFlight := s.flood("rival", 1000)
	s.timeOut(hanging)
	inFlight = append(inFlight, s.begin()...)
	if hog, rival := count(inFlight, "hog"), count(inFlight, "rival"); hog < 500 || max(hog-rival, rival-hog) > 1 {
		t.Errorf("one flood has %d fetches in flight, and the other %d", hog, rival)
	}
}

// Sites that hang would otherwise build a queue that outlives its questions.
func TestFetchesThatNobodyWantsAreNeverMade(t *testing.T) {
	s := busyStage()
	hanging := s.flood("hog", 1000)
	for _, m := range s.matters {
		s.duties = append(s.duties, kernel.Duty{Kind: kernel.Release, Matter: m})
	}
	s.begin()
	s.timeOut(hanging)
	if n := count(s.begin(), "hog"); n > 0 {
		t.Errorf("%d fetches begin for hearings that are over", n)
	}
}
