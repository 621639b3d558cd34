package order

import (
	"bytes"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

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
