package order

import (
	"crypto/ed25519"
	"runtime"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// A target is one running node under a fuzzer that holds all the other keys, so
// that whatever it makes gets past the signatures.
type target struct {
	*liar
	at   position
	last *types.Commit
}

func newTarget(f *testing.F) *target {
	l := newLiar(f, func(cfg *Config) { cfg.Pace = time.Hour }) // No timeout moves it on.
	l.victim.signer.clearAbove(0)
	return &target{liar: l, at: position{height: 1}, last: &types.Commit{}}
}

// sign completes a vote in the name of one of the three members that are not the victim.
func (z *target) sign(other int, v *cmtproto.Vote) *cmtproto.Vote {
	member := (z.victim.cfg.Self + 1 + other) % len(z.configs)
	v.ValidatorAddress = z.victim.chain.latest().keys[member].Address()
	v.ValidatorIndex, _ = z.state.Validators.GetByAddress(v.ValidatorAddress)
	v.Signature = ed25519.Sign(z.configs[member].Key, types.VoteSignBytes(z.state.ChainID, v))
	return v
}

func (z *target) block(txs ...types.Tx) *types.Block {
	r := z.victim.chain.latest()
	stamp := stampTx(z.victim.cfg.Clock().Add(time.Second))
	block, err := z.state.MakeBlock(z.at.height, append(types.Txs{stamp}, txs...), z.last, nil, r.keys[r.proposer(z.at.turn())].Address())
	if err != nil {
		panic(err)
	}
	return block
}

// decided returns a true block for the open height, with its commit.
func (z *target) decided() []byte {
	block := z.block()
	parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
	commit := &types.Commit{Height: z.at.height, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}
	for range z.configs {
		commit.Signatures = append(commit.Signatures, types.NewCommitSigAbsent())
	}
	for other := range 3 {
		v := z.sign(other, &cmtproto.Vote{
			Type: cmtproto.PrecommitType, Height: z.at.height, BlockID: commit.BlockID.ToProto(), Timestamp: block.Time.Add(time.Millisecond),
		})
		commit.Signatures[v.ValidatorIndex] = types.CommitSig{
			BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: v.ValidatorAddress, Timestamp: v.Timestamp, Signature: v.Signature,
		}
	}
	return encodeDecided(parts, commit)
}

// survive waits until the victim has dealt with all that it was told.
func (z *target) survive(t *testing.T) {
	for private(z.victim.consensus, "peerMsgQueue").Len() > 0 && z.victim.Err() == nil {
		runtime.Gosched()
	}
	z.victim.consensus.GetLastHeight() // It holds this lock while it acts.
	if err := z.victim.Err(); err != nil {
		t.Fatalf("%.300v", err)
	}
	z.victim.gossip.mu.Lock()
	defer z.victim.gossip.mu.Unlock()
	clear(z.victim.gossip.open.fresh)
}

// advance has the victim take a true block, which it must still be able to.
func (z *target) advance(t *testing.T) {
	if z.victim.Head() < uint64(z.at.height) {
		if err := z.tell(kindDecided, z.at, z.decided()); err != nil {
			t.Fatal(err)
		}
	}
	z.state, z.last = z.victim.consensus.GetState(), z.victim.blocks.newest.Load().Commit
	z.at.height++
	if z.at.height%1024 == 0 {
		_ = z.victim.Prune(z.victim.Head(), 0) // The disk is in memory.
	}
	if next, err := sm.MedianTime(z.last, z.state.LastValidators); err != nil || z.state.LastBlockHeight != z.at.height-1 || next.After(time.Now().Add(time.Hour)) {
		t.Fatalf("the victim is at height %d, and its next block would be dated %v: %v", z.state.LastBlockHeight, next, err)
	}
}

// advanceSometimes keeps what the victim holds for one height from growing for ever.
func (z *target) advanceSometimes(t *testing.T) {
	z.serial++
	if z.serial%256 == 0 || z.victim.Head() >= uint64(z.at.height) {
		z.advance(t)
	}
}

// FuzzFrames sends any bytes as any kind of frame.
func FuzzFrames(f *testing.F) {
	z := newTarget(f)
	parts, commit := z.decide("entry")
	part, _ := parts.GetPart(0).ToProto()
	f.Add(byte(kindStatus), []byte{1})
	f.Add(byte(kindProposal), z.proposal(commit.BlockID))
	f.Add(byte(kindPart), encode(part))
	f.Add(byte(kindVote), encode(z.vote(1, cmtproto.PrevoteType, commit.BlockID).ToProto()))
	f.Add(byte(kindVotes), packed(z.vote(1, cmtproto.PrevoteType, commit.BlockID), z.vote(2, cmtproto.PrevoteType, commit.BlockID)).body())
	f.Add(byte(kindSupply), []byte{1})
	f.Add(byte(kindPolka), majorityFrame(kindPolka, z.votes(3, cmtproto.PrevoteType, commit.BlockID)).body())
	f.Add(byte(kindCommit), majorityFrame(kindCommit, z.votes(3, cmtproto.PrecommitType, commit.BlockID)).body())
	f.Add(byte(kindDecided), encodeDecided(parts, commit))
	f.Fuzz(func(t *testing.T, k byte, body []byte) {
		_ = z.tell(kind(k), z.at, body) // It may well be junk.
		_, _ = decodeHandover(body)
		z.survive(t)
		z.advanceSometimes(t)
	})
}

// FuzzSignedVotes has one member sign any vote at all.
func FuzzSignedVotes(f *testing.F) {
	z := newTarget(f)
	for _, when := range []time.Time{{}, time.Now(), endOfTime} {
		_, block := z.makeBlock("entry")
		f.Add(encode(&cmtproto.Vote{Type: cmtproto.PrevoteType, Timestamp: when}))
		f.Add(encode(&cmtproto.Vote{Type: cmtproto.PrecommitType, Round: 1, Timestamp: when, BlockID: block.ToProto()}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var v cmtproto.Vote
		if v.Unmarshal(data) != nil {
			return
		}
		if _, err := types.BlockIDFromProto(&v.BlockID); err == nil { // or else there is nothing to sign
			v.Height = z.at.height
			z.sign(0, &v)
		}
		_ = z.tell(kindVote, position{z.at.height, max(0, v.Round)}, encode(&v))
		z.survive(t)
		z.advanceSometimes(t)
	})
}

// FuzzSignedBlocks has the rightful proposer sign any block at all. Each begins
// as a valid one, and the fuzzer's bytes are laid over its header and its end.
func FuzzSignedBlocks(f *testing.F) {
	z := newTarget(f)
	f.Add([]byte("\x01entry"), []byte{}, []byte{}, int32(-1))
	f.Add([]byte("\x03{}"), []byte{}, []byte{0x22, 2, 0x08, 1}, int32(0))
	f.Add([]byte("\x01late"), encode(&cmtproto.Header{Time: endOfTime}), []byte{}, int32(-1))
	f.Fuzz(func(t *testing.T, tx, header, tail []byte, polRound int32) {
		valid := z.block(tx)
		shared, _ := valid.ToProto() // Its hashes are the victim's own, and must not be written over.
		block := &cmtproto.Block{}
		if block.Unmarshal(encode(shared)) != nil || block.Header.Unmarshal(header) != nil {
			return
		}
		hash := valid.Hash()
		if changed, err := types.HeaderFromProto(&block.Header); err == nil {
			hash = changed.Hash()
		}
		_ = z.show(z.at, polRound, hash, append(encode(block), tail...))
		z.survive(t)
		z.advance(t)
	})
}
