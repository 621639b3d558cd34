package order

import "testing"

// Node 0 hears of node 1 only by way of node 2, and the log needs all three.
func TestARestartBesideABrokenLinkHaltsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.wire()
	c.run().stop(3)
	c.partition(func(a, b int) bool { return a+b == 1 })
	c.order(0, 1, 2)
	c.stop(0)
	c.start(0)
	c.order(0, 1, 2)
}
