package judge_test

import (
	"fmt"
	"strings"
	"testing"
)

const saysBlind, saysWell = "trouble: the sources could not be read", "trouble: none"

// The hall calls no validator that says it is blind, so only the validator can bring about the fetch that shows otherwise.
func TestAValidatorThatKnowsOnlyDeadPagesSoonTakesSeatsAgain(t *testing.T) {
	for _, later := range []string{"down", "walled", "paywalled", "crowded"} {
		s := newStage(edited("one"), 16)
		s.play(t, "sites a=53 a/x=53", "sit h1 app=north", "advance 20s", "sit h2 app=south", "advance 20s", "sites a=down", "sit h3 app=north", "advance 3s")
		if !strings.Contains(s.out.String(), saysBlind) {
			t.Fatalf("it does not suspect itself:\n%s", s.out.String())
		}
		s.out.Reset()
		s.play(t, "release h3", "sites a="+later, "advance 20s")
		if !strings.Contains(s.out.String(), saysWell) {
			t.Errorf("while its only page is %s, it still takes no seat after 20 s", later)
		}
	}
}

// Probes that meet a wall show neither that the web works nor that it does not.
func TestADoubtThatNoProbeSettlesEnds(t *testing.T) {
	s := newStage(edited("one"), 16)
	s.play(t, "sites a=53 a/x=down", "sit h1", "advance 2s", "sites a=walled", "sit h2 place=x", "advance 25s")
	if !strings.Contains(s.out.String(), "h2 is excused: the sources could not be read") {
		t.Errorf("it never says which site is down:\n%s", s.out.String())
	}
}

func TestAValidatorWhoseWebIsDownBlamesNoSiteWhenItTriesAgain(t *testing.T) {
	s := newStage(edited("one"), 16)
	s.play(t, "sites a=53", "sit h1", "advance 20s", "web down", "sit h2", "advance 130s", "web up", "advance 3s")
	if out := s.out.String(); strings.Contains(out, "page_down") || !strings.Contains(out, "h2 commits") {
		t.Errorf("it goes:\n%s", out)
	}
}

func TestTheLatestApplicationsDeadPagesDoNotHideAnEarliersThatWorks(t *testing.T) {
	s := newStage(edited("one"), 16)
	s.play(t, "sites a=53", "sit h1 app=honest", "advance 2s")
	for i := 2; i < 12; i++ {
		s.play(t, fmt.Sprintf("sites a/p%d=53", i), fmt.Sprintf("sit h%d place=p%[1]d app=app%[1]d", i), "advance 2s", fmt.Sprintf("sites a/p%d=down", i))
	}
	s.play(t, "sit h20 place=p2 app=app2", "advance 10s")
	if out := s.out.String(); strings.Contains(out, saysBlind) || !strings.Contains(out, "h20 is excused") {
		t.Errorf("it goes:\n%s", out)
	}
}
