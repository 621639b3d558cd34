package sim

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

func TestACorrectedCatastropheIsPaid(t *testing.T) {
	o := options()
	o.loading = 1 // too short, so the run must begin again with more
	r := play(t, must(scenario.ReadFile("../../../scenarios/extra/squall.yaml")), o)
	if len(r.Missed) > 0 || *r.WatchOwed < 1600 {
		t.Errorf("with %v owed, it missed %v", *r.WatchOwed, r.Missed)
	}
}

func TestASitesRateSlowsTheQuestionsThatNeedMore(t *testing.T) {
	const busy = "duration: 10s\ncluster: {validators: 4}\npolicies: {count: 100}\nload: {rate: 10}\nfaults: {paused: {share: 0}}\n"
	granted, slow := play(t, parse(busy), options()), play(t, parse(busy+"web: {rate: 2}"), options())
	if *slow.WaitP50 < *granted.WaitP50+10 || slow.Violations > 0 {
		t.Errorf("the median waits are %v and %v s, with the verdict %v", *granted.WaitP50, *slow.WaitP50, slow.Verdict)
	}
}
