package order

import (
	"hash/maphash"
	"sync"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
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
	// intake is held while a proposal or a part, already decoded, is handed to
	// consensus, so that no part can overtake its proposal. It also guards the part sets.
	intake sync.Mutex

	// Consensus takes mu while holding its own lock, so never call it under mu.
	mu             sync.Mutex
	at             position
	open, previous *shelf
	peers          []*peer
	pruned         map[mesh.Key]pruning // outlasts links, since a scout's may be brief
	news           time.Time            // when a message was last shelved
}

// A shelf holds the messages of one height.
type shelf struct {
	height int64
	seen   map[uint64]*item    // by the hash of the frame; includes the unchecked
	items  []*item             // the valid ones, in order of arrival
	blocks map[int32]*proposed // by round
	fresh  map[mesh.Key]int    // how many unseen messages each peer has sent
	shown  map[majority]bool

	demands *demands // which are also of use at the next height
}

// A proposed block is the first that a round's proposer was seen to sign.
type proposed struct {
	proposal *types.Proposal
	parts    *types.PartSet
}

type item struct {
	frame   frame
	holders []*peer
	shelved bool
}

func newGossip(c *Comet, at position) *gossip {
	return &gossip{Comet: c, seed: maphash.MakeSeed(), at: at, news: time.Now(), pruned: map[mesh.Key]pruning{}, open: newShelf(at.height), previous: newShelf(0)}
}

func newShelf(height int64) *shelf {
	return &shelf{height: height, seen: map[uint64]*item{}, blocks: map[int32]*proposed{}, fresh: map[mesh.Key]int{}, shown: map[majority]bool{}, demands: newDemands()}
}

// onStep follows consensus to a new step.
func (g *gossip) onStep(rs *cstypes.RoundState) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if rs.Height != g.at.height {
		g.previous, g.open = g.open, newShelf(rs.Height)
	}
	g.at = position{rs.Height, rs.Round}
	if rs.Step == cstypes.RoundStepPrevote {
		g.second()
	}
	if rs.Step == cstypes.RoundStepPrecommit {
		g.open.demands.binding = len(g.open.demands.list)
	}
	for round := range rs.Round + 1 {
		g.showMajorities(rs, round)
	}
}

// announce tells the peers where this node is.
func (g *gossip) announce() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.wakePeers()
}

// onVote passes on a vote that consensus has checked.
func (g *gossip) onVote(rs *cstypes.RoundState, v *types.Vote) {
	f := newFrame(kindVote, position{v.Height, v.Round}, encode(v.ToProto()))
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shelve(f)
	if v.Height == rs.Height && v.Round < rs.Round {
		g.showMajorities(rs, v.Round)
	}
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
	case kindPolka, kindCommit:
		return f.at().round <= round
	default:
		return f.at().round == round
	}
}

// bulky reports whether f waits to be pulled. Flooding would bring each node a
// copy of the block from every peer, so a node pulls it from the peer that first
// showed it the proposal, and from the rest only if that one is slow. After a
// failed round, nothing waits.
func bulky(f frame) bool { return f.kind() == kindPart && f.at().round == 0 && len(f) > 8<<10 }
