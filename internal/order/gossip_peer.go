package order

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	heartbeat = 250 * time.Millisecond
	// A peer that sends nothing for this long is dropped.
	peerPatience = 2 * time.Second
	// relayPatience is a few times what it takes to write to all peers. See [gossip.relayFirst].
	relayPatience = 2 * time.Millisecond
)

// A peer is the far end of a gossip link. The gossip's mutex guards it.
type peer struct {
	link   *mesh.Link
	wake   chan struct{}
	packed []packedVote // room for one frame's votes; for the link's reader alone

	at       position  // where it last said that it was
	cursor   int       // items before this were considered at that position
	requests [][]byte  // ours, not yet sent
	wanted   int64     // a height from which it wants blocks, until it is served
	pleas    []waiting // what it has lately demanded in its own name, and for which height
	served   chan struct{}
	relays   []chan<- struct{} // each is told once what is now due has been written
	hurried  bool              // it may be waiting to hear that this node's round has begun
	taps     [keptStreams]tap
	early    map[kind]frame // what it has sent for the next height; see gossip_early.go
	distance
}

// request queues a request to the peer. The caller holds the gossip's mutex.
func (p *peer) request(f frame) {
	p.requests = append(p.requests, f)
	signal(p.wake)
}

// talk gossips over a link until it fails.
func (g *gossip) talk(link *mesh.Link) {
	if !g.recoverySync.await(link.Done()) {
		return
	}
	p := &peer{link: link, wake: make(chan struct{}, 1), served: make(chan struct{}, 1)}
	g.mu.Lock()
	g.peers = append(g.peers, p)
	g.mu.Unlock()
	go g.speak(p)

	err := blamePanic(func() error { return g.listen(p) })
	g.conduct.judge(link, err)
	link.Close()
	g.cfg.Logger.Debug("lost a peer", "member", link.Member, "reason", err)

	g.mu.Lock()
	defer g.mu.Unlock()
	g.peers = slices.DeleteFunc(g.peers, func(q *peer) bool { return q == p })
}

// listen acts on a peer's frames until its link fails or one of them is junk.
func (g *gossip) listen(p *peer) error {
	var known *roster
	var allowed limits
	for {
		// A majority comes only for a height that this node has announced. The read may
		// begin before that, so its limit leaves room for the next epoch to be larger.
		if latest := g.chain.latest(); latest != known {
			known, allowed = latest, gossipLimits(2*len(latest.members))
		}
		f, err := readFrame(p.link, allowed, peerPatience)
		if err != nil {
			return err
		}
		news, err := g.receive(p, f)
		if err == nil && !news {
			err = g.conduct.charge(p.link, f)
		}
		if err != nil {
			return err
		}
	}
}

func (g *gossip) speak(p *peer) {
	defer p.link.Close()
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	var said frame
	var next packet
	for {
		relays, hurried := g.takeHaste(p)
		frames, wanted := g.outgoing(p)
		for _, f := range frames {
			next.add(f, patienceOf(f))
		}
		if status := statusFrame(g.progress.get()); !bytes.Equal(status, said) {
			patience := time.Duration(0)
			if said != nil && said.at() == status.at() && !hurried {
				patience = heartbeat // Its round has begun, as the peer will have foreseen.
			}
			next.add(status, patience)
			said = status
		}
		if frames := next.takeIfDue(); len(frames) > 0 {
			if p.link.Write(append(frames, g.ping(p)...)...) != nil {
				return
			}
			beat.Reset(heartbeat)
		}
		for _, written := range relays {
			signal(written)
		}
		if wanted > 0 && g.serveBlocks(p.link, wanted) != nil {
			return
		}
		select {
		case <-p.link.Done():
			return
		case <-p.wake:
		case <-next.alarm():
		case <-beat.C:
			said = nil
		}
	}
}

// relayFirst returns once what is due to the peers has been written, or soon. Call it between caching a message and long work on it, under no lock.
//
// The writers that it has woken wait behind the caller until another core is free, which on a busy node would add that work to every hop.
// To yield instead would put the caller behind all else that the node has to do.
func (g *gossip) relayFirst() {
	g.mu.Lock()
	written := make(chan struct{}, len(g.peers))
	for _, p := range g.peers {
		p.relays = append(p.relays, written)
	}
	g.wakePeers()
	g.mu.Unlock()

	limit := time.NewTimer(relayPatience)
	defer limit.Stop()
	for range cap(written) {
		select {
		case <-written:
		case <-limit.C:
			return
		}
	}
}

