package wrecker

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	bcproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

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
func (w *Wrecker) doubleVotes(height int64) (messages []message) {
	if (height+int64(w.cfg.Self))%4 != 0 {
		return nil
	}
	for _, step := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		messages = append(messages, on(consensus.VoteChannel, &cmtcons.Vote{Vote: w.vote(step, height, madeUpBlock())}))
	}
	return messages
}

// takeTurn proposes a block of its own to each victim, and votes for it there.
// Half are valid. The others are dated at the end of time, or are costly to decode.
func (w *Wrecker) takeTurn(ctx context.Context, height int64) {
	if !w.Begun() {
		return
	}
	valid, err := w.nextBlock(ctx, height)
	if err != nil {
		return
	}
	for member, victim := range w.victims.Range {
		block, tail := valid(append([]byte{1}, noise(16)...)), []byte(nil) // tagged as an entry
		switch (member.(int)/2 + int(height)) % 4 {
		case 0:
			block.Time = endOfTime
		case 1:
			tail = costlyCommit()
		}
		go w.strike(victim.(*peer), w.propose(block, tail)...)
	}
	time.Sleep(5 * time.Millisecond) // They set out before the node's own.
}

func (w *Wrecker) propose(block *types.Block, tail []byte) []message {
	raw, _ := block.ToProto() // Neither fails for a block that has a header.
	encoded, _ := raw.Marshal()
	parts := types.NewPartSetFromData(append(encoded, tail...), types.BlockPartSizeBytes)
	id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	proposal := types.NewProposal(block.Height, 0, -1, id).ToProto()
	proposal.Signature = ed25519.Sign(w.cfg.Key, types.ProposalSignBytes(block.ChainID, proposal))
	messages := []message{on(consensus.DataChannel, &cmtcons.Proposal{Proposal: *proposal})}
	for i := range int(parts.Total()) {
		part, _ := parts.GetPart(i).ToProto() // It fails only for nil.
		messages = append(messages, on(consensus.DataChannel, &cmtcons.BlockPart{Height: block.Height, Part: *part}))
	}
	return append(messages, on(consensus.VoteChannel, &cmtcons.Vote{Vote: w.vote(cmtproto.PrevoteType, block.Height, id)}))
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
		block := &types.Block{Header: header, Data: types.Data{Txs: types.Txs{tx}}, LastCommit: commit}
		block.LastCommitHash, block.DataHash = commit.Hash(), block.Data.Hash()
		return block
	}, err
}

// fetch gets a decided block and its commit from the wrecker's own node, as a peer that lags would.
func (w *Wrecker) fetch(ctx context.Context, height int64) (block *types.Block, _ *types.Commit, err error) {
	ctx, cancel := context.WithTimeout(ctx, beat)
	defer cancel()
	heard := make(chan message)
	own, err := w.call(ctx, w.cfg.Self, func(m message) {
		select {
		case heard <- message{m.channel, slices.Clone(m.data)}:
		case <-ctx.Done():
		}
	})
	if err != nil {
		return nil, nil, err
	}
	own.send(on(consensus.StateChannel, &cmtcons.NewRoundStep{Height: max(2, height), Step: uint32(cstypes.RoundStepPrecommit)}),
		on(blocksync.BlocksyncChannel, &bcproto.BlockRequest{Height: height}))

	precommits := types.NewVoteSet(w.cfg.LogID(), max(1, height), 0, cmtproto.PrecommitType, w.set)
	for block == nil || !precommits.IsCommit() {
		var answer bcproto.Message
		var said cmtcons.Message
		select {
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		case m := <-heard:
			if m.channel == blocksync.BlocksyncChannel && answer.Unmarshal(m.data) == nil && answer.GetBlockResponse() != nil {
				block, _ = types.BlockFromProto(answer.GetBlockResponse().Block)
			} else if m.channel == consensus.VoteChannel && said.Unmarshal(m.data) == nil {
				vote, _ := types.VoteFromProto(said.GetVote().Vote)
				_, _ = precommits.AddVote(vote) // Those of a later round do not fit, and the wrecker lets its turn pass.
			}
		}
	}
	return block, precommits.MakeExtendedCommit(types.ABCIParams{}).ToCommit(), nil
}
