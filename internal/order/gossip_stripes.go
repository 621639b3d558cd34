package order

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"
)

// Flooding a block would bring each node a copy from every peer. Pulling it whole from one
// peer makes a tree, whose top nodes each upload five or six copies while all others wait.
//
// So the proposer deals the parts among its peers, and each one's stripe spreads by a tree of its own. A node
// pulls a part from the first peer that says that it will supply it, and at once says the same to the rest. The trees
// thus grow ahead of the data, around nodes that are dead or slow, and a part is passed on as soon as it comes.
//
// A supplier may fail or lie. A node whose parts have stopped coming pulls the rest from a peer that
// has the whole block, and in the end from all. None of this decides anything: see [gossip.admitPart] for what is checked.

const (
	// stripedRounds is how many rounds may fail before blocks are flooded. The first few mostly fail for dead proposers.
	stripedRounds = 3
	// A part of up to floodedBytes is not worth a round trip.
	floodedBytes = 8 << 10
	// A node pulls from all its peers after so many pauses, which come to half of the time for a proposal.
	pauses = 4
)

// bulky reports whether f waits to be pulled.
func bulky(f frame) bool {
	return f.kind() == kindPart && f.at().round < stripedRounds && len(f) > floodedBytes
}

// A stripe is a set of a block's parts.
type stripe [(maxParts + 7) / 8]byte

func firstParts(count uint32) (s stripe) {
	for part := range count {
		s = s.with(onePart(part))
	}
	return s
}

func onePart(part uint32) (s stripe) {
	s[part/8] = 1 << (part % 8)
	return s
}

// stripeIn reads a frame's body. What that leaves off counts as named.
func stripeIn(f frame) stripe {
	s := firstParts(maxParts)
	copy(s[:], f.body())
	return s
}

func (s stripe) has(part uint32) bool { return s[part/8]&(1<<(part%8)) != 0 }
func (s stripe) empty() bool          { return s == stripe{} }

func (s stripe) with(other stripe) stripe {
	for i := range s {
		s[i] |= other[i]
	}
	return s
}

func (s stripe) without(other stripe) stripe {
	for i := range s {
		s[i] &^= other[i]
	}
	return s
}

// A spread is how one round's block is coming and going. The gossip's mutex guards it.
type spread struct {
	all, had stripe    // empty until the proposal has come
	supplied stripe    // the bulky parts that this node has, and those that it has pulled
	stirred  time.Time // when a part last came, or the missing ones were asked for
	trades   map[*peer]*trade
	// uncached are the parts of a block that came as a stream. They are offered only once some peer has asked.
	uncached []*types.Part
	late     bool // that stream was, so the peers may be waiting too
}

// A trade is a spread's dealings with one peer.
type trade struct {
	pulled, told     stripe // what the peer is to be sent, and what it need not be offered
	whole, toldWhole bool   // whether it has said that it has the whole block, and whether this node has
	askedForRest     bool
}

func (s *spread) missing() stripe { return s.all.without(s.had) }

func (s *spread) with(p *peer) *trade {
	if s.trades == nil {
		s.trades = map[*peer]*trade{}
	}
	if s.trades[p] == nil {
		s.trades[p] = &trade{}
	}
	return s.trades[p]
}

// untold returns what a peer should now hear of this node's parts.
// That it has rebuilt the block in good time is seldom of use, and so is told only along with something else.
func (s *spread) untold(p *peer, sending bool) (frames [][]byte) {
	if s.supplied.empty() && (s.uncached == nil || !sending && !s.late) {
		return nil
	}
	t := s.with(p)
	if news := s.supplied.without(t.told); !news.empty() {
		frames, t.told = append(frames, newFrame(kindSupply, p.at, news[:])), t.told.with(news)
	}
	if s.missing().empty() && !t.toldWhole {
		frames, t.toldWhole = append(frames, newFrame(kindWhole, p.at, nil)), true
	}
	return frames
}

