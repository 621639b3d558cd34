package accounts

import (
	"math/rand/v2"
	"testing"
)

func TestNoiseSeldomDriftsAndACorrectionAlwaysDoes(t *testing.T) {
	const checks = 200_000
	random, d, runs := rand.New(rand.NewPCG(1, 2)), new(drift), 0
	for range checks {
		if d.follow([]float64{47 + random.Float64()/2}) {
			runs++
		}
	}
	t.Logf("noise made a run once in %d checks", checks/runs)
	if runs > checks/(nearStreak<<maxDoublings) {
		t.Errorf("noise made %d runs in %d checks", runs, checks)
	}
	for range driftRun {
		if d.follow([]float64{47.5 + random.Float64()/2}) {
			return
		}
	}
	t.Error("a correction made no run")
}