func (g *gossip) takeHaste(p *peer) (relays []chan<- struct{}, hurried bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	relays, hurried, p.relays, p.hurried = p.relays, p.hurried, nil, false
	return relays, hurried
}

// outgoing returns the frames due to a peer, and the height, if any, from which
// it wants decided blocks.
func (g *gossip) outgoing(p *peer) (frames [][]byte, wanted int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var votes []*packedVote
	var parts [][]byte // They go last, so that nothing waits behind them.
	spread := g.spreadAt(p.at)
	for _, s := range []*heightCache{g.previous, g.open} {
		if s.height == p.at.height || s.height+1 == p.at.height {
			frames = append(frames, s.demands.untold(p)...)
		}
		if s.height != p.at.height {
			continue
		}
		for _, it := range s.items[p.cursor:] {
			if slices.Contains(it.holders, p) || !p.canUse(it, spread) {
				continue
			}
			it.holders = append(it.holders, p)
			switch {
			case it.vote != nil:
				votes = append(votes, it.vote)
			case bulky(it.frame):
				parts = append(parts, it.frame)
			default:
				frames = append(frames, it.frame)
			}
		}
		p.cursor = len(s.items)
	}
	frames = append(frames, g.dueEarly(p)...)
	sending := len(frames)+len(votes) > 0 || p.at.height < g.at.height // The latter is told of the new height.
	frames, p.requests = slices.Concat(frames, voteFrames(votes), p.requests, spread.untold(p, sending), parts, g.untoldOfStreams(p)), nil
	wanted, p.wanted = p.wanted, 0
	return frames, wanted
}

func (p *peer) canUse(it *item, s *spread) bool {
	if it.vote != nil {
		return usable(kindVote, it.vote.at.round, p.at.round)
	}
	if bulky(it.frame) && !s.with(p).pulled.has(it.part) {
		return false
	}
	return usable(it.frame.kind(), it.frame.at().round, p.at.round)
}

// receive acts on a frame, and reports whether it gave consensus anything new.
func (g *gossip) receive(p *peer, f frame) (news bool, err error) {
	if g.keepEarly(p, f) {
		return false, nil
	}
	switch f.kind() {
	case kindStatus:
		g.onStatus(p, f)
	case kindWant:
		g.mu.Lock()
		p.wanted = f.at().height
		g.mu.Unlock()
		signal(p.wake)
	case kindPing:
		g.onPing(p)
	case kindPong:
		g.onPong(p)
	case kindPull:
		g.onPull(p, f)
	case kindSupply:
		g.onSupply(p, f)
	case kindWhole:
		g.onWhole(p, f)
	case kindPruned:
		g.onPruned(p, f.at().height)
		signal(p.served)
	case kindServed:
		signal(p.served)
	case kindDecided:
		return g.ingest(f)
	case kindVote, kindVotes:
		return g.admitVotes(p, f)
	case kindTally:
		return g.admitTally(p, f)
	case kindProposal:
		return g.admitProposal(p, f)
	case kindPart:
		return g.admitPart(p, f)
	case kindLane:
		return g.admitLane(p, f)
	case kindJoin:
		g.onJoin(p, f)
	case kindChunk:
		return g.admitChunk(f)
	case kindOutline:
		return g.admitOutline(p, f)
	case kindPolka, kindCommit:
		return g.admitMajority(p, f)
	case kindSeal:
		return g.admitSeal(p, f)
	case kindDemand:
		return g.admitDemand(p, f)
	default:
		return false, errMalformed
	}
	return false, nil
}

func (g *gossip) onStatus(p *peer, f frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f.at() != p.at {
		p.at, p.cursor = f.at(), 0
		signal(p.wake)
	}
	// A node with entries begins the round, and the rest follow, so that all
	// start waiting for the proposer together.
	if p.at.height == g.at.height && bytes.Equal(f.body(), []byte{1}) {
		signal(g.work)
	}
}
