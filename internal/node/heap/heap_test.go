package heap

import (
	"context"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheGoalIsSteadyInALargeNetworkAndSmallInASmallOne(t *testing.T) {
	for _, c := range []struct {
		validators int
		live, want int64 // MiB
	}{{4, 50, 150}, {4, 800, 1750}, {400, 50, 1750}, {400, 1000, 1750}, {1000, 50, 1750}, {400, 1150, 1750}, {400, 2000, 3000}} {
		if got := planFor(c.validators).goal(c.live<<20) >> 20; got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func stopsOfTheWorld() (stops uint64) {
	sample := []metrics.Sample{{Name: "/sched/pauses/total/other:seconds"}}
	metrics.Read(sample)
	for _, count := range sample[0].Value.Float64Histogram().Counts {
		stops += count
	}
	return stops
}

func TestTheRuntimeKeepsToThePlanWithoutStopping(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		TuneNode(ctx, 20, true)
		time.Sleep(time.Second)
		goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		metrics.Read(goal)
		if got, want := int64(goal[0].Value.Uint64()), planFor(20).least; got > want || got < want*9/10 {
			t.Errorf("the goal is %d, and not %d", got, want)
		}
		before := stopsOfTheWorld()
		time.Sleep(time.Minute)
		if stops := stopsOfTheWorld() - before; stops > 0 {
			t.Errorf("it stopped the world %d times", stops)
		}
		stop()
		time.Sleep(time.Second)
	})
}
