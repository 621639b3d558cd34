package order

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// This file hands consensus the messages that are new and timely. Each has been
// limited in size, and is decoded and checked before any lock is taken for it,
// so that a peer's junk holds up that peer's link alone.

// fromPeer tells consensus that a message is not its own.
const fromPeer p2p.ID = "peer"

const maxParts = maxEncodedBlockBytes / types.BlockPartSizeBytes

var (
	errFlooding = junk(errors.New("more messages than the rounds so far can hold"))
	errForged   = junk(errors.New("a forged vote, proposal, stream or demand"))
)

// note records that p holds f, and reports whether f is new and timely. Most
// frames are repeats, which cost a hash and no more.
func (g *gossip) note(p *peer, f frame) (fresh bool, err error) {
	id := g.idOf(f)
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.isTimely(f.kind(), f.at()) {
		return false, nil
	}
	return g.noteHeld(p, id)
}

// isCached reports whether this very frame has been found valid at the open height.
func (g *gossip) isCached(f frame) bool {
	id := g.idOf(f)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.open.seen[id] != nil && g.open.seen[id].cached
}

// isTimely reports whether consensus would keep such a message now. The caller holds mu.
func (g *gossip) isTimely(k kind, at position) bool {
	return at.height == g.at.height && usable(k, at.round, g.at.round)
}

// noteHeld is note for a message that is timely. The caller holds mu.
func (g *gossip) noteHeld(p *peer, id itemID) (fresh bool, err error) {
	it, known := g.open.find(id)
	if !slices.ContainsFunc(it.holders, func(holder *peer) bool { return holder.link == p.link }) {
		it.holders = append(it.holders, p)
	}
	if known {
		return false, nil
	}
	perRound := 3*g.chain.at(g.at.height).size() + int(maxParts) + 2*mostAggregators + 4 // with a proposal, its outline and two majorities
	g.open.fresh[p.link.Key]++
	if g.open.fresh[p.link.Key] > perRound*int(g.at.round+2) {
		delete(g.open.seen, id)
		return false, errFlooding
	}
	return true, nil
}

// decodeProposal checks a proposal for a height whose members are certain.
func (g *gossip) decodeProposal(f frame) (*types.Proposal, error) {
	var message cmtproto.Proposal
	if err := message.Unmarshal(f.body()); err != nil {
		return nil, junk(err)
	}
	proposal, err := types.ProposalFromProto(&message)
	if err != nil {
		return nil, junk(err)
	}
	at, r := f.at(), g.chain.at(f.at().height)
	if at.height < 1 || (position{proposal.Height, proposal.Round}) != at || proposal.BlockID.PartSetHeader.Total > maxParts {
		return nil, errMalformed
	}
	signed := signedProposal(r.chainID, proposal)
	if !r.keys[r.proposer(at.turn())].VerifySignature(signed.Bytes, signed.Signature) {
		return nil, errForged
	}
	return proposal, nil
}

func signedProposal(chainID string, p *types.Proposal) SignedMessage {
	return SignedMessage{types.ProposalSignBytes(chainID, p.ToProto()), p.Signature}
}

func (g *gossip) admitProposal(p *peer, f frame) (news bool, err error) {
	at := f.at()
	if at.height > g.progress.get().height {
		return false, nil // Its proposer may be of an epoch that this node has yet to learn.
	}
	if g.isCached(f) { // Nearly every peer sends a copy, which needs no second check.
		_, err := g.note(p, f)
		return false, err
	}
	proposal, err := g.decodeProposal(f)
	if err != nil {
		return false, err
	}
	if news, err = g.takeProposal(p, f, proposal); !news || err != nil {
		return news, err
	}
	return true, g.rebuild(at)
}

// takeProposal hands consensus a round's first proposal, and reports a second.
func (g *gossip) takeProposal(p *peer, f frame, proposal *types.Proposal) (news bool, err error) {
	at := f.at()
	g.intake.Lock()
	defer g.intake.Unlock()
	fresh, err := g.note(p, f)
	if !fresh {
		return false, err
	}
	switch first := g.keepProposal(proposal); first {
	case nil:
		return false, nil
	case proposal:
		return true, g.consensus.SetProposal(new(*proposal), fromPeer) // a copy, since consensus writes to it
	default:
		r, done := g.chain.at(at.height), g.chain.recoveries()
		if !done.void(at.height, first.Timestamp) && !done.void(at.height, proposal.Timestamp) {
			g.conduct.signedTwice(r, r.proposer(at.turn()), signedProposal(r.chainID, first), signedProposal(r.chainID, proposal))
		}
		return false, nil
	}
}

// keepProposal returns the first proposal of its round, or nil if that is over.
func (g *gossip) keepProposal(proposal *types.Proposal) *types.Proposal {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := position{proposal.Height, proposal.Round}
	if g.at != at {
		return nil
	}
	if g.open.blocks[at.round] == nil {
		g.open.blocks[at.round] = &proposed{proposal, types.NewPartSetFromHeader(proposal.BlockID.PartSetHeader)}
		// Encoded afresh, so that a relay cannot pad what we pass on.
		g.cache(newFrame(kindProposal, at, encode(proposal.ToProto())))
		g.tellMade()
		g.expectParts(at, proposal.BlockID.PartSetHeader.Total)
	}
	return g.open.blocks[at.round].proposal
}

