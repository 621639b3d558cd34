package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store/ids"
	"github.com/tallyhall/tallyhall/internal/store/shelf"
)

// A Checkpoint is a replica after one block, and the network's word for it.
//
// All nodes take one after the same block, and would all stand still together
// if they encoded it there and then. So it is only copied at that height, and
// encoded while later blocks are applied. Its digest becomes a leaf a few
// seconds later, and it is saved once that height is sealed.
type Checkpoint struct {
	Label
	Content [][]byte // in pieces: the sum of all ids, a summary, and then the hall's snapshot

	cut *shelf.Layer // nil if it came from a peer
}

// A Label describes a checkpoint's content. It can be checked before the
// content is read, so a peer cannot claim a size that the network did not seal.
type Label struct {
	_       struct{} `cbor:",toarray"`
	Network record.Network
	Height  uint64
	Size    uint64
	Sum     record.Digest // SHA-256
	Shelf   shelf.Summary
	Proof   seal.Proof // of [Label.Statement]
}

const maxLabelBytes = 4 << 10

// Statement returns the leaf that vouches for the content.
func (l Label) Statement() record.Statement {
	return record.Statement{State: new(record.Hash("checkpoint", record.Number(l.Height), record.Number(l.Size), l.Sum[:], record.Encode(l.Shelf)))}
}

// Save makes durable a checkpoint that this replica took. It may run beside Apply.
func (r *Replica) Save(c *Checkpoint) error {
	r.saving.Store(true)
	defer r.saving.Store(false)
	return r.store.SaveCheckpoint(c.cut, c.Pieces()...)
}

// Pieces returns the checkpoint as a store keeps it.
func (c *Checkpoint) Pieces() [][]byte {
	label := record.Encode(c.Label)
	return slices.Concat([][]byte{binary.BigEndian.AppendUint32(nil, uint32(len(label))), label}, c.Content)
}

