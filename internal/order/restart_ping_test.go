package order

import (
	"crypto/sha256"
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// Node 0 hears of node 1 only by way of node 2, and the log needs all three.
func TestARestartBesideABrokenLinkHaltsNothing(t *testing.T) {
	for name, restart := range map[string]struct{ nodes, aged []int }{
		"at once":           {[]int{0}, nil},
		"after an hour":     {[]int{0}, []int{0}},
		"all after an hour": {[]int{0, 1, 2}, []int{0, 1, 2}},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 4)
			c.wire()
			c.run().stop(3)
			c.partition(func(a, b int) bool { return a+b == 1 })
			c.order(0, 1, 2)
			c.stop(restart.nodes...)
			c.age(restart.aged...)
			c.start(restart.nodes...)
			c.order(0, 1, 2)
		})
	}
}

func TestNoRelayedPingSyncsANodeThatHasMissedARecovery(t *testing.T) {
	virtual.Parallel(t, testNoRelayedPingSyncsANodeThatHasMissedARecovery)
}

func testNoRelayedPingSyncsANodeThatHasMissedARecovery(t *testing.T) {
	c := newCluster(t, 4).run()
	c.loseBlocks(3)
	c.recover(0, 1, 2)
	c.order(0, 1, 2)
	caller := &relayedPing{Comet: c.nodes[0]}
	recoveriesSynced := func(known recoveries) bool {
		return caller.summon(caller.chain.latest(), summons{Member: 1, Recoveries: sha256.Sum256(known.list())}, 2)
	}
	for range 3 {
		if recoveriesSynced(nil) {
			t.Fatal("a member bore out that there has been no recovery")
		}
		c.await("an answer to one who knows of it", func() bool { return recoveriesSynced(caller.chain.recoveries()) })
	}
}
