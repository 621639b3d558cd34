package judge_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/judge"
)

// The site has struck out 53 hours by a change to its style sheet, of which the validator keeps an old copy.
func TestASecondOpinionRestsOnNoKeptStyleSheet(t *testing.T) {
	for name, steps := range map[string][]string{
		"by itself":                   {"sit h2 appeal"},
		"a repeat":                    {"sit h2 repeat"},
		"it joins a fetch under way":  {"sit h1", "start", "sit h2 appeal ago=1s"},
		"it comes after a fetch ends": {"sit h1", "start", "serve", "sit h2 appeal ago=1s"},
	} {
		s := newStage(edited("one"), 16)
		var started []*judge.Fetch
		act := func(isServed bool) {
			s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
			work := s.judge.Ready()
			s.duties, started, work.Fetches = nil, append(started, work.Fetches...), nil
			s.take(work)
			s.clock += step
			s.deliver()
			for ; isServed && len(started) > 0; started = started[1:] {
				page := pageOf("a", "31")
				if started[0].SheetsSince.IsZero() {
					page.Text, page.SheetsAt = "53", epoch.Add(-time.Hour)
				}
				s.judge.OnFetched(s.now(), started[0], &page)
			}
		}
		for _, next := range steps {
			if next == "start" || next == "serve" {
				act(next == "serve")
			} else {
				s.play(t, next)
			}
		}
		for range 50 {
			act(true)
		}
		if got := ruled(s.matters[2].Case, s.votes[2]); got != `{"hours":31}` {
			t.Errorf("%s: it commits to %s", name, got)
		}
	}
}
