package order

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// gossip floods consensus messages over the peer graph.
//
// Each valid message of a height goes into that height's cache. Each peer says
// where it is, and is sent from the cache, at once, whatever it can use there
// and is not known to have. Links are reliable and a new link starts from the
// front of the cache, so whatever one honest node holds reaches the others.
type gossip struct {
	*Comet
	seed                             maphash.Seed
	voteVerifier, aggregatorVerifier *voteVerifier // for the votes that peers pass on, and those that come to this node as their aggregator
	checked                          *checked
	// intake is held while a proposal or a part, already decoded, is handed to
	// consensus, so that no part can overtake its proposal. It also guards the part sets.
	intake sync.Mutex
	// passing is held while checked votes go into the cache and to consensus, so that
	// both take the same one from a validator that has cast two.
	passing sync.Mutex
	// checkingDemand keeps links that bring the same demands at once from each checking them.
	checkingDemand sync.Mutex
	// checkingTally does the same for several aggregators' tallies. It is a channel, since its holder waits for a timer.
	checkingTally chan struct{}
	draft         *draft // for consensus's goroutine alone
	flooded       flooded

	// Consensus takes mu while holding its own lock, so never call it under mu.
	mu             sync.Mutex
	at             position
	called         position // the last round that has had its last call
	open, previous *heightCache
	streams        streams
	peers          []*peer
	pruned         map[mesh.Key]pruning // outlasts links, since a scout's may be brief
	news           time.Time            // when a message was last cached
}

// A heightCache holds the messages of one height.
type heightCache struct {
	height  int64
	seen    map[itemID]*item    // includes the unchecked
	items   []*item             // the valid ones, in order of arrival
	opening []*item             // those of them that may be sent a height early
	blocks  map[int32]*proposed // by round
	fresh   map[mesh.Key]int    // how many unseen messages each peer has sent
	shown   map[majority]bool
	voted   map[voterSlot]bool
	turnout map[slot]int // how many have

	aggregation
	spreads [stripedRounds]spread
	demands *demands // which are also of use at the next height
}

// A proposed block is the first that a round's proposer was seen to sign.
type proposed struct {
	proposal *types.Proposal
	parts    *types.PartSet
}

// A voterSlot is room for one vote.
type voterSlot struct {
	slot
	place int32
}

// An itemID is the hash of a message.
type itemID uint64

// An item that is cached has a frame, or else a vote to be packed with others.
type item struct {
	frame   frame
	vote    *packedVote
	part    uint32 // which one, if the frame is bulky
	holders []*peer
	cached  bool
}

func newGossip(c *Comet, at position) *gossip {
	return &gossip{
		Comet: c, seed: maphash.MakeSeed(), voteVerifier: newVoteVerifier(atOnce), aggregatorVerifier: newVoteVerifier(keptBack), checked: newChecked(), checkingTally: make(chan struct{}, 1),
		at: at, news: time.Now(), pruned: map[mesh.Key]pruning{}, open: newHeightCache(at.height), previous: newHeightCache(0),
	}
}

func newHeightCache(height int64) *heightCache {
	return &heightCache{
		height: height, seen: map[itemID]*item{}, blocks: map[int32]*proposed{}, fresh: map[mesh.Key]int{},
		shown: map[majority]bool{}, voted: map[voterSlot]bool{}, turnout: map[slot]int{}, demands: newDemands(),
		aggregation: newAggregation(),
	}
}

// onStep follows consensus to a new step.
func (g *gossip) onStep(rs *cstypes.RoundState) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if rs.Step >= cstypes.RoundStepPrecommit || g.at != (position{rs.Height, rs.Round}) {
		g.callLast()
	}
	if rs.Height != g.at.height {
		g.previous, g.open = g.open, newHeightCache(rs.Height)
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

// tellMade tells the reader of this round's proposal, unless its votes came first. The caller holds mu.
func (g *gossip) tellMade() {
	if g.called != g.at {
		g.cfg.Made()
	}
}

// callLast tells the reader, once in a round, that the next proposer is about to choose. The caller holds mu.
func (g *gossip) callLast() {
	if g.called != g.at {
		g.called = g.at
		if g.cfg.LastCall(); g.isWide() {
			g.cfg.Flush()
		}
	}
}

// announce tells the peers where this node is, and sends what is due to them.
func (g *gossip) announce() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.peers {
		p.hurried = true
	}
	g.wakePeers()
}

