package bench

import (
	"context"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/liar"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// watchBench asks an honest node every second who is benched, until ctx ends.
// It returns the largest share of the blameless that were.
func (s *shard) watchBench(ctx context.Context) *float64 {
	watch := report.WatchBench(s.Scenario)
	for tick := time.Second; s.Shard == s.loaded()[0] && sleepUntil(ctx, s.start.Add(tick)); tick += time.Second {
		validators, err := s.trusted.Validators(ctx)
		if err != nil {
			continue // The log may be halted, and then nobody is being benched.
		}
		watch.See(s.now(), func(v int) bool {
			return slices.ContainsFunc(validators, func(listed client.Validator) bool { return listed.Index == v && listed.Benched })
		})
	}
	return watch.Most
}

// liarActs adds up what this shard's liars say that they did.
func (s *shard) liarActs() map[scenario.Behaviour]int {
	acts := map[scenario.Behaviour]int{}
	for _, n := range s.cluster.Nodes {
		if !s.honest(n.Index) {
			acts[s.cast[n.Index].Liar] += liar.ReadActs(n.Home.Dir)
		}
	}
	return acts
}
