package judge_test

import (
	"strings"
	"testing"
)

func TestAHintShowsNoMoreOfAVoteThanWhetherItPaysAndTheLeadersText(t *testing.T) {
	for hours, pays := range map[string]bool{"53": true, "31": false} {
		s := newStage(edited("causes"), 16)
		s.play(t, strings.ReplaceAll("sites a=(N fog) b=(N fog) c=(N fog)", "N", hours), "sit h1")
		s.duties[0].Hints, s.duties[0].Leads = true, true
		s.play(t, "advance 2s")
		if hint := s.logged[1].Hint; hint.Pays != pays || string(hint.Text) != `"fog"` {
			t.Errorf("for %s hours it hints %t and %s", hours, hint.Pays, hint.Text)
		}
	}
}

func TestASeatThatIsStillReadingWeighsATextByThatReading(t *testing.T) {
	s := newStage(edited("causes"), 16)
	s.play(t, "sites a=(53 storm) b=(53 storm) c=(53 storm)", "sit h1", "advance 500ms", "sit h2 after=h1 offered=(storm)", "advance 2s")
	if out := s.out.String(); strings.Count(out, "fetch") != 1 || !strings.Contains(out, " 1.1s h2 commits to texts 1") {
		t.Error(out)
	}
}
