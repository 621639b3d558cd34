package order

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// Between regions, a block's time is the number of times that something must cross. So a node times its
// links, and if the network proves wide it keeps to one crossing for each thing that it spreads.
//
//   - It adds a few peers that are near, so that what has reached a region gets round it without leaving.
//   - As proposer it deals a copy of its block to each region, and it pulls parts from afar only if nobody near has them.
//   - It sends its votes to more aggregators, so that each region most likely has one.
//
// A peer can seem as far as it likes. That costs a node packets, and the ordinary links all stay.

const (
	// farTrip is the least round trip to another region.
	farTrip = 30 * time.Millisecond
	// A link is timed so often, until it has proved near. After tripsToTell it is taken for far, and timed a tenth as often.
	tripInterval, tripsToTell = 200 * time.Millisecond, 6
	// In a wide network a node wants nearPeers. It tries eagerProbes members for them, and then waits twice as long after each.
	nearPeers, eagerProbes = 5, 16
	// maxRegions is how many copies of its block a proposer may send.
	maxRegions = 3
)

// A distance is what a node knows of the way to a peer. The gossip's mutex guards it.
type distance struct {
	pinged   time.Time
	awaited  bool
	trips    int
	shortest time.Duration // which leaves out the times when either end was busy
}

func (d *distance) isNear() bool { return d.trips > 0 && d.shortest < farTrip }
func (d *distance) isFar() bool  { return d.trips >= tripsToTell && !d.isNear() }

// ping returns one, if it is due.
func (g *gossip) ping(p *peer) [][]byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	interval := tripInterval
	if p.isFar() {
		interval *= 10
	}
	if p.awaited || p.isNear() || time.Since(p.pinged) < interval {
		return nil
	}
	p.pinged, p.awaited = time.Now(), true
	return [][]byte{newFrame(kindPing, position{}, nil)}
}

func (g *gossip) onPing(p *peer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	p.request(newFrame(kindPong, position{}, nil))
}

func (g *gossip) onPong(p *peer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if trip := time.Since(p.pinged); p.awaited {
		p.awaited, p.trips, p.shortest = false, p.trips+1, min(cmp.Or(p.shortest, trip), trip)
	}
}

// distances counts the peers that are known to be either. The caller holds mu.
func (g *gossip) distances() (near, far int) {
	for _, p := range g.peers {
		if p.isNear() {
			near++
		} else if p.isFar() {
			far++
		}
	}
	return near, far
}

// Peers counts this node's links within its region, and those to others.
func (c *Comet) Peers() (near, far int) {
	c.gossip.mu.Lock()
	defer c.gossip.mu.Unlock()
	return c.gossip.distances()
}

// isWide reports whether the network seems to span regions. One far peer may only be slow. The caller holds mu.
func (g *gossip) isWide() bool {
	_, far := g.distances()
	return far > 1
}

// longestTrip is that to the furthest region, or 0 in a network that is not wide. The caller holds mu.
func (g *gossip) longestTrip() (longest time.Duration) {
	const believable = 300 * time.Millisecond
	for _, p := range g.peers {
		if p.isFar() && g.isWide() {
			longest = max(longest, min(p.shortest, believable))
		}
	}
	return longest
}

// regionsOf groups peers that are about equally far, the nearest first.
func regionsOf(peers []*peer) (regions [][]*peer) {
	tripOf := func(p *peer) time.Duration {
		if p.isFar() {
			return p.shortest
		}
		return 0
	}
	slices.SortStableFunc(peers, func(a, b *peer) int { return cmp.Compare(tripOf(a), tripOf(b)) })
	for i, p := range peers {
		apart := i == 0 || tripOf(p)-tripOf(peers[i-1]) >= farTrip
		if apart && len(regions) < maxRegions {
			regions = append(regions, nil)
		}
		regions[len(regions)-1] = append(regions[len(regions)-1], p)
	}
	return regions
}

// seekNear calls members at random while this node is short of near peers, and keeps the links that prove near.
func (p *peers) seekNear() {
	const trial, longestRest = 3 * tripInterval, time.Hour
	for rest, failed := tripInterval, 0; sleep(p.ctx, rest); {
		if !p.gossip.wantsNearPeers() {
			continue
		}
		unlinked, _ := p.gossip.survey(p.chain.latest())
		if len(unlinked) == 0 {
			continue
		}
		if p.provesNear(unlinked[rand.N(len(unlinked))], trial) {
			rest, failed = tripInterval, 0
		} else if failed++; failed > eagerProbes {
			rest = min(2*rest, longestRest)
		}
	}
}

// provesNear gossips with a member, and hangs up after a trial unless that is near.
func (p *peers) provesNear(member int, trial time.Duration) bool {
	ctx, hangUp := context.WithCancel(p.ctx)
	go func() {
		defer hangUp()
		p.call(ctx, member)
	}()
	near := sleep(ctx, trial) && p.gossip.isNear(member)
	if !near {
		hangUp()
	}
	return near
}

func (g *gossip) wantsNearPeers() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	near, _ := g.distances()
	return g.isWide() && near < nearPeers
}

func (g *gossip) isNear(member int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(g.peers, func(p *peer) bool { return p.link.Member == member && p.isNear() })
}
