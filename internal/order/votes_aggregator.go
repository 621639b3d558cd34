package order

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// To flood every vote costs each node hundreds of packets a block, and a check of signatures at every hop.
//
// So a vote goes first to a few aggregators alone: the round's proposer, and those of the turns before. They were alive a moment ago, and every
// node has a link to them. An aggregator that holds a majority floods it as one tally, under its own signature. A node passes a tally on for that
// signature alone, and only then checks the votes in it, as one group. Once one has proved to hold a majority, it ignores the step's others.
//
// The next proposer is an aggregator of the precommits too. So it is among the first to decide, and makes its block while the tally spreads.
//
// The quickest aggregator thus ends each step. A network that spans regions uses so many that each region most likely has one, and a vote crosses once.
//
// An aggregator is trusted with nothing but time. Every vote that a node has kept back, its own or a tally's, is flooded
// after all if the next step does not come soon. So what one honest node holds still reaches the others.

// A node sends its vote to nearAggregators, or to mostAggregators in a wide network. Of three regions of one size, those then miss one in a round in nine.
const nearAggregators, mostAggregators = 3, 8

// hasAggregators reports whether some members are not each other's peers. Otherwise gossip is the shorter way.
func (r *roster) hasAggregators() bool { return r.size() > usualPeers+1 }

// aggregators returns those of a step, the latest turn's proposer first.
func (r *roster) aggregators(step slot) (members [mostAggregators]int) {
	latest := position{step.Height, step.Round}.turn()
	if step.Step == cmtproto.PrecommitType {
		latest++
	}
	for i := range members {
		members[i] = r.proposer(latest + int64(mostAggregators*r.size()-i))
	}
	return members
}

func (r *roster) isAggregator(step slot, member int) bool {
	aggregators := r.aggregators(step)
	return r.hasAggregators() && slices.Contains(aggregators[:], member)
}

func (h voteHead) step() slot {
	return slot{h.at.height, h.at.round, cmtproto.SignedMsgType(h.choice[0])}
}

// A poll is the votes of one step that go to one aggregator.
type poll struct {
	slot
	aggregator int
}

// aggregation is a [heightCache]'s part in that. The gossip's mutex guards it.
type aggregation struct {
	heard   map[poll]bool       // a tally has come
	tallied map[slot]bool       // a tally that holds enough votes is cached
	blocked bool                // one of those has ended the first round; see timing_blocked.go
	rows    map[voteHead][]byte // of the votes for which this node is an aggregator
	kept    []*item             // cached, but not yet among the items
	keptFor slot                // the latest step of those
}

func newAggregation() aggregation {
	return aggregation{heard: map[poll]bool{}, tallied: map[slot]bool{}, rows: map[voteHead][]byte{}}
}

// A tally's body is its aggregator's number, a signature, and the body of a kindVotes.
const tallyHeaderBytes = 2 + ed25519.SignatureSize

func signedTally(r *roster, at position, votes []byte) []byte {
	return fmt.Appendf(nil, "tallyhall tally %s %d %d %x", r.chainID, at.height, at.round, sha256.Sum256(votes))
}

func tallyFrame(r *roster, at position, aggregator int, key ed25519.PrivateKey, votes []byte) frame {
	return newFrame(kindTally, at, slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(aggregator)), ed25519.Sign(key, signedTally(r, at, votes)), votes))
}

// sendToAggregators sends this node's own vote to its aggregators, if it has any that answer, and returns when peers are to get it. The caller holds mu.
func (g *gossip) sendToAggregators(v *types.Vote, f frame) haste {
	r, wanted, when := g.chain.at(v.Height), nearAggregators, atOnce
	if !r.hasAggregators() {
		return atOnce
	} else if g.open.isMoot(slotOf(v).slot) {
		return keptBack
	} else if g.isWide() {
		wanted = mostAggregators
	}
	aggregators := r.aggregators(slotOf(v).slot)
	for _, aggregator := range aggregators[:wanted] {
		way := g.txForwarder.route(aggregator)
		if way.owesAnswer() {
			continue
		}
		if when = keptBack; !g.open.tallied[slotOf(v).slot] {
			way.send(f)
		}
	}
	return when
}

// admitAsAggregator takes a vote that was sent to this node as an aggregator.
func (g *gossip) admitAsAggregator(link *mesh.Link, f frame) (news bool, err error) {
	v, err := decodeVote(f)
	if err != nil || v.Height != g.progress.get().height {
		return false, err
	}
	packed := packVote(v)
	if !g.isAggregator(packed.voteHead) {
		return false, nil
	}
	votes, err := g.noteVotes(&peer{link: link}, []packedVote{packed})
	if len(votes) > 0 {
		g.aggregatorVerifier.add(brought{packed.voteHead, votes, link, time.Now()})
		signal(g.aggregatorVerifier.wake)
	}
	return len(votes) > 0, err
}

