package order

import (
	"reflect"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// finish returns what f does, and fails the test if f never returns.
func finish(t *testing.T, what string, f func() error) error {
	t.Helper()
	done := make(chan error, 1)
	go func() { done <- f() }()
	select {
	case err := <-done:
		return err
	case <-time.After(patience):
		t.Fatal(what, "hangs")
		return nil
	}
}

// Consensus is held in a step until Close has gone as far as it can. The step
// then sets more timeouts than the timer's queue holds, as if that were full.
func TestTheLastStepBeforeACloseCanSetItsTimeouts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	var hold atomic.Pointer[Comet]
	c.configs[0].Proposed = func(Block) {
		node := hold.Swap(nil)
		if node == nil {
			return
		}
		<-node.Done()
		time.Sleep(200 * time.Millisecond)
		set := private(node.consensus, "timeoutTicker").MethodByName("ScheduleTimeout")
		for range 100 {
			set.Call([]reflect.Value{reflect.Zero(set.Type().In(0))})
		}
	}
	node := c.run().nodes[0]
	hold.Store(node)
	c.await("a step", func() bool { return hold.Load() == nil })
	c.nodes[0] = nil
	if err := finish(t, "Close", node.Close); err != nil {
		t.Error(err)
	}
}

func TestNobodyWaitsForAConsensusThatHasFailed(t *testing.T) {
	t.Parallel()
	l := newLiar(t)
	l.nodes[l.victim.cfg.Self] = nil
	defer l.victim.Close() // It fails too, but returns.
	l.victim.disk.blow(syscall.ENOSPC)
	block := encodeDecided(l.decide("unsaved"))
	if finish(t, "a fetched block", func() error { return l.tell(kindDecided, position{height: 1}, block) }) == nil {
		t.Error("a block that was not saved was taken")
	}
}
