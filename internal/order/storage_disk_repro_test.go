package order

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
)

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
