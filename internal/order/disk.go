package order

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// Keys start with one of these.
const (
	blockPrefix = 'b' // CometBFT's block store
	statePrefix = 's' // CometBFT's state store
	epochPrefix = 'e' // number: the handover that began an epoch; never pruned
)

// A disk holds CometBFT's blocks and states, and the chain of epochs.
//
// Everything goes through one Pebble log, so a crash leaves some prefix of what
// was written. CometBFT keeps its write-ahead log beside it, in plain files.
type disk struct {
	*fuse
	watch Watcher
	open  sync.RWMutex // held for reading while db is in use
	db    *pebble.DB   // nil once closed

	blocks *store.BlockStore // for reading; the node has one of its own
	states sm.Store
	base   atomic.Int64 // blocks below this height are gone
	head   atomic.Int64 // the newest block that has been applied; one more may be saved
}

func openDisk(cfg Config, fs vfs.FS) (*disk, error) {
	d := &disk{fuse: newFuse(cfg.Dir, cfg.Logger), watch: cfg.Watch}
	options := d.guard(diskOptions(fs))
	err := d.attempt(func() (err error) {
		d.db, err = pebble.Open(filepath.Join(cfg.Dir, "blocks"), options)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := d.load(); err != nil {
		d.blow(err)
		return nil, errors.Join(context.Cause(d.fate), d.close())
	}
	return d, nil
}

func (d *disk) load() (err error) {
	defer catch(&err)
	d.blocks, d.states = store.NewBlockStore(d.section(blockPrefix)), sm.NewStore(d.section(statePrefix), sm.StoreOptions{})
	state, err := d.states.Load()
	d.head.Store(state.LastBlockHeight)
	d.base.Store(max(d.blocks.Base(), 1))
	if err == nil {
		err = d.checkWhole(state)
	}
	return cmp.Or(context.Cause(d.fate), err)
}

// checkWhole looks for what consensus will need. Each state refers to older
// records, which damage can take away with no checksum failing.
func (d *disk) checkWhole(state sm.State) error {
	head := state.LastBlockHeight
	if ahead := d.blocks.Height() - head; ahead != 0 && ahead != 1 {
		return fmt.Errorf("it has blocks up to %d, and the state after %d", d.blocks.Height(), head)
	}
	if head == 0 {
		return nil
	}
	_, err := d.states.LoadConsensusParams(head + 1)
	for height := head; height <= head+epochDelay && err == nil; height++ {
		_, err = d.states.LoadValidators(height)
	}
	return err
}

// diskOptions suit large values that are written once and never changed. They
// go uncompressed into files of their own, which no compaction reads again.
func diskOptions(fs vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS: pebblefs.MarkersLast(fs), FormatMajorVersion: pebble.FormatValueSeparation, CacheSize: 4 << 20,
		// Every node writes the same bytes, and with one size all would flush at once.
		MemTableSize:                16<<20 + rand.Uint64N(8<<20),
		MemTableStopWritesThreshold: 4, // so that consensus outlasts a slow flush
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		// Pruning frees most files whole, so few are worth rewriting.
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 1 << 10, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 0.5, RewriteMinimumAge: time.Hour,
		}
	}
	return options
}

func key(prefix byte, numbers ...int64) []byte {
	k := []byte{prefix}
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, uint64(n))
	}
	return k
}

// write applies all that fill puts in a batch, or none of it.
func (d *disk) write(durability *pebble.WriteOptions, fill func(*pebble.Batch) error) error {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return ErrClosed
	}
	batch := d.db.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * MaxBlockBytes)) // so that the next reuses its buffer
	if err := fill(batch); err != nil {
		return errors.Join(err, batch.Close())
	}
	return d.attempt(func() error { return errors.Join(batch.Commit(durability), batch.Close()) })
}

// timedWrite is a write that consensus waits for.
func (d *disk) timedWrite(durability *pebble.WriteOptions, fill func(*pebble.Batch) error) error {
	defer func(began time.Time) { d.watch.Wrote(time.Since(began), durability.Sync) }(time.Now())
	return d.write(durability, fill)
}

func (d *disk) get(k []byte) ([]byte, error) {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return nil, ErrClosed
	}
	value, err := d.read(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, err
	} else if err != nil {
		d.blow(err)
		return nil, context.Cause(d.fate)
	}
	return value, nil
}

