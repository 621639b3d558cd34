package order

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

var emptySignatures = bytes.Repeat([]byte{0x22, 0}, 2<<20)

func field(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

func TestABlockAtTheEndOfTimeSetsNoClock(t *testing.T) {
	t.Parallel()
	l := newLiar(t)
	block := l.block()
	block.Time = endOfTime
	if err := l.propose(-1, block.Hash(), encodeBlock(block)); err != nil {
		t.Fatal(err)
	}
	if vote := l.ownVote(); !vote.BlockID.IsZero() || vote.Timestamp.After(time.Now()) {
		t.Errorf("the victim's vote is %v", vote)
	}
}

func TestABlockMustNameItsRealProposer(t *testing.T) {
	t.Parallel()
	for turn := range int64(4) {
		l := newLiar(t)
		block, r := l.block(), l.victim.chain.latest()
		block.ProposerAddress = r.keys[r.proposer(turn)].Address()
		if err := l.propose(-1, block.Hash(), encodeBlock(block)); err != nil {
			t.Fatal(err)
		}
		if vote := l.ownVote(); vote.BlockID.IsZero() == (turn == 0) {
			t.Errorf("in the first turn, a block naming the proposer of turn %d gets %v", turn, vote)
		}
	}
}

func TestAnUnfitBlockNeverReachesConsensusWhole(t *testing.T) {
	t.Parallel()
	for name, tail := range map[string][]byte{"empty signatures": field(4, emptySignatures), "padding": field(2, nil)} {
		l := newLiar(t)
		block := l.block()
		for range 2 { // Nor does it when it is sent again.
			if err := l.propose(-1, block.Hash(), append(encodeBlock(block), tail...)); !errors.Is(err, errUnwanted) {
				t.Errorf("a block with %s: %v", name, err)
			}
		}
	}
}

func TestADoubleVoterCannotHideAPolka(t *testing.T) {
	t.Parallel()
	l := newLiar(t)
	block := idOfBlock(l.block())
	err := errors.Join(
		l.tellVote(l.vote(0, cmtproto.PrevoteType, types.BlockID{})),
		l.tell(consensus.StateChannel, &cmtcons.VoteSetMaj23{Height: 1, Type: cmtproto.PrevoteType, BlockID: block.ToProto()}))
	for turn := range int64(3) {
		err = errors.Join(err, l.tellVote(l.vote(turn, cmtproto.PrevoteType, block)))
	}
	if err != nil {
		t.Fatal(err)
	}
	l.await("the polka", func() bool {
		return l.victim.engine.consensus.GetRoundState().Votes.Prevotes(0).HasTwoThirdsMajority()
	})
}

func TestJunkIsRefusedUndecodedAndGetsItsSenderBanned(t *testing.T) {
	t.Parallel()
	for name, junk := range map[string]struct {
		channel byte
		data    []byte
	}{
		"a huge vote":                 {consensus.VoteChannel, emptySignatures[:1<<10]},
		"a huge bitmap":               {consensus.StateChannel, emptySignatures[:1<<13]},
		"a huge part":                 {consensus.DataChannel, emptySignatures[:1<<17]},
		"no message at all":           {consensus.VoteChannel, []byte{0xff}},
		"a block of empty signatures": {blocksync.BlocksyncChannel, field(3, field(1, field(4, emptySignatures)))},
		"a huge request":              {blocksync.BlocksyncChannel, field(1, emptySignatures)},
	} {
		l := newLiar(t)
		l.victim.conduct.halted = func() bool { return false } // It has no peers to make blocks with.
		reactor, _ := l.victim.engine.node.Switch().Reactor(map[bool]string{false: "CONSENSUS", true: "BLOCKSYNC"}[junk.channel == blocksync.BlocksyncChannel])
		err := reactor.(p2p.MsgBytesFilter).FilterMsgBytes(junk.channel, l.peer, junk.data)
		if !errors.Is(err, errJunk) || len(l.banned) != 1 || <-l.banned != l.self {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// answered asks the victim where it is over a real link, and returns nil if it is turned away.
func (l *liar) answered() *mesh.Link {
	link, err := l.mesh.Dial(l.t.Context(), l.victim.cfg.Self, l.victim.courier.service())
	if err != nil {
		return nil
	}
	_ = link.Write(newFrame(kindAsk, position{}, nil)) // The read tells.
	if _, err := readFrame(link, statusLimits, patience); err != nil {
		return nil
	}
	return link
}

func TestABanHoldsOnlyWhileTheLogMoves(t *testing.T) {
	t.Parallel()
	for name, junk := range map[string]frame{
		"an untagged offer":     newFrame(kindOffer, position{}, []byte("untagged")),
		"a question too large":  newFrame(kindAsk, position{}, []byte{0}),
		"a frame of other kind": newFrame(kindHandover, position{}, nil),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4).run()
			c.stop(0)
			l := &liar{cluster: c, victim: c.nodes[1]}
			l.listen()
			l.await("the ban", func() bool {
				link := l.answered()
				if link != nil {
					_ = link.Write(junk) // The next call tells.
				}
				return link == nil
			})
			c.stop(2)
			l.await("the pardon", func() bool { return l.answered() != nil })
		})
	}
}

func TestAForgerIsFoundOut(t *testing.T) {
	t.Parallel()
	l := newLiar(t)
	forged := l.vote(1, cmtproto.PrevoteType, types.BlockID{})
	forged.Signature[0]++
	for range 1000 {
		if errors.Is(l.tellVote(forged), errForged) {
			return
		}
	}
	t.Error("no forgery was noticed")
}

func TestAStrangerGetsNoTunnel(t *testing.T) {
	t.Parallel()
	l := newLiar(t)
	_, key, _ := ed25519.GenerateKey(nil)
	cfg := l.victim.cfg
	stranger, err := mesh.Listen("127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	service := newPeers(l.victim).service()
	if link, err := stranger.DialAnyone(t.Context(), cfg.Listen, service); err == nil {
		if _, err := link.Read(maxChunkBytes, patience); err == nil {
			t.Error("a stranger was greeted")
		}
	}
	link, err := l.mesh.Dial(t.Context(), cfg.Self, service)
	if err == nil {
		_, err = link.Read(maxChunkBytes, patience)
	}
	if err != nil {
		t.Errorf("a member got %v", err)
	}
}

func TestADoubleSignatureLeavesEvidence(t *testing.T) {
	t.Parallel()
	for step, sign := range map[string]func(l *liar, block *types.Block) error{
		"the proposal of height 1, round 0": func(l *liar, block *types.Block) error {
			return l.propose(-1, block.Hash(), encodeBlock(block))
		},
		"the precommit of height 1, round 0": func(l *liar, block *types.Block) error {
			return l.tellVote(l.vote(0, cmtproto.PrecommitType, idOfBlock(block)))
		},
	} {
		var found []DoubleSignature
		l := newLiar(t, func(cfg *Config) { cfg.SignedTwice = func(d DoubleSignature) { found = append(found, d) } })
		for _, entry := range []string{"one", "one", "two", "three"} {
			if err := sign(l, l.block(entryTx([]byte(entry)))); errors.Is(err, errJunk) {
				t.Fatal("the peer was blamed for what it may only have relayed")
			}
		}
		var evidence []DoubleSignature
		file, _ := json.Marshal(found)
		if err := json.Unmarshal(file, &evidence); err != nil || len(evidence) != 1 {
			t.Fatalf("%d pieces of evidence: %v", len(evidence), err)
		}
		if got, err := evidence[0].Verify(); got != step || evidence[0].Member != l.self || !evidence[0].Key.Equal(l.configs[l.self].Key.Public()) {
			t.Errorf("evidence against member %d shows %q, %v; want %q", evidence[0].Member, got, err, step)
		}
	}
}

func TestAnHonestValidatorCannotBeFramed(t *testing.T) {
	t.Parallel()
	l := newLiar(t)
	block, key := idOfBlock(l.block()), l.configs[0].Members[l.self].Key
	signed := func(step cmtproto.SignedMsgType, block types.BlockID) SignedMessage {
		v := l.vote(0, step, block)
		return SignedMessage{types.VoteSignBytes(l.state.ChainID, v), v.Signature}
	}
	vote, against := signed(cmtproto.PrevoteType, block), signed(cmtproto.PrevoteType, types.BlockID{})
	for name, second := range map[string]SignedMessage{
		"the same vote at another time": signed(cmtproto.PrevoteType, block),
		"a vote at the next step":       signed(cmtproto.PrecommitType, types.BlockID{}),
		"a forged vote":                 {against.Bytes, vote.Signature},
		"a padded vote":                 {append(slices.Clone(against.Bytes), 0), against.Signature},
	} {
		evidence := DoubleSignature{Log: l.state.ChainID, Key: key, Messages: [2]SignedMessage{vote, second}}
		if _, err := evidence.Verify(); err == nil {
			t.Errorf("%s passes for evidence", name)
		}
	}
	if _, err := (DoubleSignature{Log: "another", Key: key, Messages: [2]SignedMessage{vote, against}}).Verify(); err == nil {
		t.Error("votes on one log pass for evidence on another")
	}
}
