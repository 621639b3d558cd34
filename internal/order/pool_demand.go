package order

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// A proposer may leave out what it likes, and that costs most entries only a turn. But one that is
// late may be worthless, so its member also demands it: it signs it for the open height, and gossip
// floods that. A validator that had the demand when it voted for that height's block does not prevote
// for a next block that still leaves the entry out. So once over a third of the validators are honest and have it,
// no run of faulty proposers can put the entry off by more than one block.
//
// An honest proposer must always be able to satisfy every honest voter, or liars could halt the log.
//
//   - It has what they have. They passed each demand on as they voted, and still do at the next height. One that is slower than the votes costs a round.
//   - It has room. Each member may demand only a share of a block. One that signs more is owed nothing
//     at that height, and the demand that shows it is passed on like the others.
//   - Nobody asks what the entries say, since nodes that are at different blocks could differ on that.
//
// A distant member's demands are all for heights that the others have left. Its peers second those: each
// demands the entry in its own name, from its own share. So voters and proposers need no other rule for them.

const (
	// demandRoom is how much of a block all members together may demand, by weight.
	demandRoom = MaxBlockBytes - MaxEntryBytes
	// maxDemanded is a member's share in a small network.
	maxDemanded = 16 << 10
	// demandRounds is for how many rounds demands hold up a height. If a third are faulty, the chance of
	// so many faulty proposers in a row is under one in 10^15 at each turn. So by then something else is wrong.
	demandRounds = 32

	// A demand's body is its member's number, a signature, and a transaction.
	demandHeaderBytes = 2 + ed25519.SignatureSize
)

func (r *roster) demandShare() int { return min(maxDemanded, demandRoom/r.size()) }

type demandID struct {
	member int
	tx     txID
}

func (id demandID) signed(r *roster, height int64) []byte {
	return fmt.Appendf(nil, "tallyhall demand %s %d %d %x", r.chainID, height, id.member, id.tx)
}

type demand struct {
	item
	id     demandID
	excess bool // it took its member past its share
}

func (d *demand) tx() []byte { return d.frame.body()[demandHeaderBytes:] }

// demands are those of one height. The gossip's mutex guards them.
type demands struct {
	list    []*demand // in order of arrival
	binding int       // how many had come when this node last precommitted
	byID    map[demandID]*demand
	weights map[int]int   // by member
	told    map[*peer]int // how many were considered for each
}

func newDemands() *demands {
	return &demands{byID: map[demandID]*demand{}, weights: map[int]int{}, told: map[*peer]int{}}
}

// wants reports whether a demand would be news. It notes that a peer, if any, holds one that is not.
func (ds *demands) wants(id demandID, share int, from *peer) bool {
	d := ds.byID[id]
	if d != nil && from != nil && !slices.Contains(d.holders, from) {
		d.holders = append(d.holders, from)
	}
	return d == nil && ds.weights[id.member] <= share
}

func (ds *demands) add(id demandID, f frame, share int, from *peer) {
	d := &demand{item: item{frame: f, holders: []*peer{from}}, id: id}
	ds.weights[id.member] += weight(d.tx())
	d.excess = ds.weights[id.member] > share
	ds.list, ds.byID[id] = append(ds.list, d), d
}

// untold returns the frames that a peer is not known to have.
func (ds *demands) untold(p *peer) (frames [][]byte) {
	if ds.told[p] == len(ds.list) {
		return nil
	}
	for _, d := range ds.list[ds.told[p]:] {
		if !slices.Contains(d.holders, p) {
			frames = append(frames, d.frame)
		}
	}
	ds.told[p] = len(ds.list)
	return frames
}

// demandsAt returns a height's demands, which are none unless it is the open one or the last. The caller holds mu.
func (g *gossip) demandsAt(height int64) (_ *demands, kept bool) {
	for _, s := range []*heightCache{g.previous, g.open} {
		if s.height == height && height > 0 {
			return s.demands, true
		}
	}
	return newDemands(), false
}

// demand signs this node's urgent transactions for the open height, in order, as far as its share goes.
func (g *gossip) demand() {
	g.mu.Lock()
	defer g.mu.Unlock()
	height, ds := g.open.height, g.open.demands
	r := g.chain.at(height)
	if !g.servesIn(r) || g.isAboutToMoveOn() {
		return
	}
	for _, w := range g.pool.urgent() {
		id := demandID{g.cfg.Self, w.id}
		if ds.byID[id] == nil && ds.weights[id.member]+weight(w.tx) <= r.demandShare() {
			f := demandFrame(r, height, id, g.cfg.Key, w.tx)
			ds.add(id, f, r.demandShare(), nil)
			for _, p := range g.peers {
				if p.at.height > height+1 { // The cache offers it nothing so old.
					p.requests = append(p.requests, f)
				}
			}
			g.wakePeers()
		}
	}
}

// isAboutToMoveOn reports whether this node is voting on a block, in step with peers that are near. An entry that
// comes now has been passed over by nobody, and its demand can travel with the next block. A distant node cannot tell how far
// the others have gone, and may be several blocks in moving on. The caller holds mu.
func (g *gossip) isAboutToMoveOn() bool {
	outOfStep := func(p *peer) bool { return !p.isNear() || p.at.height > g.at.height }
	return g.txForwarder.hasBlock(g.at) && !slices.ContainsFunc(g.peers, outOfStep)
}

// Weed takes the urgency from entries that are stale, if there are more than this member may demand. They stay on offer.
func (c *Comet) Weed(isStale func(entry []byte) bool) {
	urgent, total := c.pool.urgent(), 0
	for _, w := range urgent {
		total += weight(w.tx)
	}
	if total <= c.chain.latest().demandShare() {
		return
	}
	stale := map[txID]bool{}
	for _, w := range urgent {
		stale[w.id] = isStale(w.tx[1:])
	}
	c.pool.demote(stale)
}