// read is Pebble's Get, made safe against damage to a file of large values. Pebble 2.1
// then either panics, or gives an empty value and keeps the error for Close.
func (d *disk) read(k []byte) (value []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a value cannot be read: %v", cause)
		}
	}()
	value, closer, err := d.db.Get(k)
	if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// find is get for a key that may be missing.
func (d *disk) find(k []byte) ([]byte, error) {
	value, err := d.get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	return value, err
}

func (d *disk) height() int64 { return d.head.Load() }

// stored is the height of the newest block that the disk had when it was opened.
func (d *disk) stored() int64 { return d.blocks.Height() }

// lacks says why a block that was saved cannot be read.
func (d *disk) lacks(height int64) error {
	d.open.RLock()
	defer d.open.RUnlock()
	switch {
	case height < d.base.Load():
		return fmt.Errorf("reading block %d: %w", height, ErrPruned)
	case d.db == nil:
		return ErrClosed
	}
	d.blow(fmt.Errorf("block %d is missing", height))
	return context.Cause(d.fate)
}

// block returns a block as its proposer encoded it.
func (d *disk) block(height int64) (encoded []byte, err error) {
	meta := d.blocks.LoadBlockMeta(height)
	if meta == nil || height < d.base.Load() {
		return nil, d.lacks(height)
	}
	for i := range int(meta.BlockID.PartSetHeader.Total) {
		part := d.blocks.LoadBlockPart(height, i)
		if part == nil {
			return nil, d.lacks(height)
		}
		encoded = append(encoded, part.Bytes...)
	}
	return encoded, nil
}

// decided returns a block with the commit that proves it.
func (d *disk) decided(height int64) ([]byte, error) {
	block, err := d.block(height)
	if err != nil {
		return nil, err
	}
	commit := d.blocks.LoadSeenCommit(height)
	if commit == nil {
		return nil, d.lacks(height)
	}
	return pair(encode(commit.ToProto()), block), nil
}

// saveGenesis gives a disk with no block its first state. CometBFT would make
// its own, with the proposers in the order of their keys.
func (d *disk) saveGenesis(state sm.State) (err error) {
	defer catch(&err)
	return d.states.Save(state)
}

// prune drops the blocks below a height, which must not be above the head, from
// the store that the node serves its peers from.
func (d *disk) prune(served *store.BlockStore, height int64) (err error) {
	defer func() {
		if err != nil && !errors.Is(err, ErrClosed) {
			d.blow(err) // A record that should be there is not.
			err = context.Cause(d.fate)
		}
	}()
	defer catch(&err)
	base := d.base.Swap(height)
	longAfter := sm.State{LastBlockHeight: math.MaxInt64, LastBlockTime: time.Unix(1<<35, 0)} // so that nothing is kept for evidence
	if _, _, err := served.PruneBlocks(height, longAfter); err != nil {
		return err
	}
	return d.states.PruneStates(base, height, height)
}

// startAt replaces all blocks and states by one of each, in one write. The epochs
// stay. The disk must then be closed.
func (d *disk) startAt(last decided, state sm.State) error {
	blocks, states := dbm.NewMemDB(), dbm.NewMemDB()
	store.NewBlockStore(blocks).SaveBlock(last.block, types.NewPartSetFromData(last.raw, types.BlockPartSizeBytes), last.commit)
	if err := sm.NewStore(states, sm.StoreOptions{}).Bootstrap(state); err != nil {
		return err
	}
	return d.write(pebble.Sync, func(batch *pebble.Batch) error {
		return errors.Join(d.section(blockPrefix).replace(batch, blocks), d.section(statePrefix).replace(batch, states))
	})
}

// saveHandover durably stores what began an epoch.
func (d *disk) saveHandover(epoch int64, data []byte) error {
	return d.write(pebble.Sync, func(batch *pebble.Batch) error { return batch.Set(key(epochPrefix, epoch), data, nil) })
}

// handover returns what saveHandover stored, or nil.
func (d *disk) handover(epoch int64) ([]byte, error) { return d.find(key(epochPrefix, epoch)) }

// close must wait until consensus, the only writer, has stopped.
func (d *disk) close() error {
	d.open.Lock()
	defer d.open.Unlock()
	db := d.db
	d.db = nil
	return d.attempt(db.Close)
}
