package order

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// To flood every vote costs each node dozens of packets a step, and a check of signatures at every hop.
//
// So a vote for a block goes first to the round's proposer alone, as its teller. That one has just shown that it is alive, and
// could fail the round anyway. Once it holds a majority it floods them as one tally, under its own signature. A node
// passes a step's first tally on for that signature alone, and only then checks the votes in it, as one group.
//
// A teller is trusted with nothing but time. Every vote that a node has kept back, its own or a tally's, is flooded
// after all if the next step does not come soon. So what one honest node holds still reaches the others.

// hasTellers reports whether some members are not each other's peers. Otherwise gossip is the shorter way.
func (r *roster) hasTellers() bool { return r.size() > usualPeers+1 }

// A poll is the votes of one step that go to one teller.
type poll struct {
	slot
	teller int
}

// pollOf gives votes for no block to the next proposer, since this round's is most likely dead.
func (r *roster) pollOf(h voteHead) poll {
	turn := h.at.turn()
	if h.isForNothing() {
		turn++
	}
	return poll{slot{h.at.height, h.at.round, cmtproto.SignedMsgType(h.choice[0])}, r.proposer(turn)}
}

// telling is a shelf's part in that. The gossip's mutex guards it.
type telling struct {
	tallied map[poll]bool
	rows    map[voteHead][]byte // of the votes for which this node is the teller
	kept    []*item             // shelved, but not yet among the items
	keptFor slot                // the latest step of those
}

func signedTally(r *roster, at position, votes []byte) []byte {
	return fmt.Appendf(nil, "tallyhall tally %s %d %d %x", r.chainID, at.height, at.round, sha256.Sum256(votes))
}

// tallyFrame signs the body of a kindVotes.
func tallyFrame(r *roster, at position, key ed25519.PrivateKey, votes []byte) frame {
	return newFrame(kindTally, at, slices.Concat(ed25519.Sign(key, signedTally(r, at, votes)), votes))
}

// tell sends this node's own vote to its teller, if it has one, and returns when peers are to get it. The caller holds mu.
func (g *gossip) tell(v *types.Vote, f frame) haste {
	r := g.chain.at(v.Height)
	poll := r.pollOf(packVote(v).voteHead)
	way := g.courier.route(poll.teller)
	if !r.hasTellers() || g.isWide() || way.owesAnswer() {
		return atOnce
	}
	if !g.open.tallied[poll] {
		way.send(f)
	}
	return keptBack
}

// admitTold takes a vote that was sent to this node as its teller.
func (g *gossip) admitTold(link *mesh.Link, f frame) (news bool, err error) {
	v, err := decodeVote(f)
	if err != nil || v.Height != g.progress.get().height {
		return false, err
	}
	packed := packVote(v)
	if !g.isTeller(packed.voteHead) {
		return false, nil
	}
	votes, err := g.noteVotes(&peer{link: link}, []packedVote{packed})
	if len(votes) > 0 {
		g.told.add(brought{packed.voteHead, votes, link, time.Now()})
		signal(g.told.wake)
	}
	return len(votes) > 0, err
}

func (g *gossip) isTeller(h voteHead) bool {
	r := g.chain.at(h.at.height)
	return r.hasTellers() && r.pollOf(h).teller == g.cfg.Self && g.servesIn(r)
}

// count adds a validator's first vote in a step to this node's tally, if it is the teller. The caller holds mu.
func (g *gossip) count(p packedVote) {
	if !g.isTeller(p.voteHead) {
		return
	}
	r, s := g.chain.at(p.at.height), g.open
	s.rows[p.voteHead] = append(s.rows[p.voteHead], p.row[:]...)
	if rows := s.rows[p.voteHead]; len(rows) == r.supermajority()*rowBytes {
		s.tallied[r.pollOf(p.voteHead)] = true
		g.shelve(tallyFrame(r, p.at, g.cfg.Key, slices.Concat(p.choice[:], rows)))
	}
}

// admitTally blames no peer for what is under the teller's signature.
func (g *gossip) admitTally(p *peer, f frame) (news bool, err error) {
	if len(f.body()) <= ed25519.SignatureSize {
		return false, errMalformed
	}
	at, signature, body := f.at(), f.body()[:ed25519.SignatureSize], f.body()[ed25519.SignatureSize:]
	fresh, err := g.note(p, f)
	if !fresh {
		return false, err
	}
	r := g.chain.at(at.height)
	packed, err := rowsIn(at, body, p.packed)
	switch {
	case err != nil || !types.IsVoteTypeValid(cmtproto.SignedMsgType(body[0])):
		return false, errMalformed
	case !r.keys[r.pollOf(packed[0].voteHead).teller].VerifySignature(signedTally(r, at, body), signature):
		return false, errForged
	case !g.shelveTally(r.pollOf(packed[0].voteHead), f):
		return false, nil
	}

	g.relayFirst()
	p.packed = packed
	votes := make([]*types.Vote, 0, len(packed))
	for i := range packed {
		if v, err := r.unpackVote(packed[i]); err == nil && !g.chain.recoveries().void(v.Height, v.Timestamp) {
			votes = append(votes, v)
		}
	}
	if len(votes) > 0 && !slices.Contains(g.checked.check(g.chain, votes...), false) {
		g.pass(keptBack, votes...)
	}
	return true, nil
}

// shelveTally reports whether a tally is the first of its poll, at the open height.
func (g *gossip) shelveTally(p poll, f frame) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open.height != p.Height || g.open.tallied[p] {
		return false
	}
	g.open.tallied[p] = true
	g.shelve(f)
	return true
}

// A haste says when a vote that is shelved goes on to the peers.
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
	time.AfterFunc(g.progress.get().tellerLimit, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if s.keptFor != step {
			return
		}
		s.items, s.kept, s.keptFor = append(s.items, s.kept...), nil, slot{}
		if s == g.open {
			g.cfg.Watch.TellerLate()
		}
		for _, p := range g.peers {
			if p.at.height == s.height {
				signal(p.wake)
			}
		}
	})
}
