package order

import (
	"errors"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// fromPeer tells consensus that a message is not its own.
const fromPeer p2p.ID = "peer"

const maxParts = maxEncodedBlockBytes / types.BlockPartSizeBytes

var errFlooding = errors.New("more messages than the rounds so far can hold")

// admit hands consensus a message that is new and timely. Most are repeats,
// which cost a hash and no more.
func (g *gossip) admit(p *peer, f frame) error {
	if f.kind() != kindVote {
		g.intake.Lock()
		defer g.intake.Unlock()
	}
	if fresh, err := g.note(p, f); !fresh {
		return err
	}
	switch f.kind() {
	case kindVote:
		return g.admitVote(f)
	case kindProposal:
		return g.admitProposal(p, f)
	case kindPart:
		return g.admitPart(f)
	case kindPolka:
		return g.admitPolka(p, f)
	}
	return errMalformed
}

// note records that p holds f, and reports whether f is new and timely.
func (g *gossip) note(p *peer, f frame) (fresh bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if f.at().height != g.at.height || !usable(f, g.at.round) {
		return false, nil
	}
	it, known := g.find(f)
	if !slices.Contains(it.holders, p) {
		it.holders = append(it.holders, p)
	}
	if known {
		return false, nil
	}
	perRound := 3*g.chain.at(g.at.height).size() + int(maxParts) + 2
	if g.open.fresh[p.link.Key]++; g.open.fresh[p.link.Key] > perRound*int(g.at.round+2) {
		g.forget(f)
		return false, errFlooding
	}
	return true, nil
}

func (g *gossip) admitVote(f frame) error {
	var message cmtproto.Vote
	if err := message.Unmarshal(f.body()); err != nil {
		return err
	}
	return g.addVote(&message, f.at())
}

// addVote leaves the signature to consensus, which reports back to onVote.
func (g *gossip) addVote(message *cmtproto.Vote, at position) error {
	vote, err := types.VoteFromProto(message)
	if err != nil {
		return err
	}
	if err := vote.ValidateBasic(); err != nil {
		return err
	}
	if (position{vote.Height, vote.Round}) != at || len(vote.Extension)+len(vote.ExtensionSignature) > 0 {
		return errMalformed
	}
	_, err = g.consensus.AddVote(vote, fromPeer)
	return err
}

func (g *gossip) admitProposal(p *peer, f frame) error {
	var message cmtproto.Proposal
	if err := message.Unmarshal(f.body()); err != nil {
		return err
	}
	proposal, err := types.ProposalFromProto(&message)
	if err != nil {
		return err
	}
	at, header := f.at(), proposal.BlockID.PartSetHeader
	r := g.chain.at(at.height)
	key := r.keys[r.proposer(at.turn())]
	if (position{proposal.Height, proposal.Round}) != at || header.Total > maxParts ||
		!key.VerifySignature(types.ProposalSignBytes(r.chainID, &message), proposal.Signature) {
		return errors.New("invalid proposal")
	}
	g.mu.Lock()
	first := g.at == at && g.open.parts[at.round] == nil
	if first {
		g.open.parts[at.round] = types.NewPartSetFromHeader(header)
		// Encoded afresh, so that a relay cannot pad what we pass on.
		g.shelve(newFrame(kindProposal, at, encode(&message)))
		p.request(kindPull, at)
	}
	g.mu.Unlock()
	if !first {
		return nil
	}
	time.AfterFunc(g.progress.get().proposeLimit/2, func() { g.pullFromAll(at) })
	return g.consensus.SetProposal(proposal, fromPeer)
}

// pullFromAll asks every peer for a block that is still incomplete.
func (g *gossip) pullFromAll(at position) {
	g.intake.Lock()
	defer g.intake.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.at == at && !g.open.parts[at.round].IsComplete() {
		for _, p := range g.peers {
			p.request(kindPull, at)
		}
	}
}

// admitPart passes a part on without waiting for the rest of its block.
func (g *gossip) admitPart(f frame) error {
	var message cmtproto.Part
	if err := message.Unmarshal(f.body()); err != nil {
		return err
	}
	part, err := types.PartFromProto(&message)
	if err != nil {
		return err
	}
	at := f.at()
	g.mu.Lock()
	parts := g.open.parts[at.round]
	if parts == nil {
		g.forget(f) // Or a peer could spoil a part by sending it too early.
	}
	g.mu.Unlock()
	if parts == nil {
		return nil
	}
	// A proposer that made two blocks causes bad proofs, so they blame no peer.
	if added, _ := parts.AddPart(part); !added {
		return nil
	}
	if parts.IsComplete() && !cheapToDecode(appendParts(nil, parts)) {
		return nil // The round fails as if its proposer were dead.
	}
	if len(f.body()) != message.Size() {
		f = newFrame(kindPart, at, encode(&message))
	}
	g.mu.Lock()
	g.shelve(f)
	g.mu.Unlock()
	return g.consensus.AddProposalBlockPart(at.height, at.round, part, fromPeer)
}

// polkaFrame packs the prevotes that made a block valid.
//
// Consensus keeps one vote from each validator, unless it is told that a block
// has a majority. Without this, validators that vote twice could keep some
// nodes from ever seeing the polka on which others are locked.
func polkaFrame(prevotes *types.VoteSet) frame {
	block, _ := prevotes.TwoThirdsMajority()
	polka := cmtproto.Commit{BlockID: block.ToProto(), Signatures: make([]cmtproto.CommitSig, prevotes.Size())}
	for _, v := range prevotes.List() {
		if v.BlockID.Equals(block) {
			polka.Signatures[v.ValidatorIndex] = cmtproto.CommitSig{
				ValidatorAddress: v.ValidatorAddress, Timestamp: v.Timestamp, Signature: v.Signature,
			}
		}
	}
	return newFrame(kindPolka, position{prevotes.GetHeight(), prevotes.GetRound()}, encode(&polka))
}

func (g *gossip) admitPolka(p *peer, f frame) error {
	var polka cmtproto.Commit
	if err := polka.Unmarshal(f.body()); err != nil {
		return err
	}
	block, err := types.BlockIDFromProto(&polka.BlockID)
	if err != nil || len(polka.Signatures) != g.chain.at(f.at().height).size() {
		return errMalformed
	}
	at, rs := f.at(), g.consensus.GetRoundState()
	if rs.Height != at.height || rs.Votes.Prevotes(at.round).HasTwoThirdsMajority() {
		return nil
	}
	g.mu.Lock()
	g.open.fresh[p.link.Key] += len(polka.Signatures)
	g.mu.Unlock()
	if err := rs.Votes.SetPeerMaj23(at.round, cmtproto.PrevoteType, p2p.ID(p.link.Key[:]), *block); err != nil {
		return err
	}
	for i, s := range polka.Signatures {
		if len(s.Signature) == 0 {
			continue
		}
		err := g.addVote(&cmtproto.Vote{
			Type: cmtproto.PrevoteType, Height: at.height, Round: at.round, BlockID: polka.BlockID,
			Timestamp: s.Timestamp, ValidatorAddress: s.ValidatorAddress, ValidatorIndex: int32(i), Signature: s.Signature,
		}, at)
		if err != nil {
			return err
		}
	}
	return nil
}
