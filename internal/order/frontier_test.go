package order

import (
	"testing"
	"time"
)

func TestTheFrontierIsKnownThroughAHaltButNotAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	c.order(0)
	reached := c.nodes[0].Head()
	c.stop(2, 3)
	halted := time.Now()
	c.await("two of four to show where the log has halted", func() bool {
		height, isKnown := c.nodes[0].Frontier(halted)
		if isKnown && height+1 < reached {
			t.Fatalf("the frontier is %d, though the log reached %d", height, reached)
		}
		return isKnown
	})
	c.stop(1)
	if height, isKnown := c.nodes[0].Frontier(time.Now()); isKnown {
		t.Errorf("a node that hears nobody takes %d for the frontier", height)
	}
}
