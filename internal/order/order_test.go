package order

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestEveryNodeReadsEachEntryOnce(t *testing.T) {
	virtual.Parallel(t, testEveryNodeReadsEachEntryOnce)
}

func testEveryNodeReadsEachEntryOnce(t *testing.T) {
	c := newCluster(t, 7).run()
	for range 3 {
		c.order(c.all()...)
	}
	count, last := map[string]int{}, time.Time{}
	for _, b := range c.agree(6, 0, 1, 2, 3, 4, 5) {
		for _, entry := range b.Entries {
			count[string(entry)]++
		}
		if !b.Time.After(last) {
			t.Errorf("block %d is no later than the one before", b.Height)
		}
		last = b.Time
	}
	for entry, n := range count {
		if n != 1 {
			t.Errorf("%q is on the log %d times", entry, n)
		}
	}
	if len(count) != 21 {
		t.Errorf("readers see %d entries, want the 21 appended", len(count))
	}
}

func TestALogOfOneGrowsWhenIdleAndSaysWhenItIsClosed(t *testing.T) {
	virtual.Parallel(t, testALogOfOneGrowsWhenIdleAndSaysWhenItIsClosed)
}

func testALogOfOneGrowsWhenIdleAndSaysWhenItIsClosed(t *testing.T) {
	c := newCluster(t, 1).run()
	c.order(0)
	node := c.nodes[0]
	if b := c.block(0, node.Head()+1); len(b.Entries) != 0 {
		t.Errorf("an idle log made %+v", b)
	}
	for _, size := range []int{0, MaxEntryBytes + 1} {
		if err := node.Append(make([]byte, size)); !errors.Is(err, ErrEntrySize) {
			t.Errorf("appending %d bytes: %v", size, err)
		}
	}
	c.stop(0)
	_, err := node.Block(context.Background(), 1000)
	if !errors.Is(err, ErrClosed) || !errors.Is(node.Append([]byte("late")), ErrClosed) {
		t.Errorf("a closed log said %v", err)
	}
}

// It runs alone, and on real disks. One in memory copies a whole file at each sync, and
// the race detector makes such copies very slow, most of all beside other clusters.
func TestABacklogIsBoundedAndDrains(t *testing.T) {
	virtual.Test(t, testABacklogIsBoundedAndDrains)
}

func testABacklogIsBoundedAndDrains(t *testing.T) {
	c := newCluster(t, 4)
	for i := range c.disks {
		c.disks[i] = vfs.Default
	}
	c.start(0)
	var last []byte
	for i := byte(0); ; i++ {
		entry := bytes.Repeat([]byte{i}, MaxEntryBytes)
		if err := c.nodes[0].Append(entry); errors.Is(err, ErrFull) {
			break
		} else if err != nil || i > 100 {
			t.Fatalf("entry %d: %v", i, err)
		}
		last = entry
	}
	c.start(1, 2, 3)
	c.find(3, string(last))
}

func TestFaultyProposersOnlyWasteTheirTurns(t *testing.T) {
	for name, choose := range map[string]func([][]byte) [][]byte{
		"censor":    func([][]byte) [][]byte { return nil },
		"junk":      func(e [][]byte) [][]byte { return append(e, []byte("junk"), []byte("junk")) },
		"empty":     func([][]byte) [][]byte { return [][]byte{{}} },
		"too large": func([][]byte) [][]byte { return [][]byte{make([]byte, MaxEntryBytes+1)} },
		"confetti":  func([][]byte) [][]byte { return slices.Repeat([][]byte{{1}}, 2*maxFields) },
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 4)
			c.configs[3].Select = choose
			c.run().order(0, 1, 2, 3, 0, 1, 2, 3)
			for _, b := range c.agree(0, 1, 2) {
				if len(b.Entries) > 4 || slices.ContainsFunc(b.Entries, func(e []byte) bool { return len(e) == 0 || len(e) > 100 }) {
					t.Errorf("block %d breaks the limits", b.Height)
				}
			}
		})
	}
}

// Node 0 is two blocks from the others, there and back, so the next proposer has always made its block.
func TestADistantNodeGetsItsEntriesOntoABusyLog(t *testing.T) {
	virtual.Test(t, testADistantNodeGetsItsEntriesOntoABusyLog)
}

