package order

import (
	"sync/atomic"
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAHaltedLogWaitsForItsReaders(t *testing.T) {
	virtual.Parallel(t, testAHaltedLogWaitsForItsReaders)
}

func testAHaltedLogWaitsForItsReaders(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(c.all()...)
	var done atomic.Bool
	var asked atomic.Int32
	for _, i := range c.all()[1:] { // The first does not wait, as a liar would not.
		c.configs[i].Replaying = func(uint64) bool { asked.Add(1); return !done.Load() }
	}
	c.start(c.all()...)
	c.await("many chances to restart the log", func() bool { return asked.Load() > 150 || c.nodes[0].Voting() })
	if c.nodes[0].Voting() {
		t.Fatal("the log went on while its readers were replaying")
	}
	done.Store(true)
	c.order(c.all()...)
}

// Or nodes that restart one after another would keep the log running while all their readers replay.
func TestANodeVotesInARunningLogOnlyOnceItsReaderHasReplayed(t *testing.T) {
	virtual.Parallel(t, testANodeVotesInARunningLogOnlyOnceItsReaderHasReplayed)
}

func testANodeVotesInARunningLogOnlyOnceItsReaderHasReplayed(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(3)
	var done atomic.Bool
	c.configs[3].Replaying = func(uint64) bool { return !done.Load() }
	c.start(3)
	for range 6 {
		c.order(c.all()...)
	}
	if c.nodes[3].Voting() {
		t.Fatal("it votes while its reader is replaying")
	}
	done.Store(true)
	c.awaitVoting(3)
}
