package order

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	heartbeat = 250 * time.Millisecond
	// A peer that sends nothing for this long is dropped.
	peerPatience = 2 * time.Second
)

// gossip floods consensus messages over the peer graph.
//
// Each valid message of a height goes on that height's shelf. Each peer says
// where it is, and is sent from the shelf, at once, whatever it can use there
// and is not known to have. Links are reliable and a new link starts from the
// front of the shelf, so whatever one honest node holds reaches the others.
type gossip struct {
	*Comet
	seed maphash.Seed
	// intake is held while a message is admitted and handed to consensus, so
	// that no part can overtake its proposal.
	intake sync.Mutex

	// Consensus takes mu while holding its own lock, so never call it under mu.
	mu             sync.Mutex
	at             position
	open, previous *shelf
	peers          []*peer
	news           time.Time // when a message was last shelved
}

// A shelf holds the messages of one height.
type shelf struct {
	height int64
	seen   map[uint64]*item // by the hash of the frame; includes the unchecked
	items  []*item          // the valid ones, in order of arrival
	parts  map[int32]*types.PartSet
	fresh  map[int]int // how many unseen messages each member has sent
	polka  int32       // the latest round whose polka is shelved
}

type item struct {
	frame   frame
	holders []*peer
	shelved bool
}

// A peer is the far end of a gossip link. The gossip's mutex guards it.
type peer struct {
	link *mesh.Link
	wake chan struct{}

	at     position // where it last said that it was
	cursor int      // items before this were considered at that position
	asking int64    // a height from which we want blocks, until we have asked
	wanted int64    // a height from which it wants blocks, until it is served
	served chan struct{}
}

func newGossip(c *Comet, at position) *gossip {
	return &gossip{Comet: c, seed: maphash.MakeSeed(), at: at, news: time.Now(), open: newShelf(at.height), previous: newShelf(0)}
}

func newShelf(height int64) *shelf {
	return &shelf{height: height, seen: map[uint64]*item{}, parts: map[int32]*types.PartSet{}, fresh: map[int]int{}, polka: -1}
}

// onStep follows consensus to a new step.
func (g *gossip) onStep(rs *cstypes.RoundState) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if rs.Height != g.at.height {
		g.previous, g.open = g.open, newShelf(rs.Height)
	}
	g.at = position{rs.Height, rs.Round}
	if rs.Round > rs.ValidRound && rs.ValidRound > g.open.polka {
		g.open.polka = rs.ValidRound
		g.shelve(polkaFrame(rs.Votes.Prevotes(rs.ValidRound)))
	}
}

// announce tells the peers where this node is.
func (g *gossip) announce() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wakePeers()
}

// onVote passes on a vote that consensus has checked.
func (g *gossip) onVote(v *types.Vote) {
	f := newFrame(kindVote, position{v.Height, v.Round}, encode(v.ToProto()))
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shelve(f)
}

// onProposed passes on this node's own proposal and its parts.
func (g *gossip) onProposed(m *cmtcons.Message) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if p := m.GetProposal(); p != nil {
		g.shelve(newFrame(kindProposal, position{p.Proposal.Height, p.Proposal.Round}, encode(&p.Proposal)))
	} else if p := m.GetBlockPart(); p != nil {
		g.shelve(newFrame(kindPart, position{p.Height, p.Round}, encode(&p.Part)))
	}
}

// find returns the open shelf's item for a frame, and adds it if need be.
func (g *gossip) find(f frame) (it *item, known bool) {
	id := maphash.Bytes(g.seed, f)
	if it, known = g.open.seen[id]; !known {
		it = &item{}
		g.open.seen[id] = it
	}
	return it, known
}

// forget lets a frame count as new again.
func (g *gossip) forget(f frame) { delete(g.open.seen, maphash.Bytes(g.seed, f)) }

func (g *gossip) shelve(f frame) {
	if f.at().height != g.open.height {
		return
	}
	if it, _ := g.find(f); !it.shelved {
		it.frame, it.shelved = f, true
		g.open.items, g.news = append(g.open.items, it), time.Now()
		g.wakePeers()
	}
}

func (g *gossip) wakePeers() {
	for _, p := range g.peers {
		signal(p.wake)
	}
}

// usable reports whether consensus, in the given round, would keep f.
func usable(f frame, round int32) bool {
	switch f.kind() {
	case kindVote:
		return f.at().round-1 <= round // The next round's votes pull a laggard along.
	case kindPolka:
		return f.at().round <= round
	default:
		return f.at().round == round
	}
}

// talk gossips over a link until it fails.
func (g *gossip) talk(link *mesh.Link) {
	p := &peer{link: link, wake: make(chan struct{}, 1), served: make(chan struct{}, 1)}
	g.mu.Lock()
	g.peers = append(g.peers, p)
	g.mu.Unlock()
	go g.speak(p)

	var err error
	for err == nil {
		var f frame
		if f, err = readFrame(link, 2*maxEncodedBlockBytes, peerPatience); err == nil {
			err = g.receive(p, f)
		}
	}
	link.Close()
	g.cfg.Logger.Debug("lost a peer", "member", link.Member, "reason", err)

	g.mu.Lock()
	defer g.mu.Unlock()
	g.peers = slices.DeleteFunc(g.peers, func(q *peer) bool { return q == p })
}

func (g *gossip) speak(p *peer) {
	defer p.link.Close()
	// Votes come in waves. A short rest after each write lets a packet carry
	// many, and gives the peer time to show that it has them already.
	rest := time.Millisecond + time.Duration(g.roster.size())*10*time.Microsecond
	beat := time.NewTicker(heartbeat)
	defer beat.Stop()
	var said frame
	for {
		frames, wanted := g.outgoing(p)
		if status := statusFrame(g.progress.get()); !bytes.Equal(status, said) {
			frames, said = append(frames, status), status
		}
		if len(frames) > 0 {
			if p.link.Write(frames...) != nil {
				return
			}
			time.Sleep(rest)
		}
		if wanted > 0 && g.serveBlocks(p.link, wanted) != nil {
			return
		}
		select {
		case <-p.link.Done():
			return
		case <-p.wake:
		case <-beat.C:
			said = nil
		}
	}
}

// outgoing returns the frames due to a peer, and the height, if any, from which
// it wants decided blocks.
func (g *gossip) outgoing(p *peer) (frames [][]byte, wanted int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range []*shelf{g.previous, g.open} {
		if s.height != p.at.height {
			continue
		}
		for _, it := range s.items[p.cursor:] {
			if usable(it.frame, p.at.round) && !slices.Contains(it.holders, p) {
				frames, it.holders = append(frames, it.frame), append(it.holders, p)
			}
		}
		p.cursor = len(s.items)
	}
	if p.asking > 0 {
		frames = append(frames, newFrame(kindWant, position{height: p.asking}, nil))
	}
	wanted, p.wanted, p.asking = p.wanted, 0, 0
	return frames, wanted
}

// receive acts on a frame. An error means that the peer is faulty.
func (g *gossip) receive(p *peer, f frame) error {
	switch f.kind() {
	case kindStatus:
		g.onStatus(p, f)
	case kindWant:
		g.mu.Lock()
		p.wanted = f.at().height
		g.mu.Unlock()
		signal(p.wake)
	case kindServed:
		signal(p.served)
	case kindDecided:
		return g.ingest(f)
	default:
		return g.admit(p, f)
	}
	return nil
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
