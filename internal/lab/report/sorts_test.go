package report

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

func TestTheSlowestAreCountedUnderTheFirstSortThatFits(t *testing.T) {
	run := perfectRun(t)
	for i := range run.Summaries {
		run.Summaries[i].Ended += time.Duration(i) * time.Microsecond // so that no waits tie
	}
	slow := first(run, func(l traffic.Labels) bool { return plain(l) && !l.Ambiguous })
	slow.Ended, slow.AppealHeard, slow.Award = slow.Ended+9*time.Second, time.Second, 100
	slow.Votes.Phases[hearing] = 4 * time.Second

	questions, appealed := 0, Sort{}
	for _, s := range New(run).Sorts {
		questions += s.Questions
		if s.Name == "appealed" {
			appealed = s
		}
	}
	if questions != run.Traffic.Len() {
		t.Errorf("the sorts hold %d questions of %d", questions, run.Traffic.Len())
	}
	if appealed.Questions != 1 || appealed.Slowest != 1 || appealed.Phases[hearing] != 4 || *appealed.WaitP50 < 16 {
		t.Errorf("the appealed payout is counted as %+v", appealed)
	}
}