// spreadAt returns a round's spread, or one to throw away if none is kept. The caller holds mu.
func (g *gossip) spreadAt(at position) *spread {
	if s := g.cacheAt(at.height); s != nil && at.round < stripedRounds {
		return &s.spreads[at.round]
	}
	return &spread{}
}

// cacheAt returns nil unless a height is the open one or the last. The caller holds mu.
func (g *gossip) cacheAt(height int64) *heightCache {
	for _, s := range []*heightCache{g.previous, g.open} {
		if s.height == height {
			return s
		}
	}
	return nil
}

// holdWhole takes a block that came as a stream. The caller holds mu.
func (g *gossip) holdWhole(at position, parts []*types.Part) {
	s, all := g.spreadAt(at), firstParts(uint32(len(parts)))
	s.all, s.had, s.uncached = all, all, parts
	if !s.supplied.empty() { // It has promised some already.
		g.cacheWhole(at)
	}
}

// cacheWhole offers the parts of such a block after all. The caller holds mu.
func (g *gossip) cacheWhole(at position) {
	s, heightCache := g.spreadAt(at), g.cacheAt(at.height)
	for _, part := range s.uncached {
		f := partFrame(at, part)
		if it, _ := heightCache.find(g.idOf(f)); !it.cached {
			it.frame, it.part, it.cached, heightCache.items = f, part.Index, true, append(heightCache.items, it)
		}
	}
	s.supplied, s.uncached = s.all, nil
	g.wakePeers()
}

func partFrame(at position, part *types.Part) frame {
	message, _ := part.ToProto() // It fails only for nil.
	return newFrame(kindPart, at, encode(message))
}

// cachePart takes a part that is proved. The caller holds mu.
func (g *gossip) cachePart(f frame, part uint32) {
	s := g.spreadAt(f.at())
	s.had, s.stirred = s.had.with(onePart(part)), time.Now()
	if !bulky(f) {
		g.cache(f)
		return
	}
	if it := g.makePlace(f.at().height, g.idOf(f)); it != nil {
		it.frame, it.part, s.supplied = f, part, s.supplied.with(onePart(part))
	}
	for _, p := range g.peers {
		if t := s.with(p); t.pulled.has(part) || !t.told.has(part) {
			signal(p.wake)
		}
	}
}

// deal divides this node's own block among its peers. The caller holds mu.
func (g *gossip) deal(at position, parts uint32) {
	s, hands := g.spreadAt(at), g.hands(at.height, at.height, parts)
	s.all = firstParts(parts)
	if len(hands) == 0 {
		return // Each pulls what it lacks when it gets here.
	}
	for _, p := range g.peers {
		t := s.with(p)
		t.pulled = t.pulled.with(hands[p])
		t.told = s.all.without(t.pulled)
	}
	if parts > 1 {
		s.supplied = s.all
	}
}

// hands divides some parts or lanes among each region's peers that are at some heights. If there are
// more peers than things, some get the same. The caller holds mu.
func (g *gossip) hands(lowest, highest int64, things uint32) map[*peer]stripe {
	ready := slices.DeleteFunc(slices.Clone(g.peers), func(p *peer) bool {
		soon := p.isFar() && p.at.height == lowest-1 // Its word is most likely on the way.
		return (p.at.height < lowest || p.at.height > highest) && !soon
	})
	hands := map[*peer]stripe{}
	for _, region := range regionsOf(ready) {
		for i := range max(len(region), int(things)) {
			p := region[i%len(region)]
			hands[p] = hands[p].with(onePart(uint32(i) % things))
		}
	}
	return hands
}

func (g *gossip) onSupply(p *peer, f frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s, offered := g.spreadAt(f.at()), stripeIn(f)
	s.with(p).told = s.with(p).told.with(offered)
	if !g.isStreaming(f.at()) {
		g.preferNear(p, func() { g.pull(p, f.at(), offered) })
	}
}

// preferNear takes up a peer's offer, but a far one's only after a near peer has had time to offer the same.
// The caller holds mu, and accept runs under it.
func (g *gossip) preferNear(p *peer, accept func()) {
	if near, _ := g.distances(); near == 0 || p.isNear() || !g.isWide() {
		accept()
		return
	}
	time.AfterFunc(min(max(p.shortest/2, farTrip), g.pause()), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		accept()
	})
}

