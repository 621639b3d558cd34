package order

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// ReadClosed proves and visits the blocks of a closed log, from a height on, or from its first if that is 0. It returns the height of the last.
func ReadClosed(cfg Config, from uint64, visit func(Block)) (head uint64, err error) {
	err = withClosed(cfg, vfs.Default, func(c closed) error {
		head = uint64(c.disk.height())
		for height := cmp.Or(int64(from), c.disk.base.Load()); height <= int64(head); height++ {
			data, err := c.disk.block(height)
			if err != nil {
				return err
			}
			d, err := c.chain.prove(height, data)
			if err != nil {
				return fmt.Errorf("block %d: %w", height, err)
			}
			visit(c.chain.block(height, d.block.Time, d.block.ProposerAddress, d.block.Txs.ToSliceOfBytes()))
		}
		return nil
	})
	return head, err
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

// KeepOnlyLast leaves a closed log with its epochs and a recovery's block, which one of the holdings must have.
// Peers that lack that block then need a snapshot.
func KeepOnlyLast(cfg Config, r Recovery, holdings []Holding) error {
	return withClosed(cfg, vfs.Default, func(c closed) error {
		for _, h := range holdings {
			if _, err := c.chain.prove(r.Height, h.Anchor); err == nil {
				return c.disk.startAt(r.Height, h.Anchor)
			}
		}
		return errors.New("no holding has the block that the log is to go on from")
	})
}

// ForgetVotes replaces a sign state by one that knows only when its key last voted. Its node then votes once the log or a recovery has cleared it.
func ForgetVotes(file string, last time.Time) error {
	m := lostSignState()
	m.Time = last
	return m.save(vfs.Default, file)
}
