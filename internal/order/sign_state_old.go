package order

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// These serve an upgrade whose sign state is of an earlier layout.

// CarrySignState writes a sign state that knows only how far and when its key last voted, unless the file has that one.
// It has no votes and no lock, so no node may run on it until a recovery has ended that height.
func CarrySignState(signStateFile string, height int64, voted time.Time) error {
	if m, err := ReadMark(signStateFile); err != nil || m.sound && m.state.Last.Height == height && m.state.Time.Equal(voted) {
		return err
	}
	return signState{Last: slot{Height: height}, Time: voted}.save(vfs.Default, signStateFile)
}

// ReadLocked visits the block above a closed log's last that one of some encoded votes precommits. It reports whether its notes have such a block.
func ReadLocked(cfg Config, votes [][]byte, visit func(Block)) (found bool, err error) {
	var parts *types.PartSet
	for _, vote := range (signState{Votes: votes}).votes() {
		if header := vote.BlockID.PartSetHeader; locks(vote) {
			parts = types.NewPartSetFromHeader(types.PartSetHeader{Total: header.Total, Hash: header.Hash})
		}
	}
	if parts == nil {
		return false, nil
	}
	err = withClosed(cfg, vfs.Default, func(c closed) error {
		notes, err := c.disk.readNotes()
		addNotedParts(parts, notes)
		if err != nil || !parts.IsComplete() {
			return err
		}
		var block cmtproto.Block
		encoded, err := io.ReadAll(parts.GetReader())
		if err := errors.Join(err, block.Unmarshal(encoded)); err != nil {
			return err
		}
		found = true
		visit(c.chain.block(block.Header.Height, block.Header.Time, block.Header.ProposerAddress, block.Data.Txs))
		return nil
	})
	return found, err
}

func addNotedParts(parts *types.PartSet, notes []byte) {
	decoder := consensus.NewWALDecoder(bytes.NewReader(notes))
	for timed, err := decoder.Decode(); err == nil; timed, err = decoder.Decode() {
		note, _ := consensus.WALToProto(timed.Msg) // It has just been decoded.
		if input := note.GetMsgInfo(); input != nil && input.Msg.GetBlockPart() != nil {
			part, _ := types.PartFromProto(&input.Msg.GetBlockPart().Part) // likewise
			_, _ = parts.AddPart(part)                                     // It may be another block's.
		}
	}
}
