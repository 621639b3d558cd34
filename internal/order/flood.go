package order

import (
	"hash/maphash"
	"slices"
)

// maxFloodQueue bounds the frames that wait for one peer.
const maxFloodQueue = 1 << 13

// A flood passes every transaction to every node over the gossip links, so that
// whoever proposes next has it already. The gossip's mutex guards it.
type flood struct {
	holders, older map[uint64][]*peer // by the hash of the frame
	turned         int64              // the height at which holders was begun
}

// floodOwn sends this node's new transactions, and again those that the other
// pools have dropped by now. It returns the height at which each was last sent.
func (g *gossip) floodOwn(at position, txs []waiting, before map[txID]int64) (after map[txID]int64) {
	after = make(map[txID]int64, len(txs))
	for _, w := range txs {
		sent, ok := before[w.id]
		if !ok || sent+guestHeights < at.height {
			sent = at.height
			f := newFrame(kindOffer, at, w.tx)
			g.firstSight(nil, f)
			g.relay(f)
		}
		after[w.id] = sent
	}
	return after
}

// onFlooded pools and relays a transaction. Nothing shows who began it, so it
// is counted against the peer that passed it on.
func (g *gossip) onFlooded(p *peer, f frame) {
	tx := f.body()
	if !g.firstSight(p, f) || !isEntry(tx) || g.cfg.Check != nil && g.cfg.Check(tx[1:]) != nil {
		return
	}
	if g.pool.add(p.link.Member, f.at().height, tx) == nil {
		g.relay(f)
	}
}

// firstSight notes that p holds f, and reports whether f is new.
func (g *gossip) firstSight(p *peer, f frame) bool {
	id := maphash.Bytes(g.seed, f)
	g.mu.Lock()
	defer g.mu.Unlock()
	fl := &g.flood
	if fl.holders == nil || g.at.height >= fl.turned+recentHeights {
		fl.older, fl.holders, fl.turned = fl.holders, map[uint64][]*peer{}, g.at.height
	}
	if _, old := fl.older[id]; old {
		return false
	}
	holders, known := fl.holders[id]
	fl.holders[id] = append(holders, p)
	return !known
}

type flooded struct {
	id    uint64
	frame frame
}

func (g *gossip) relay(f frame) {
	id := maphash.Bytes(g.seed, f)
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.peers {
		if len(p.flooded) < maxFloodQueue {
			p.flooded = append(p.flooded, flooded{id, f})
			signal(p.wake)
		}
	}
}

// floodFor takes the frames that a peer is still not known to have. The caller holds the mutex.
func (g *gossip) floodFor(p *peer) (frames [][]byte) {
	for _, f := range p.flooded {
		if !slices.Contains(g.flood.holders[f.id], p) {
			frames = append(frames, f.frame)
		}
	}
	p.flooded = p.flooded[:0]
	return frames
}
