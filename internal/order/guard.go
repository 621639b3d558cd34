package order

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"

	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	maxParts = maxEncodedBlockBytes / types.BlockPartSizeBytes

	// Consensus checks every vote, but does not say who brought a forged one. So one
	// in this many is checked here too, which soon finds a forger and costs little.
	spotCheckEvery = 16
	// secondVoteCost is charged for a validator's second vote at one step. Consensus
	// needs one now and then, to see a majority on which others are locked.
	secondVoteCost = 256 << 10
	// maxRemembered bounds the votes that are kept to compare others with.
	maxRemembered = 1 << 15
)

var (
	errForged = junk(errors.New("a forged vote or proposal"))
	// errUnwanted drops a message without blaming the peer, who may only have passed it on.
	errUnwanted = errors.New("an unwanted message")
)

// A guard decides which of its peers' messages consensus gets to see. It keeps out
// what would cost too much to refuse later, finds out who forges and who signs
// twice, and holds back the votes that a recovery has undone.
//
// Apart from that last, safety does not rest on it.
type guard struct {
	*Comet

	mu     sync.Mutex
	votes  map[ballot]*types.Vote // the first of each; not all are checked
	blocks map[position]*proposed
}

// A ballot is one validator's slot.
type ballot struct {
	slot
	validator int32
}

func newGuard(c *Comet) *guard {
	return &guard{Comet: c, votes: map[ballot]*types.Vote{}, blocks: map[position]*proposed{}}
}

// onBlock forgets all below a decided height, whose late votes may still come.
func (g *guard) onBlock(height int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.votes, func(b ballot, _ *types.Vote) bool { return b.Height < height })
	maps.DeleteFunc(g.blocks, func(at position, _ *proposed) bool { return at.height <= height })
}

// admit returns nil if consensus may see a message.
func (g *guard) admit(from *mesh.Link, raw proto.Message) error {
	message, err := consensus.MsgFromProto(raw)
	if err != nil {
		return junk(err)
	}
	switch m := message.(type) {
	case *consensus.VoteMessage:
		return g.admitVote(from, m.Vote)
	case *consensus.ProposalMessage:
		return g.admitProposal(m.Proposal)
	case *consensus.BlockPartMessage:
		return g.admitPart(m.Height, m.Part)
	}
	return nil
}

func (g *guard) admitVote(from *mesh.Link, v *types.Vote) error {
	head, r := g.disk.height(), g.chain.at(v.Height)
	switch {
	case len(v.Extension)+len(v.ExtensionSignature) > 0:
		return errMalformed
	case g.chain.recoveries.void(v.Height, v.Timestamp) || v.Height > head+epochDelay:
		return errUnwanted
	case v.Height < head:
		return nil // It only shows what the peer has.
	}
	own := r.index[string(v.ValidatorAddress)] == g.cfg.Self && g.servesIn(r) && g.signer.hasNotSigned(v)
	if (own || rand.N(spotCheckEvery) == 0) && !r.cast(v) {
		return errForged
	}
	if own {
		g.signer.witness(v)
	}

	first := g.rememberVote(v, false)
	switch {
	case first.BlockID.Equals(v.BlockID):
		return nil
	case !r.cast(v):
		return errForged
	case !r.cast(first):
		g.rememberVote(v, true)
		return nil
	}
	g.conduct.signedTwice(r, r.index[string(v.ValidatorAddress)], signedVote(r.chainID, first), signedVote(r.chainID, v))
	if v.Height == head {
		return errUnwanted // That height is decided.
	}
	return g.conduct.charge(from, secondVoteCost)
}

// rememberVote returns the first vote in v's place, which may be v.
func (g *guard) rememberVote(v *types.Vote, replace bool) *types.Vote {
	g.mu.Lock()
	defer g.mu.Unlock()
	place := ballot{slot{v.Height, v.Round, v.Type}, v.ValidatorIndex}
	if first := g.votes[place]; first != nil && !replace {
		return first
	}
	if replace || len(g.votes) < maxRemembered {
		g.votes[place] = v
	}
	return v
}

func signedVote(chainID string, v *types.Vote) SignedMessage {
	return SignedMessage{types.VoteSignBytes(chainID, v.ToProto()), v.Signature}
}

func signedProposal(chainID string, p *types.Proposal) SignedMessage {
	return SignedMessage{types.ProposalSignBytes(chainID, p.ToProto()), p.Signature}
}

// A proposed block is the first that a round's proposer was seen to sign.
type proposed struct {
	proposal *types.Proposal

	mu    sync.Mutex
	parts *types.PartSet
	unfit bool // it is whole, and consensus must not get it whole
}

func (g *guard) admitProposal(p *types.Proposal) error {
	at, now := position{p.Height, p.Round}, g.progress.get()
	open, r := g.disk.height()+1, g.chain.at(at.height)
	if at.height < open || at.height > open+1 || at.round > now.round+2 {
		return errUnwanted
	}
	signed, proposer := signedProposal(r.chainID, p), r.proposer(at.turn())
	switch {
	case !r.keys[proposer].VerifySignature(signed.Bytes, signed.Signature):
		return errForged
	case p.BlockID.PartSetHeader.Total > maxParts:
		return errMalformed
	}
	g.mu.Lock()
	if g.blocks[at] == nil {
		g.blocks[at] = &proposed{proposal: p, parts: types.NewPartSetFromHeader(p.BlockID.PartSetHeader)}
	}
	first := g.blocks[at].proposal
	g.mu.Unlock()
	if !first.BlockID.Equals(p.BlockID) {
		g.conduct.signedTwice(r, proposer, signedProposal(r.chainID, first), signed)
		return errUnwanted
	}
	return nil
}

// admitPart holds back the last part of a block that is unfit, so that its round
// fails as if the proposer were dead. Consensus takes a part for any round's
// block, whichever round it names, so each is tried.
func (g *guard) admitPart(height int64, part *types.Part) error {
	var candidates []*proposed
	g.mu.Lock()
	for at, block := range g.blocks {
		if at.height == height && int64(block.proposal.BlockID.PartSetHeader.Total) == part.Proof.Total {
			candidates = append(candidates, block)
		}
	}
	g.mu.Unlock()
	for _, block := range candidates {
		if block.refuses(part) {
			return errUnwanted
		}
	}
	return nil
}

func (p *proposed) refuses(part *types.Part) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unfit {
		return part.Proof.Verify(p.parts.Hash(), part.Bytes) == nil
	}
	// A proposer that made two blocks causes bad proofs, so they blame no peer.
	added, _ := p.parts.AddPart(part)
	p.unfit = added && p.parts.IsComplete() && !fit(appendParts(nil, p.parts))
	return p.unfit
}

// fit reports whether a block is cheap to decode, and is encoded as CometBFT
// would. Block sync encodes blocks afresh, and could not prove one that was padded.
func fit(encoded []byte) bool {
	var block cmtproto.Block
	return cheapToDecode(encoded) && block.Unmarshal(encoded) == nil && bytes.Equal(encode(&block), encoded)
}