func testADistantNodeGetsItsEntriesOntoABusyLog(t *testing.T) {
	const size, pace = 16, 150 * time.Millisecond
	c := newCluster(t, size)
	for i := range c.configs {
		c.configs[i].Pace = pace
	}
	c.wire()
	c.wires.distance(0, pace*5/4)
	c.start(c.all()[1:]...)
	c.awaitVoting(c.all()[1:]...)
	busy, ctx := c.nodes[1], t.Context()
	go func() {
		for i := 0; ctx.Err() == nil; i++ {
			busy.Append(fmt.Append(nil, "busy ", i))
			time.Sleep(pace / 3)
		}
	}()
	c.start(0)
	c.awaitVoting(0)
	var waits []uint64
	for range 5 {
		sent := busy.Head()
		waits = append(waits, c.find(0, c.append(0)).Height-sent)
	}
	if slices.Sort(waits); waits[len(waits)/2] > size/2 {
		t.Errorf("its entries took %v blocks", waits)
	}
}

func TestOthersProposeOnlyWhatPassesTheirCheck(t *testing.T) {
	virtual.Parallel(t, testOthersProposeOnlyWhatPassesTheirCheck)
}

func testOthersProposeOnlyWhatPassesTheirCheck(t *testing.T) {
	c := newCluster(t, 4)
	for i := range c.configs {
		c.configs[i].Check = func([]byte) error { return errors.New("no") }
	}
	c.run()
	for range 3 {
		if b := c.find(0, c.append(2)); b.Proposer != 2 {
			t.Errorf("validator %d proposed an entry that it should have refused", b.Proposer)
		}
	}
}

func TestWrongClocksNeitherHaltTheLogNorSetItsTime(t *testing.T) {
	virtual.Parallel(t, testWrongClocksNeitherHaltTheLogNorSetItsTime)
}

func testWrongClocksNeitherHaltTheLogNorSetItsTime(t *testing.T) {
	for _, skew := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		c := newCluster(t, 7)
		for _, i := range []int{0, 1} {
			c.configs[i].Clock = func() time.Time { return time.Now().Add(skew) }
		}
		c.run().order(c.all()...)
		for _, b := range c.agree(6, 0) {
			if time.Since(b.Time).Abs() > time.Hour {
				t.Errorf("block %d has the time %v", b.Height, b.Time)
			}
		}
		c.stop(c.all()...)
	}
}

func TestNeitherHalfDecidesAndNothingIsLost(t *testing.T) {
	virtual.Parallel(t, testNeitherHalfDecidesAndNothingIsLost)
}

func testNeitherHalfDecidesAndNothingIsLost(t *testing.T) {
	c := newCluster(t, 4)
	c.wire()
	c.run().partition(func(a, b int) bool { return a/2 != b/2 })
	left, right := c.append(0), c.append(3)
	time.Sleep(peerPatience + time.Second)
	for _, i := range c.all() {
		for _, b := range c.agree(i) {
			if len(b.Entries) > 0 {
				t.Fatalf("half of the validators decided %+v", b)
			}
		}
	}
	c.partition(nil)
	healed := time.Now()
	c.find(3, left)
	c.find(0, right)
	t.Log("resumed after", time.Since(healed))
	c.agree(c.all()...)
}

func TestAMinorityRejoins(t *testing.T) {
	virtual.Parallel(t, testAMinorityRejoins)
}

func testAMinorityRejoins(t *testing.T) {
	c := newCluster(t, 7)
	c.wire()
	c.run().partition(func(a, b int) bool { return a < 2 && b >= 2 })
	held := c.append(0)
	for end := time.Now().Add(peerPatience + time.Second); time.Now().Before(end); {
		c.order(2, 6)
	}
	c.partition(nil)
	healed := time.Now()
	c.find(0, held)
	t.Log("rejoined after", time.Since(healed))
	c.agree(c.all()...)
}

func TestANodeWithSilentNeighboursFindsOthers(t *testing.T) {
	virtual.Parallel(t, testANodeWithSilentNeighboursFindsOthers)
}

func testANodeWithSilentNeighboursFindsOthers(t *testing.T) {
	c := newCluster(t, 7)
	for i := range c.configs {
		c.configs[i].Peers = 2
	}
	c.wire()
	calls, callers := newRoster(c.configs[0]).neighbours(0, 2)
	c.partition(func(a, b int) bool { return a == 0 && slices.Contains(slices.Concat(calls, callers), b) })
	c.run().order(0)
}