func (g *gossip) isAggregator(h voteHead) bool {
	r := g.chain.at(h.at.height)
	return r.isAggregator(h.step(), g.cfg.Self) && g.servesIn(r)
}

// count adds a validator's first vote in a step to this node's tally, if it is an aggregator and has passed on no other's. The caller holds mu.
func (g *gossip) count(p packedVote) {
	r, s := g.chain.at(p.at.height), g.open
	if s.tallied[p.step()] || !g.isAggregator(p.voteHead) {
		return
	}
	s.rows[p.voteHead] = append(s.rows[p.voteHead], p.row[:]...)
	if rows := s.rows[p.voteHead]; len(rows) == r.enough(p.voteHead)*rowBytes {
		g.noteTallied(p.voteHead)
		g.cache(tallyFrame(r, p.at, g.cfg.Self, g.cfg.Key, slices.Concat(p.choice[:], rows)))
	}
}

// admitTally blames no peer for what is under the aggregator's signature.
func (g *gossip) admitTally(p *peer, f frame) (news bool, err error) {
	if len(f.body()) <= tallyHeaderBytes+choiceBytes {
		return false, errMalformed
	}
	at, signature, body := f.at(), f.body()[2:tallyHeaderBytes], f.body()[tallyHeaderBytes:]
	fresh, err := g.note(p, f)
	if !fresh {
		return false, err
	}
	r, from := g.chain.at(at.height), poll{voteHead{at, [choiceBytes]byte(body)}.step(), int(binary.BigEndian.Uint16(f.body()))}
	if !types.IsVoteTypeValid(from.Step) || !r.isAggregator(from.slot, from.aggregator) {
		return false, errMalformed
	}

	g.checkingTally <- struct{}{}
	defer func() { <-g.checkingTally }()
	if !g.wantsTally(from) {
		return false, nil
	}
	packed, err := rowsIn(at, body, p.packed)
	if err != nil {
		return false, err
	} else if !r.keys[from.aggregator].VerifySignature(signedTally(r, at, body), signature) {
		return false, errForged
	}
	p.packed = packed
	g.cacheTally(from, f)
	g.relayFirst()

	votes, voters := make([]*types.Vote, 0, len(packed)), make([]bool, r.size())
	for i := range packed {
		if v, err := r.unpackVote(packed[i]); err == nil && !voters[v.ValidatorIndex] && !g.chain.recoveries().void(v.Height, v.Timestamp) {
			votes, voters[v.ValidatorIndex] = append(votes, v), true
		}
	}
	if len(votes) == 0 || slices.Contains(g.checked.check(g.chain, votes...), false) {
		return true, nil
	}
	if len(votes) >= r.enough(packed[0].voteHead) {
		g.settle(packed[0].voteHead)
	}
	g.pass(keptBack, votes...)
	return true, nil
}

// wantsTally reports whether a tally would be its aggregator's first for a step of the open height, and that step has no majority yet.
func (g *gossip) wantsTally(from poll) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.open.height == from.Height && !g.open.heard[from] && !g.open.tallied[from.slot]
}

func (g *gossip) cacheTally(from poll, f frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open.heard[from] = true
	g.cache(f)
}

// settle notes that a tally has proved to hold enough votes.
func (g *gossip) settle(h voteHead) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.noteTallied(h)
}

// A haste says when a vote that is cached goes on to the peers.
type haste bool

const atOnce, keptBack haste = true, false

// passOn floods a vote. One that is kept back waits until its step has lasted too long. The caller holds mu.
func (g *gossip) passOn(it *item, step slot, when haste) {
	s := g.open
	if when == atOnce {
		s.items = append(s.items, it)
		return
	}
	s.kept = append(s.kept, it)
	if step.compare(s.keptFor) <= 0 {
		return
	}
	s.keptFor = step
	time.AfterFunc(g.progress.get().aggregatorLimit+g.longestTrip(), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if s.keptFor != step || s.isMoot(step) {
			return
		}
		s.items, s.kept, s.keptFor = append(s.items, s.kept...), nil, slot{}
		if s == g.open {
			g.cfg.Watch.AggregatorLate()
		}
		for _, p := range g.peers {
			if p.at.height == s.height {
				signal(p.wake)
			}
		}
	})
}
