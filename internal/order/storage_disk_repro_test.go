package order

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/known"
)

// The disk has room for the log, and none for the copy that a backup makes of its newest files.
func TestABackupThatFindsNoRoomReturns(t *testing.T) {
	known.Bug(t, "ST-13")
	c := newCluster(t, 4)
	c.disks[0] = errorfs.Wrap(c.disks[0], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "staging") {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.run().order(0)
	node := c.nodes[0]
	returns := func(f func() error) bool {
		done := make(chan error, 1)
		go func() { done <- f() }()
		select {
		case <-done:
			return true
		case <-time.After(10 * time.Second):
			return false
		}
	}
	if !returns(func() error { return node.Backup("/staging") }) {
		t.Errorf("Backup has not returned after 10 s; the log says: %v", node.Err())
	}
	if !returns(node.Close) {
		t.Error("nor has Close, so the node neither works nor ends")
	}
	c.nodes[0] = nil
}

// One bit flips in the file that says how far the key has signed: the first digit of the height, 1, becomes 9.
func TestAFlippedBitInTheMarkDoesNotSilenceANode(t *testing.T) {
	known.Bug(t, "ST-17")
	c := newCluster(t, 4).run()
	for height := int64(0); height < 100; height, _ = c.nodes[0].signer.signed() {
		c.order(0)
	}
	c.stop(0)
	file, _ := os.ReadFile(c.configs[0].Mark)
	field := []byte(`{"last":{"height":`)
	file[bytes.LastIndex(file, field)+len(field)] ^= 8
	if err := os.WriteFile(c.configs[0].Mark, file, 0o600); err != nil {
		t.Fatal(err)
	}
	c.start(0)
	c.awaitVoting(0)
	c.stop(1) // Three of four are running, and say that they vote.
	time.Sleep(time.Second)
	head := c.nodes[2].Head()
	c.append(2)
	time.Sleep(25 * time.Second)
	if c.nodes[2].Head() == head {
		t.Errorf("no block for 25 s, and no node says why\n%s", c)
	}
}

// The operators give up some blocks in a recovery. Later one of them loses its machine, and comes back as the
// guide says: with its keys, and no mark. A liar has kept the blocks that were given up.
func TestANodeRestoredAfterARecoveryIsNotFedWhatThatGaveUp(t *testing.T) {
	known.Bug(t, "ST-15")
	c := newCluster(t, 4).run()
	var backups []vfs.FS
	for _, i := range c.all() {
		backups = append(backups, c.image(i))
	}
	for range 3 {
		c.order(c.all()...)
	}
	const victim, liar = 0, 1
	var kept [][]byte
	for height := range c.nodes[liar].Head() {
		block, _ := c.nodes[liar].Anchor(height + 1)
		kept = append(kept, block)
	}
	for _, i := range c.all() {
		c.restore(i, backups[i])
	}
	r := c.recover(c.all()...)
	c.order(c.all()...)
	for c.nodes[2].Head() < uint64(len(kept)) {
		c.order(2)
	}

	c.wipe(victim)
	c.stop(liar)
	c.start(victim)
	l := dialAsTurncoat(c, liar, victim)
	for i, block := range kept {
		_ = l.links[victim].Write(newFrame(kindDecided, position{height: int64(i + 1)}, block))
	}
	time.Sleep(3 * time.Second)
	for height := uint64(r.Height + 1); height <= min(c.nodes[victim].Head(), uint64(len(kept))); height++ {
		if got, want := c.block(victim, height), c.block(2, height); !got.Time.Equal(want.Time) || fmt.Sprint(got.Entries) != fmt.Sprint(want.Entries) {
			t.Fatalf("the recovery went on from block %d. The restored node has another block %d than its peers, and is at %d where they are at %d",
				r.Height, height, c.nodes[victim].Head(), c.nodes[2].Head())
		}
	}
}