// ReadLabel reads the start of a saved checkpoint. The content is what remains.
func ReadLabel(saved io.Reader) (label Label, err error) {
	var size uint32
	if err := binary.Read(saved, binary.BigEndian, &size); err != nil {
		return label, err
	}
	if size > maxLabelBytes {
		return label, errors.New("it has no label")
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(saved, encoded); err != nil {
		return label, err
	}
	err = record.Decode(encoded, &label)
	return label, err
}

// MostIDSumBytes is the most that [ReadIDSum] reads.
const MostIDSumBytes = 2 * len(ids.Sum{}.Hash)

// ReadIDSum reads the sum of all ids, with which a checkpoint's content begins.
func ReadIDSum(content io.Reader) (sum ids.Sum, _ error) {
	start, err := io.ReadAll(io.LimitReader(content, int64(MostIDSumBytes)))
	if err == nil {
		_, err = record.DecodeFirst(start, &sum)
	}
	return sum, err
}

// A summary is all of a replica but its hall.
type summary struct {
	_        struct{} `cbor:",toarray"`
	Link     record.Link
	Noticed  record.Digest
	Shares   []byte
	Ended    uint64
	LogBytes uint64
	Epoch    []byte // the document of the present one; empty for the genesis
	First    uint64
	Due      certificate.Clock // when the checkpoint's statement is
	Lobby    []lobbyEntry
	Register []byte
	LastOf   map[string]uint64
}

// A draft is a checkpoint that is not sealed yet.
type draft struct {
	Checkpoint
	due     certificate.Clock // when its statement becomes a leaf
	encoded chan struct{}     // closed once the checkpoint lacks only its proof
	height  uint64            // under whose root its statement is, once that is fixed
	leaf    int
}

const (
	// leastReplay is the log, in bytes, that is never worth a checkpoint by itself.
	// It is about 40 s of the peak, so that a node which lost its power can catch up within a minute.
	leastReplay = 80 << 20
	// A checkpoint of leastLarge bytes is not followed by another just because an interval ends soon after.
	leastLarge = 16 << 20
	// leastUnsaved is the same for changes to the shelf, which wait in memory for one.
	leastUnsaved = 96 << 20
	// Nodes are given leastEncoding to encode one, and encodingAByte more for each that it is
	// likely to have. That is several times what they need, so a large book makes none stand still.
	leastEncoding = 3 * time.Second
	encodingAByte = 20 * time.Nanosecond
	// The same goes for each changed row of the shelf. It has a limit, since more rows change meanwhile.
	summingARow = 30 * time.Microsecond
	mostSumming = 12 * time.Second
)

// checkpointDue reports whether an interval has ended, or the log has grown by twice
// what a checkpoint takes. That keeps a restart short when the network is busy, and
// checkpoints a small part of a node's work however large the hall is. One is also due
// once the shelf's changes take more memory than it would.
func (r *Replica) checkpointDue(before, now certificate.Moment) bool {
	every := r.genesis.CheckpointEvery
	if r.hall.Books().IsClosed() { // Its clock stands still.
		return now.Unix/every.Milliseconds() > before.Unix/every.Milliseconds()
	}
	followsALargeOne := r.last.size > leastLarge && now.Clock < r.lastTaken+every/2
	isTime := now.Clock/every > before.Clock/every && !followsALargeOne
	return isTime || r.logBytes.Load()-r.last.logBytes > max(2*r.last.size, leastReplay) ||
		r.store.Shelf.Unsaved() > max(r.last.size, leastUnsaved)
}

// Rest does what can wait until a block's duties are on their way: it takes the
// checkpoint, if one is due. Otherwise the next Apply will.
func (r *Replica) Rest() {
	if r.due {
		r.due, r.taken = false, r.take()
		r.last.logBytes, r.lastTaken = r.logBytes.Load(), r.hall.Now().Clock
	}
}

func (r *Replica) take() *draft {
	now := r.hall.Now()
	likelySize := r.last.size + r.logBytes.Load() - r.last.logBytes
	allowed := min(r.genesis.CheckpointEvery/6, leastEncoding) + time.Duration(likelySize)*encodingAByte
	d := &draft{due: now.Clock + allowed, encoded: make(chan struct{})}
	d.Network, d.Height, d.cut = r.network, now.Height, r.store.Shelf.Cut(now.Height)
	d.due += min(time.Duration(d.cut.Rows())*summingARow, mostSumming)
	first := record.Encode(summary{
		Link: r.link, Noticed: r.noticed, Shares: r.collector.Snapshot(), Ended: r.ended.Load(), LogBytes: r.logBytes.Load(),
		Epoch: r.Epoch().Document, First: r.Epoch().First, Due: d.due, Lobby: r.lobby.entries, Register: r.openTree.Snapshot(), LastOf: r.lastOf,
	})
	latest, frozen, wanted := *r.latest.Load(), r.hall.Freeze(), !r.saving.Load()
	if latest.ids == nil {
		latest.ids = new(r.ids)
	}
	go func() {
		<-latest.kept
		d.encode(append(record.Encode(latest.ids), first...), frozen, wanted)
	}()
	return d
}

// encode keeps the content only if it is wanted. A node that is catching up comes to
// checkpoints faster than it can save them, and needs only the digests of most.
func (d *draft) encode(first []byte, rest iter.Seq[[]byte], wanted bool) {
	defer close(d.encoded)
	sum := sha256.New()
	add := func(piece []byte) {
		sum.Write(piece)
		d.Size += uint64(len(piece))
		if wanted {
			d.Content = append(d.Content, piece)
		}
	}
	add(first)
	for piece := range rest {
		add(piece)
	}
	d.Sum = record.Digest(sum.Sum(nil))
	d.Shelf, _ = d.cut.Summary() // After an error the store has failed, and no statement is made.
}

// dueDraft returns the draft whose statement goes under the root of the block after a moment,
// if any. Only a node that is replaying, or starved, has to wait for it.
func (r *Replica) dueDraft(after certificate.Moment) (d *draft) {
	if r.taken != nil && (after.Clock >= r.taken.due || r.hall.Books().IsClosed()) {
		d, r.taken = r.taken, nil
		<-d.encoded
		r.last.size = d.Size
	}
	return d
}

// sealedCheckpoint returns the checkpoint that these seals complete, if any.
func (r *Replica) sealedCheckpoint(seals map[uint64][]byte) (*Checkpoint, error) {
	d := r.stated
	if d == nil || seals[d.height] == nil {
		return nil, nil
	}
	if r.stated = nil; d.Content == nil {
		return nil, nil // It is the one that was restored, or was not wanted.
	}
	proof, err := r.prove(r.store, d.height, d.leaf, record.Encode(d.Statement()))
	if err != nil {
		return nil, err
	}
	d.Proof = *proof
	return &d.Checkpoint, nil
}

func (r *Replica) restore(saved []byte, host hall.Host) error {
	label, err := r.checkCheckpoint(bytes.NewReader(saved))
	if err != nil {
		return err
	}
	if err := r.checkShelf(label); err != nil {
		return err
	}
	var s summary
	content := bytes.NewBuffer(saved)
	_, err = ReadLabel(content)
	if err == nil {
		saved, err = record.DecodeFirst(content.Bytes(), &r.ids)
	}
	if err == nil {
		saved, err = record.DecodeFirst(saved, &s)
	}
	if err != nil {
		return fmt.Errorf("read the checkpoint: %w", err)
	}
	if s.First > 0 {
		if err := r.resume(s.Epoch, s.First); err != nil {
			return fmt.Errorf("restore the checkpoint of height %d: %w", label.Height, err)
		}
	}
	if err := r.restoreHall(saved, host); err != nil {
		return fmt.Errorf("restore the checkpoint of height %d: %w", label.Height, err)
	}
	r.link, r.noticed = s.Link, s.Noticed
	maps.Copy(r.lastOf, s.LastOf)
	if label.Proof.Height == label.Height { // An upgrade's is under its own height's root, and so cannot name that.
		r.link.Height = label.Height
		r.link.Root, _ = label.Proof.Root() // It has been verified.
	}
	r.latest.Store(nothingPending(label.Height))
	r.ended.Store(s.Ended)
	r.logBytes.Store(s.LogBytes)
	r.last.logBytes, r.lastTaken = s.LogBytes, r.hall.Now().Clock
	r.taken = &draft{Checkpoint: Checkpoint{Label: label}, due: s.Due, encoded: make(chan struct{})}
	close(r.taken.encoded)
	return errors.Join(r.collector.Restore(s.Shares), r.lobby.restore(s.Lobby), r.openTree.Restore(s.Register))
}

// restoreHall reads the contracts of open questions from the shelf. If that has failed, no block is under way, so it can say so.
func (r *Replica) restoreHall(saved []byte, host hall.Host) (err error) {
	defer func(halt func(error)) {
		r.store.Halt = halt
		if r.store.Err() != nil {
			_, err = recover(), r.store.Err()
		}
	}(r.store.Halt)
	r.store.Halt = func(err error) { panic(err) }
	r.hall, err = hall.Restore(r.Epoch().Hall, host, saved)
	return err
}