// notePlea keeps, as far as one share goes, what a peer has demanded in its own name. The caller holds mu.
func (g *gossip) notePlea(p *peer, plea waiting) {
	if plea.height > g.open.height {
		return
	}
	p.pleas = slices.DeleteFunc(p.pleas, func(old waiting) bool { return old.id == plea.id })
	room := g.chain.at(g.open.height).demandShare()
	for _, old := range p.pleas {
		room -= weight(old.tx)
	}
	if weight(plea.tx) <= room {
		p.pleas = append(p.pleas, plea)
	}
}

// second demands what peers have demanded before, and not at the open height. The caller holds mu.
//
// It is called just ahead of this node's prevote. By then a peer that is near has spoken for itself. Liars can ask
// for as much, so the peers take turns in a random order, and half of the share is kept for this node's own.
func (g *gossip) second() {
	height, ds := g.open.height, g.open.demands
	r := g.chain.at(height)
	var lines [][]waiting
	for _, p := range g.peers {
		// An older one may be in a block that the pool has forgotten.
		p.pleas = slices.DeleteFunc(p.pleas, func(w waiting) bool { return w.height <= height-recentHeights || g.pool.isRecent(w.id) })
		lines = append(lines, slices.DeleteFunc(slices.Clone(p.pleas), func(w waiting) bool { return ds.byID[demandID{p.link.Member, w.id}] != nil }))
	}
	rand.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	for place := 0; len(lines) > 0 && g.servesIn(r); place++ {
		lines = slices.DeleteFunc(lines, func(line []waiting) bool { return place >= len(line) })
		for _, line := range lines {
			w := line[place]
			id := demandID{g.cfg.Self, w.id}
			if ds.byID[id] == nil && ds.weights[id.member]+weight(w.tx) <= r.demandShare()/2 {
				ds.add(id, demandFrame(r, height, id, g.cfg.Key, w.tx), r.demandShare(), nil)
				g.wakePeers()
			}
		}
	}
}

func demandFrame(r *roster, height int64, id demandID, key ed25519.PrivateKey, tx []byte) frame {
	member := binary.BigEndian.AppendUint16(nil, uint16(id.member))
	return newFrame(kindDemand, position{height: height}, slices.Concat(member, ed25519.Sign(key, id.signed(r, height)), tx))
}

func (g *gossip) admitDemand(p *peer, f frame) (news bool, err error) {
	height, body := f.at().height, f.body()
	if height < 1 || f.at().round != 0 || len(body) < demandHeaderBytes || !isEntry(body[demandHeaderBytes:]) {
		return false, errMalformed
	}
	signature, tx := body[2:demandHeaderBytes], body[demandHeaderBytes:]
	id := demandID{int(binary.BigEndian.Uint16(body)), idOf(tx)}

	g.mu.Lock()
	if id.member == p.link.Member { // The link shows whose it is.
		g.notePlea(p, waiting{id: id.tx, tx: tx, height: height})
	}
	ds, kept := g.demandsAt(height)
	r := g.chain.at(height) // which is certain, if they are kept
	wanted := kept && ds.wants(id, r.demandShare(), p) && !g.pool.landed(id.tx, height)
	g.mu.Unlock()
	switch {
	case !wanted:
		return false, nil
	case !r.has(id.member) || weight(tx) > r.demandShare():
		return false, errMalformed
	}

	g.checkingDemand.Lock()
	defer g.checkingDemand.Unlock()
	g.mu.Lock()
	wanted = ds.wants(id, r.demandShare(), p)
	g.mu.Unlock()
	if wanted && !r.keys[id.member].VerifySignature(id.signed(r, height), signature) {
		return false, errForged
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	if !wanted || !ds.wants(id, r.demandShare(), p) {
		return false, nil
	}
	ds.add(id, f, r.demandShare(), p)
	g.cfg.Demanded(tx[1:])
	if height < g.open.height || g.isPassedOver(tx) {
		signal(g.voteVerifier.wake)
	}
	return true, nil
}

// isPassedOver reports whether this node has voted in a round without a transaction. Only then is its demand worth a
// packet of its own. Any other leaves with the next packet, and with that vote at the latest. The caller holds mu.
func (g *gossip) isPassedOver(tx []byte) bool {
	return g.progress.get().step >= cstypes.RoundStepPrevote && !g.txForwarder.promising.Load().holds(g.at, tx)
}

// demanded returns all that any honest voter may require of the block at a height.
func (g *gossip) demanded(height int64) (txs [][]byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	ds, _ := g.demandsAt(height - 1)
	taken := map[txID]bool{}
	for _, d := range ds.list {
		if !d.excess && !taken[d.id.tx] && !g.pool.landed(d.id.tx, height-1) {
			txs, taken[d.id.tx] = append(txs, d.tx()), true
		}
	}
	return txs
}

// meetsDemands reports whether a new block holds all that this node requires of it.
func (g *gossip) meetsDemands(at position, txs [][]byte) bool {
	if at.round >= demandRounds {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	ds, _ := g.demandsAt(at.height - 1)
	owed := map[string]bool{}
	for _, d := range ds.list[:ds.binding] {
		if ds.weights[d.id.member] <= g.chain.at(at.height-1).demandShare() && !g.pool.landed(d.id.tx, at.height-1) {
			owed[string(d.tx())] = true
		}
	}
	for _, tx := range txs {
		delete(owed, string(tx))
	}
	return len(owed) == 0
}