// pull asks a peer for what it has offered, and nobody has been asked for. The caller holds mu.
func (g *gossip) pull(p *peer, at position, offered stripe) {
	s := g.spreadAt(at)
	unasked := s.missing().without(s.supplied)
	if wanted := unasked.without(s.all.without(offered)); !wanted.empty() && at == g.at {
		s.supplied = s.supplied.with(wanted)
		p.request(newFrame(kindPull, at, wanted[:]))
		g.wakePeers()
	}
}

func (g *gossip) onPull(p *peer, f frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.spreadAt(f.at()).uncached != nil {
		g.cacheWhole(f.at())
	}
	t := g.spreadAt(f.at()).with(p)
	t.pulled, p.cursor = t.pulled.with(stripeIn(f)), 0
	signal(p.wake)
}

func (g *gossip) onWhole(p *peer, f frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.spreadAt(f.at()).with(p).whole = true
	g.pullIfStalled()
}

// pause is how long a node waits for its next part before it looks for another supplier.
func (g *gossip) pause() time.Duration { return g.progress.get().proposeLimit / (2 * pauses) }

// expectParts begins the wait for a peer's proposal's parts. The caller holds mu.
func (g *gossip) expectParts(at position, parts uint32) {
	s := g.spreadAt(at)
	s.all, s.stirred = firstParts(parts), time.Now()
	g.watchParts(at, pauses)
	g.watchChunks(at)
}

// watchChunks looks for another supplier the first time that a stream stalls. The caller holds mu.
func (g *gossip) watchChunks(at position) {
	stirred := g.spreadAt(at).stirred
	time.AfterFunc(g.progress.get().stallLimit-time.Since(stirred), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		switch {
		case g.at != at || g.unfinished() == nil:
		case g.spreadAt(at).stirred.After(stirred):
			g.watchChunks(at)
		default:
			g.pullIfStalled()
		}
	})
}

func (g *gossip) watchParts(at position, pausesLeft int) {
	time.AfterFunc(g.pause(), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		switch s := g.unfinished(); {
		case g.at != at || g.spreadAt(at).missing().empty():
		case pausesLeft > 1:
			g.pullIfStalled()
			g.watchParts(at, pausesLeft-1)
		case s != nil && !s.rejoined:
			g.pullRest(g.peers...)
			s.rejoined = true
			g.watchParts(at, pauses/2)
		default: // A liar may be sending them by the drop.
			g.pullRest(g.peers...)
		}
	})
}

// pullIfStalled asks one peer that has the whole block, and a near one if it can. The caller holds mu.
func (g *gossip) pullIfStalled() {
	s, limit := g.spreadAt(g.at), g.pause()
	if stream := g.unfinished(); stream != nil && !stream.rejoined { // It asks for a few chunks, and not for a block's worth of parts.
		limit = g.progress.get().stallLimit
	}
	if s.missing().empty() || time.Since(s.stirred) < limit {
		return
	}
	able := slices.DeleteFunc(slices.Clone(g.peers), func(p *peer) bool { return !s.with(p).whole || s.with(p).askedForRest })
	if slices.ContainsFunc(able, (*peer).isNear) {
		able = slices.DeleteFunc(able, func(p *peer) bool { return !p.isNear() })
	}
	if len(able) > 0 {
		g.pullRest(able[rand.N(len(able))])
	}
}

// pullRest asks for all that is missing of this round's block: for chunks while there is hope of those, and otherwise for parts. The caller holds mu.
func (g *gossip) pullRest(from ...*peer) {
	s := g.spreadAt(g.at)
	missing := s.missing()
	for _, p := range from {
		s.with(p).askedForRest, s.stirred = true, time.Now()
		if stream := g.unfinished(); stream != nil && !stream.rejoined {
			stream.rejoin(p)
		} else {
			p.request(newFrame(kindPull, g.at, missing[:]))
		}
	}
}
