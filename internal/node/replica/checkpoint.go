package replica

import (
	"errors"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A checkpoint is a replica after one block. The digest of State is a leaf under
// that block's root, so the root itself has to be kept beside it.
type checkpoint struct {
	_       struct{} `cbor:",toarray"`
	Network record.Network
	Link    record.Link
	State   []byte
}

// state is the part of a checkpoint that the network seals.
type state struct {
	_        struct{} `cbor:",toarray"`
	Hall     []byte
	Shares   []byte
	Ended    uint64
	LogBytes uint64
}

func (r *Replica) state() []byte {
	return record.Encode(state{Hall: r.hall.Snapshot(), Shares: r.collector.Snapshot(), Ended: r.ended.Load(), LogBytes: r.logBytes.Load()})
}

func (r *Replica) restore(saved []byte, host hall.Host) (err error) {
	var c checkpoint
	var s state
	if err := errors.Join(record.Decode(saved, &c), record.Decode(c.State, &s)); err != nil {
		return fmt.Errorf("the checkpoint cannot be read; remove the store, and the node will rebuild it: %w", err)
	}
	if c.Network != r.network {
		return fmt.Errorf("the data directory belongs to network %s, not %s", c.Network, r.network)
	}
	if r.hall, err = hall.Restore(r.network, r.genesis.Hall, host, s.Hall); err != nil {
		return fmt.Errorf("restore the checkpoint of height %d: %w", c.Link.Height, err)
	}
	if err := r.collector.Restore(s.Shares); err != nil {
		return err
	}
	r.ended.Store(s.Ended)
	r.logBytes.Store(s.LogBytes)
	r.expect(c.Link)
	return nil
}
