package replica

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// ReadSealed returns a store's checkpoint, whatever its content's layout, once it has held that and every row of its shelf to their seal.
// The content is nil if there is none.
func ReadSealed(ctx context.Context, network record.Network, genesis *home.Genesis, s *store.Store) (_ Label, content []byte, _ error) {
	verifier, err := seal.NewVerifier(network, genesis.Seal.Key)
	if err != nil {
		return Label{}, nil, err
	}
	r := &Replica{Inspector: NewInspector(network, genesis), store: s, verifier: verifier}
	if err := r.scrubState(ctx, context.Context.Err); err != nil {
		return Label{}, nil, err
	}
	saved, err := s.Checkpoint()
	if err != nil || saved == nil {
		return Label{}, nil, err
	}
	rest := bytes.NewBuffer(saved)
	label, err := ReadLabel(rest)
	return label, rest.Bytes(), err
}

// A Loader makes a checkpoint from a stream, where a replica makes one from the log.
// Its caller gives it every entry, finishes it, has the network seal its Level, and saves it.
type Loader struct {
	Level store.Level // once it is finished

	replica *Replica
	hall    *hall.Loader
	draft   *draft
}

// NewLoader takes a store that has the results up to link, and no state.
func NewLoader(network record.Network, genesis *home.Genesis, s *store.Store, head stream.Head, link record.Link) (*Loader, error) {
	r, err := Open(network, genesis, 0, s)
	if err == nil && head.EpochFirst > 0 {
		err = r.resume(head.Epoch, head.EpochFirst)
	}
	if err != nil {
		return nil, err
	}
	if r.ids, err = s.SumIDs(head.Ended, func() error { return nil }); err != nil {
		return nil, err
	}
	if r.lastOf, err = s.ForClients().LastOfOwners(head.Ended); err != nil {
		return nil, err
	}
	r.link, r.last.logBytes = link, head.LogBytes
	r.ended.Store(head.Ended)
	r.logBytes.Store(head.LogBytes)
	loader, err := hall.NewLoader(r.Epoch().Hall, r.host(0), head)
	if err != nil {
		return nil, err
	}
	r.hall = loader.Hall
	return &Loader{replica: r, hall: loader}, nil
}

// Load takes the next entry. The shelf goes to the disk as it grows, so a book need not fit in memory.
func (l *Loader) Load(entry stream.Entry) error {
	shelf := l.replica.store.Shelf
	if err := l.hall.Load(entry); err != nil || shelf.Unsaved() < leastUnsaved {
		return err
	}
	return shelf.Save(shelf.Cut(l.hall.Now().Height))
}

// Read lends the hall, as far as it has been loaded.
func (l *Loader) Read(read func(*hall.Hall)) { l.replica.Read(read) }

// Finish takes the checkpoint, and lists what its height's seal is to cover: the link, the total, the checkpoint and one more statement.
func (l *Loader) Finish(last record.Statement) error {
	r, now := l.replica, l.hall.Now()
	l.draft = r.take()
	<-l.draft.encoded
	leaves := &statements{block: store.Block{Level: store.Level{Height: now.Height}}}
	r.state(leaves, Applied{Block: hall.Block{Time: time.UnixMilli(now.Unix)}}, l.draft, new(Block))
	leaves.add(last)
	l.Level = leaves.block.Level
	return r.store.Err()
}

// Save makes the checkpoint durable, with the seal of its level.
func (l *Loader) Save(signature seal.Signature) error {
	r, d, height := l.replica, l.draft, l.Level.Height
	d.Proof = seal.NewTree(l.Level.Leaves).Prove(height, signature, d.leaf, record.Encode(d.Statement()))
	return cmp.Or(r.store.Write(store.Block{Level: l.Level, Seals: map[uint64][]byte{height: signature[:]}}), r.Save(&d.Checkpoint))
}
