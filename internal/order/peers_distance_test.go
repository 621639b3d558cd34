package order

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func peerAt(trip time.Duration) *peer {
	return &peer{at: position{height: 1}, distance: distance{trips: tripsToTell, shortest: trip}}
}

func TestAProposerDealsOneCopyToEachRegion(t *testing.T) {
	const parts, ms = 12, time.Millisecond
	regions := [][]*peer{{peerAt(ms), peerAt(3 * ms)}, {peerAt(80 * ms)}, {peerAt(160 * ms), peerAt(165 * ms), peerAt(time.Second)}}
	g, at := &gossip{open: newHeightCache(1), previous: newHeightCache(0), peers: slices.Concat(regions...)}, position{height: 1}
	g.deal(at, parts)
	for i, region := range regions {
		var dealt stripe
		for _, p := range region {
			its := g.spreadAt(at).with(p).pulled
			if its.without(dealt) != its {
				t.Errorf("region %d is sent a part twice", i)
			}
			dealt = dealt.with(its)
		}
		if dealt != firstParts(parts) {
			t.Errorf("region %d is sent only %08b", i, dealt)
		}
	}
}

func TestAPartIsPulledFromAfarOnlyIfNobodyNearOffersIt(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		at, near, far := position{height: 1}, peerAt(time.Millisecond), peerAt(time.Second)
		g := &gossip{Comet: &Comet{progress: &progress{now: moment{proposeLimit: time.Hour}}}, at: at, open: newHeightCache(1), previous: newHeightCache(0), peers: []*peer{near, far, peerAt(time.Second)}}
		both, first := firstParts(2), onePart(0)
		g.spreadAt(at).all = both
		g.onSupply(far, newFrame(kindSupply, at, both[:]))
		g.onSupply(near, newFrame(kindSupply, at, first[:]))
		time.Sleep(time.Second)
		synctest.Wait()
		if len(far.requests) != 1 || stripeIn(far.requests[0]) != onePart(1) {
			t.Errorf("the far peer is asked for %v", far.requests)
		}
	})
}

func TestANodeInAWideNetworkFindsTheMembersThatAreNear(t *testing.T) {
	virtual.Test(t, testANodeInAWideNetworkFindsTheMembersThatAreNear)
}

func testANodeInAWideNetworkFindsTheMembersThatAreNear(t *testing.T) {
	c := newCluster(t, 10)
	calls, callers := newRoster(c.configs[0]).neighbours(0, usualPeers)
	stranger := slices.IndexFunc(c.all(), func(i int) bool { return i > 0 && !slices.Contains(append(calls, callers...), i) })
	c.wire()
	c.wires.mu.Lock()
	c.wires.far = map[int]time.Duration{}
	for _, i := range slices.Concat(calls, callers) {
		c.wires.far[i] = farTrip
	}
	c.wires.mu.Unlock()
	c.run()
	c.await("a link with a member that is near", func() bool { return c.nodes[0].gossip.isNear(stranger) })
	c.order(0)
}
