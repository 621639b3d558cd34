package wrecker

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

func encode(message interface{ Marshal() ([]byte, error) }) []byte {
	data, _ := message.Marshal() // What cannot be encoded goes out as junk.
	return data
}

func (w *Wrecker) address() []byte { return cmted.PubKey(w.cfg.Members[w.cfg.Self].Key).Address() }

// validators are those of the genesis, which is all that a wrecker knows.
func (w *Wrecker) validators() *types.ValidatorSet {
	var list []*types.Validator
	for _, member := range w.cfg.Members {
		list = append(list, types.NewValidator(cmted.PubKey(member.Key), 1<<20))
	}
	return types.NewValidatorSet(list)
}

func madeUpBlock() types.BlockID {
	return types.BlockID{Hash: noise(32), PartSetHeader: types.PartSetHeader{Total: 1, Hash: noise(32)}}
}

func (w *Wrecker) vote(step cmtproto.SignedMsgType, height int64, block types.BlockID) *cmtproto.Vote {
	v := &cmtproto.Vote{
		Type: step, Height: height, BlockID: block.ToProto(), Timestamp: absurdTime(),
		ValidatorAddress: w.address(), ValidatorIndex: w.index,
	}
	v.Signature = ed25519.Sign(w.cfg.Key, types.VoteSignBytes(w.cfg.LogID(), v))
	return v
}

// doubleVotes contradict whatever the wrecker's own node votes, at one height in
// four. At the others, its node's votes count.
func (w *Wrecker) doubleVotes(height int64) (frames [][]byte) {
	if (height+int64(w.cfg.Self))%4 != 0 {
		return nil
	}
	for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		frames = append(frames, frame(kindVote, height, encode(w.vote(step, height, madeUpBlock()))))
	}
	return frames
}

// takeTurn proposes a block of its own to each victim, and votes for it there.
// Most are valid. One in three is dated at the end of time.
func (w *Wrecker) takeTurn(ctx context.Context, height uint64) {
	valid, err := w.nextBlock(ctx, int64(height))
	if err != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for member, v := range w.victims {
		block := valid(append([]byte{1}, noise(16)...)) // tagged as an entry
		if (member+int(height))%3 == 0 {
			block.Time = endOfTime
		}
		go w.send(v, w.propose(block)...)
	}
	time.Sleep(5 * time.Millisecond) // They set out before the node's own.
}

func (w *Wrecker) propose(block *types.Block) [][]byte {
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	if err != nil {
		return nil
	}
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	proposal := types.NewProposal(block.Height, 0, -1, id).ToProto()
	proposal.Signature = ed25519.Sign(w.cfg.Key, types.ProposalSignBytes(block.ChainID, proposal))
	frames := [][]byte{frame(kindProposal, block.Height, encode(proposal))}
	for i := range int(parts.Total()) {
		part, _ := parts.GetPart(i).ToProto() // It fails only for nil.
		frames = append(frames, frame(kindPart, block.Height, encode(part)))
	}
	return append(frames, frame(kindVote, block.Height, encode(w.vote(cmtproto.PrevoteType, block.Height, id))))
}

// nextBlock returns a maker of valid blocks for a height.
func (w *Wrecker) nextBlock(ctx context.Context, height int64) (func(tx []byte) *types.Block, error) {
	last, commit, err := w.fetch(ctx, height-1)
	if err != nil {
		return nil, err
	}
	header := last.Header
	header.Height, header.LastBlockID, header.ProposerAddress = height, commit.BlockID, w.address()
	header.LastResultsHash = sm.TxResultsHash(slices.Repeat([]*abci.ExecTxResult{{}}, len(last.Txs)))
	header.Time, err = sm.MedianTime(commit, w.set)
	return func(tx []byte) *types.Block {
		stamp := binary.BigEndian.AppendUint64([]byte{4}, uint64(time.Now().UnixMilli())) // tagged as one
		block := &types.Block{Header: header, Data: types.Data{Txs: types.Txs{stamp, tx}}, LastCommit: commit}
		block.LastCommitHash, block.DataHash = commit.Hash(), block.Data.Hash()
		return block
	}, err
}

// fetch asks the wrecker's own node for a decided block.
func (w *Wrecker) fetch(ctx context.Context, height int64) (*types.Block, *types.Commit, error) {
	link, err := w.mesh.Dial(ctx, w.cfg.Self, w.cfg.Service("gossip"))
	if err != nil {
		return nil, nil, err
	}
	defer link.Close()
	err = link.Write(frame(kindWant, height, nil))
	for err == nil {
		var f []byte
		if f, err = link.Read(largest, 0); err == nil && f[0] == kindDecided {
			return decodeDecided(f[headerBytes:])
		}
	}
	return nil, nil, err
}

func decodeDecided(data []byte) (*types.Block, *types.Commit, error) {
	var rawCommit cmtproto.Commit
	var rawBlock cmtproto.Block
	split := 4 + binary.BigEndian.Uint32(data)
	if err := errors.Join(rawCommit.Unmarshal(data[4:split]), rawBlock.Unmarshal(data[split:])); err != nil {
		return nil, nil, err
	}
	commit, err := types.CommitFromProto(&rawCommit)
	if err != nil {
		return nil, nil, err
	}
	block, err := types.BlockFromProto(&rawBlock)
	return block, commit, err
}