// onVote takes each vote that consensus has counted. One that the verifier has not cached leaves at once, for its aggregators if it is this node's own.
func (g *gossip) onVote(rs *cstypes.RoundState, v *types.Vote, own bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if it := g.cacheVote(v, new(packVote(v))); it != nil {
		it.frame = newFrame(kindVote, position{v.Height, v.Round}, encode(v.ToProto()))
		when := atOnce
		if own {
			when = g.sendToAggregators(v, it.frame)
		}
		g.passOn(it, slotOf(v).slot, when)
		g.wakePeers() // Demands leave with a vote, wherever that goes.
	}
	if v.Height == rs.Height && v.Round < rs.Round {
		g.showMajorities(rs, v.Round)
	}
}

// onProposed passes on this node's own proposal and its parts.
func (g *gossip) onProposed(own consensus.Message) {
	if g.takeOwn(own) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	switch m := own.(type) {
	case *consensus.ProposalMessage:
		at := position{m.Proposal.Height, m.Proposal.Round}
		g.tellMade()
		g.deal(at, m.Proposal.BlockID.PartSetHeader.Total)
		g.cache(newFrame(kindProposal, at, encode(m.Proposal.ToProto())))
	case *consensus.BlockPartMessage:
		g.cachePart(partFrame(position{m.Height, m.Round}, m.Part), m.Part.Index)
	}
}

func (g *gossip) idOf(f frame) itemID { return itemID(maphash.Bytes(g.seed, f)) }

func (g *gossip) idOfVote(v packedVote) itemID { return itemID(maphash.Comparable(g.seed, v)) }

// find returns a message's item, and adds it if need be.
func (s *heightCache) find(id itemID) (it *item, known bool) {
	if it, known = s.seen[id]; !known {
		it = &item{}
		s.seen[id] = it
	}
	return it, known
}

// makePlace caches an item for the caller to fill. It returns nil if the message is cached already, or of another height.
func (g *gossip) makePlace(height int64, id itemID) *item {
	it := g.reserve(height, id)
	if it != nil {
		g.open.items = append(g.open.items, it)
	}
	return it
}

// reserve is makePlace, but the caller adds the item to those that peers are sent.
func (g *gossip) reserve(height int64, id itemID) *item {
	if height != g.open.height {
		return nil
	}
	it, _ := g.open.find(id)
	if it.cached {
		return nil
	}
	it.cached, g.news = true, time.Now()
	return it
}

func (g *gossip) cache(f frame) {
	if it := g.makePlace(f.at().height, g.idOf(f)); it != nil {
		g.open.fill(it, f)
		g.wakePeers()
	}
}

// cacheVote is reserve for a vote.
func (g *gossip) cacheVote(v *types.Vote, packed *packedVote) *item {
	it := g.reserve(v.Height, g.idOfVote(*packed))
	if place := slotOf(v); it != nil && !g.open.voted[place] {
		g.open.voted[place] = true
		g.open.turnout[place.slot]++
		g.count(*packed)
	}
	if g.open.turnout[slot{g.at.height, g.at.round, cmtproto.PrevoteType}] >= g.chain.at(g.at.height).supermajority() {
		g.callLast()
	}
	return it
}

// cacheFirsts caches checked votes, but for a validator's second in one step. Only consensus knows if that is of use.
// It divides them into those that can travel as a convoy, and the rest.
func (g *gossip) cacheFirsts(when haste, votes []*types.Vote) (convoy, rest []*types.Vote) {
	g.mu.Lock()
	defer g.mu.Unlock()
	convoy, rows := make([]*types.Vote, 0, len(votes)), make([]packedVote, len(votes))
	for i, v := range votes {
		rows[i] = packVote(v)
		if g.open.voted[slotOf(v)] {
			if held := g.open.seen[g.idOfVote(rows[i])]; held == nil || !held.cached {
				g.voteVerifier.beWary()
			}
		} else if it := g.cacheVote(v, &rows[i]); it != nil {
			it.vote = &rows[i]
			g.passOn(it, slotOf(v).slot, when)
			if g.onlyCounts(v) {
				convoy = append(convoy, v)
				continue
			}
		}
		rest = append(rest, v)
	}
	return convoy, rest
}

func slotOf(v *types.Vote) voterSlot {
	return voterSlot{slot{v.Height, v.Round, v.Type}, v.ValidatorIndex}
}

func (g *gossip) wakePeers() {
	for _, p := range g.peers {
		signal(p.wake)
	}
}

// usable reports whether consensus, in a round, would keep a message of some round.
func usable(k kind, of, round int32) bool {
	switch k {
	case kindVote:
		return of-1 <= round // The next round's votes pull a laggard along.
	case kindPolka, kindCommit, kindTally:
		return of <= round
	default:
		return of == round
	}
}
