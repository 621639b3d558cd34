package order

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

var endOfTime = time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)

// A liar holds the other members' keys, and is the only peer of one honest node.
type liar struct {
	*cluster
	victim *Comet
	self   int
	mesh   *mesh.Mesh
	peer   p2p.Peer // the liar, as the victim's CometBFT knows it
	banned <-chan int

	state sm.State // the victim's
	last  *types.Commit
}

type bans struct {
	unwatched
	told chan int
}

func (b bans) Banned(member int) { b.told <- member }

// newLiar plays the first proposer, and picks the last as its victim. No timeout
// moves the victim on, and it may sign.
func newLiar(t testing.TB, adjust ...func(victim *Config)) *liar {
	c := newCluster(t, 4)
	r := newRoster(c.configs[0])
	victim, banned := r.proposer(3), bans{told: make(chan int, 16)}
	c.configs[victim].Watch, c.configs[victim].Pace = banned, time.Hour
	for _, change := range adjust {
		change(&c.configs[victim])
	}
	c.start(victim)
	l := &liar{cluster: c, victim: c.nodes[victim], self: r.proposer(0), banned: banned.told, last: &types.Commit{}}
	l.state = l.victim.engine.consensus.GetState()
	l.victim.signer.clearAbove(0)
	l.listen()
	link, err := l.victim.Call(t.Context(), l.self)
	if err != nil {
		t.Fatal(err)
	}
	peer := mock.NewPeer(nil)
	_ = peer.Stop() // CometBFT hangs up only on a peer that is running, and has no connection to this one.
	l.peer = l.victim.engine.node.ConsensusReactor().InitPeer(peer)
	l.peer.Set(linkKey, link)
	return l
}

// listen gives the liar a mesh of its own.
func (l *liar) listen() {
	var err error
	cfg := l.configs[l.self]
	if l.mesh, err = mesh.Listen(cfg.Members[l.self].Addr, cfg.Key); err != nil {
		l.t.Fatal(err)
	}
	l.mesh.SetMembers([]mesh.Member{{Number: l.victim.cfg.Self, Key: l.victim.public(), Addr: l.victim.cfg.Listen}})
	go l.mesh.Serve(l.t.Context(), mesh.Service{Name: l.victim.callService(), Serve: func(link *mesh.Link) { <-link.Done() }})
	l.t.Cleanup(func() { l.mesh.Close() })
}

// tell hands the victim a decoded message, and returns the guard's verdict.
func (l *liar) tell(channel byte, message p2p.Wrapper) error {
	e := l.victim.engine
	if err := e.guard.admit(linkOf(l.peer), message); err != nil {
		return err
	}
	e.node.ConsensusReactor().Receive(p2p.Envelope{Src: l.peer, ChannelID: channel, Message: message})
	return nil
}

func (l *liar) tellVote(v *cmtproto.Vote) error {
	return l.tell(consensus.VoteChannel, &cmtcons.Vote{Vote: v})
}

func (l *liar) height() int64 { return l.state.LastBlockHeight + 1 }

func (l *liar) proposer() int { return l.victim.chain.latest().proposer(l.height() - 1) }

// block returns a valid block for the victim's open height.
func (l *liar) block(txs ...types.Tx) *types.Block {
	block, err := l.state.MakeBlock(l.height(), txs, l.last, nil, l.victim.chain.latest().keys[l.proposer()].Address())
	if err != nil {
		panic(err)
	}
	return block
}

func encodeBlock(block *types.Block) []byte {
	raw, _ := block.ToProto()
	return encode(raw)
}

func idOfBlock(block *types.Block) types.BlockID {
	return types.BlockID{Hash: block.Hash(), PartSetHeader: types.NewPartSetFromData(encodeBlock(block), types.BlockPartSizeBytes).Header()}
}

// propose shows the victim an encoded block, signed by whoever is due.
func (l *liar) propose(polRound int32, hash, encoded []byte) error {
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	p := types.NewProposal(l.height(), 0, polRound, types.BlockID{Hash: hash, PartSetHeader: parts.Header()}).ToProto()
	p.Signature = ed25519.Sign(l.configs[l.proposer()].Key, types.ProposalSignBytes(l.state.ChainID, p))
	err := l.tell(consensus.DataChannel, &cmtcons.Proposal{Proposal: *p})
	for i := 0; i < int(parts.Total()) && err == nil; i++ {
		part, _ := parts.GetPart(i).ToProto()
		err = l.tell(consensus.DataChannel, &cmtcons.BlockPart{Height: l.height(), Part: *part})
	}
	return err
}

// sign completes a vote in the name of one of the first three proposers.
func (l *liar) sign(turn int64, v *cmtproto.Vote) *cmtproto.Vote {
	r := l.victim.chain.latest()
	v.ValidatorAddress = r.keys[r.proposer(turn)].Address()
	v.ValidatorIndex, _ = r.set.GetByAddress(v.ValidatorAddress)
	v.Signature = ed25519.Sign(l.configs[r.proposer(turn)].Key, types.VoteSignBytes(r.chainID, v))
	return v
}

func (l *liar) vote(turn int64, step cmtproto.SignedMsgType, block types.BlockID) *cmtproto.Vote {
	return l.sign(turn, &cmtproto.Vote{Type: step, Height: l.height(), BlockID: block.ToProto(), Timestamp: time.Now().UTC()})
}

// decide returns a block with a commit by all but the victim.
func (l *liar) decide(block *types.Block) []byte {
	commit := &types.Commit{Height: block.Height, BlockID: idOfBlock(block)}
	for range l.configs {
		commit.Signatures = append(commit.Signatures, types.NewCommitSigAbsent())
	}
	for turn := range int64(3) {
		v := l.vote(turn, cmtproto.PrecommitType, commit.BlockID)
		commit.Signatures[v.ValidatorIndex] = types.CommitSig{
			BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: v.ValidatorAddress, Timestamp: v.Timestamp, Signature: v.Signature,
		}
	}
	return pair(encode(commit.ToProto()), encodeBlock(block))
}

// ownVote returns the victim's prevote in the first round, once it has one.
func (l *liar) ownVote() (vote *types.Vote) {
	address := l.victim.chain.latest().keys[l.victim.cfg.Self].Address()
	l.await("the victim's vote", func() bool {
		if err := l.victim.Err(); err != nil {
			l.t.Fatalf("%.200v", err)
		}
		vote = l.victim.engine.consensus.GetRoundState().Votes.Prevotes(0).GetByAddress(address)
		return vote != nil
	})
	return vote
}

// ingest gives a node its next block as block sync would, with all of CometBFT's checks.
func ingest(node *Comet, anchor []byte) error {
	d, err := decodeDecided(anchor)
	if err != nil {
		return err
	}
	valid := func(state sm.State, block *types.Block) error {
		return sm.NewBlockExecutor(nil, nil, nil, nil, sm.EmptyEvidencePool{}, nil).ValidateBlock(state, block)
	}
	candidate, err := consensus.NewIngestCandidate(d.block, types.NewPartSetFromData(d.raw, types.BlockPartSizeBytes), d.commit, nil, valid)
	if err = errors.Join(err, candidate.Verify(node.engine.consensus.GetState())); err != nil {
		return err
	}
	return node.engine.node.ConsensusReactor().IngestVerifiedBlock(candidate)
}