// decodePart also returns the frame to pass on, without any padding.
func decodePart(f frame) (*types.Part, frame, error) {
	const bytesField = 2
	var message cmtproto.Part
	hollow, data := hollowOut(f.body(), bytesField)
	if err := message.Unmarshal(hollow); err != nil {
		return nil, nil, junk(err)
	}
	message.Bytes = data
	part, err := types.PartFromProto(&message)
	if err != nil {
		return nil, nil, junk(err)
	}
	if len(part.Bytes) == 0 { // Cutting the block afresh would not give such a part, so nobody could prove it later.
		return nil, nil, errMalformed
	}
	if len(f.body()) != message.Size() {
		f = newFrame(kindPart, f.at(), encode(&message))
	}
	return part, f, nil
}

// admitPart passes a part on to peers without waiting for the rest of its block.
// Consensus gets none until all are here and checked: it may hold others from before a restart.
func (g *gossip) admitPart(p *peer, f frame) (news bool, err error) {
	part, trimmed, err := decodePart(f)
	if err != nil {
		return false, err
	}

	g.intake.Lock()
	defer g.intake.Unlock()
	fresh, err := g.note(p, f)
	if !fresh {
		return false, err
	}
	at := f.at()
	g.mu.Lock()
	block := g.open.blocks[at.round]
	if block == nil {
		delete(g.open.seen, g.idOf(f)) // Or a peer could spoil a part by sending it too early.
	}
	g.mu.Unlock()
	if block == nil {
		return false, nil
	}
	// A proposer that made two blocks causes bad proofs, so they blame no peer.
	added, _ := block.parts.AddPart(part)
	if !added {
		return false, nil
	}
	g.mu.Lock()
	g.cachePart(trimmed, part.Index)
	g.mu.Unlock()
	if !block.parts.IsComplete() {
		return true, nil
	}
	return true, g.handOver(at, block.parts, appendParts(nil, block.parts))
}

// handOver gives consensus a whole block, which raw holds in one piece and must go on holding. The caller holds intake.
func (g *gossip) handOver(at position, parts *types.PartSet, raw []byte) (err error) {
	message := g.decodeProposed(at.height, raw)
	if message == nil {
		return nil // The round fails as if its proposer were dead.
	}
	if block, err := types.BlockFromProto(message); err == nil { // Or else consensus will refuse it in its own way.
		g.notebook.ready.Store(&readyBlock{at, parts, block})
	}
	for _, part := range partsOf(parts) {
		err = errors.Join(err, g.consensus.AddProposalBlockPart(at.height, at.round, part, fromPeer))
	}
	return err
}

// decodeProposed returns nil unless a proposed block is cheap to decode, and the only one with its
// hash that could pass. Its transactions are pieces of raw.
//
// Consensus takes two blocks with one hash to be the same, and panics if
// they are not. But a hash fixes neither the encoding, nor what the last commit is a commit of.
func (g *gossip) decodeProposed(height int64, raw []byte) *cmtproto.Block {
	var block cmtproto.Block
	if !cheapToDecode(raw) {
		return nil
	}
	hollow, txs := hollowOut(raw, dataField)
	if !isPlainList(txs) || block.Unmarshal(hollow) != nil {
		return nil
	}
	// Consensus also panics if the others vote for a block that it finds invalid,
	// as it would the first after a recovery that this node has missed.
	if !bytes.Equal(block.Header.AppHash, *g.appHash.Load()) {
		return nil
	}
	header, err := types.HeaderFromProto(&block.Header)
	if err != nil {
		return nil
	}
	last, err := types.CommitFromProto(block.LastCommit)
	if err != nil || last.Height != height-1 || !last.BlockID.Equals(header.LastBlockID) || !g.namesItsRound(last) {
		return nil
	}
	g.checked.checkAhead(g.chain, last)
	if !bytes.Equal(hollow, encode(&cmtproto.Block{Header: *header.ToProto(), LastCommit: last.ToProto()})) {
		return nil
	}
	block.Data.Txs = make([][]byte, 0, countFields(txs))
	eachField(txs, maxFields, func(_ protowire.Number, tx []byte) bool {
		block.Data.Txs = append(block.Data.Txs, slices.Clip(tx))
		return true
	})
	return &block
}

// namesItsRound reports whether a commit's signatures can be of no other round than it says.
// An honest signature is of one round, so it is enough to share one with the commit that
// this node holds. That spares checking them all, which consensus is about to do.
func (g *gossip) namesItsRound(commit *types.Commit) bool {
	held, r := g.blocks.newest.Load(), g.chain.at(commit.Height)
	if held == nil {
		return commit.Round == 0 // There is nothing before the first block.
	}
	shared := 0
	for i, s := range commit.Signatures[:min(len(commit.Signatures), len(held.Commit.Signatures))] {
		if len(s.Signature) > 0 && bytes.Equal(s.Signature, held.Commit.Signatures[i].Signature) {
			shared++
		}
	}
	if shared > r.size()-r.supermajority() {
		return commit.Round == held.Commit.Round
	}
	return r.verify(commit) == nil
}
