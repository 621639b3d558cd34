package order

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// Keys start with one of these. Blocks sort first and arrive in order, so
// compaction has little reason to write an old one again.
const (
	blockPrefix = 'b' // height: a decided block with its commit
	epochPrefix = 'e' // number: the handover that began an epoch; never pruned
	notesPrefix = 'w' // height, sequence: what consensus heard at an open height
)

// A disk holds the decided blocks, and the notes from which consensus resumes
// an open height.
//
// Everything takes effect through one Pebble log, so a crash leaves some prefix of
// what was written. It is synced before anything but a first proposal or prevote is signed, which makes all that led
// to the signature durable at once, and before a block is read. The locks on
// a block that was lost would have it decided again, but a recovery voids those.
type disk struct {
	*fuse
	bulk  *bulk
	watch Watcher
	open  sync.RWMutex // held for reading while db is in use
	db    *pebble.DB   // nil once closed
	base  atomic.Int64 // blocks below this height are gone

	mu     sync.Mutex
	head   int64
	notes  bytes.Buffer       // not yet written
	chunks int64              // of notes written at height head+1
	files  map[int64]bulkFile // by chunk: those that this run has written at that height
	places map[*byte]place    // by first byte: the parts that are in those notes

	unsynced [][]byte       // the values of the last chunks, which Pebble does not have yet
	filing   sync.WaitGroup // the one file that is being written, if any
	spare    []byte         // room for notes, once that is done
}

// A place is where some bytes lie in the notes.
type place struct{ chunk, start, size int64 }

func openDisk(cfg Config, fs vfs.FS) (*disk, error) {
	fs = pebblefs.Patient(fs)
	d := &disk{fuse: newFuse(cfg.Dir, cfg.Logger), watch: cfg.Watch, files: map[int64]bulkFile{}, places: map[*byte]place{}}
	options := d.guard(diskOptions(fs))
	err := d.attempt(func() (err error) {
		d.db, err = pebblefs.Open(filepath.Join(cfg.Dir, "blocks"), options)
		return err
	})
	if err != nil {
		return nil, err
	}
	var base, head int64
	d.bulk, err = openBulk(fs, cfg.Dir)
	if err == nil {
		base, head, err = d.numbers([]byte{blockPrefix})
	}
	if err == nil {
		_, d.chunks, err = d.numbers(key(notesPrefix, head+1))
	}
	if err != nil {
		return nil, errors.Join(durable.Failure(d.dir, err), d.close())
	}
	d.head = head
	d.base.Store(max(base, 1))
	return d, nil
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
		// Pruning frees whole files, so none is ever worth rewriting.
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1 << 10, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 1}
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

// numbers returns the lowest and the highest number that follow prefix in a key, or zeros.
func (d *disk) numbers(prefix []byte) (first, last int64, err error) {
	end := binary.BigEndian.AppendUint64(bytes.Clone(prefix), math.MaxUint64)
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	if err != nil {
		return 0, 0, err
	}
	if it.First() {
		first = int64(binary.BigEndian.Uint64(it.Key()[len(prefix):]))
	}
	if it.Error() == nil && it.Last() { // A new search would forget the error.
		last = int64(binary.BigEndian.Uint64(it.Key()[len(prefix):]))
	}
	return first, last, it.Close()
}

// write durably applies all that fill puts in a batch, or none of it.
func (d *disk) write(fill func(*pebble.Batch) error) error {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return ErrClosed
	}
	batch := d.db.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * MaxBlockBytes)) // so that the next reuses its buffer
	if err := fill(batch); err != nil {
		return errors.Join(err, batch.Close())
	}
	return d.attempt(func() error { return errors.Join(batch.Commit(pebble.Sync), batch.Close()) })
}

func (d *disk) timed(began time.Time, toSign bool) { d.watch.Wrote(time.Since(began), toSign) }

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
		d.blow(durable.Corrupt(err)) // Pebble does not mark all that is wrong with a file of large values.
		return nil, context.Cause(d.fate)
	}
	return value, nil
}

// read is Pebble's Get, made safe against damage to a file of large values. Pebble 2.1
// then either panics, or gives an empty value and keeps the error for Close.
func (d *disk) read(k []byte) (value []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = durable.Corruptf("a value cannot be read: %v", cause)
		}
	}()
	value, closer, err := d.db.Get(k)
	if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// getExpanded is get for a height's block or notes.
func (d *disk) getExpanded(height int64, k []byte) ([]byte, error) {
	value, err := d.get(k)
	if err != nil {
		return nil, err
	}
	value, err = d.bulk.expand(value)
	if err != nil && height >= d.base.Load() { // or else it was pruned meanwhile
		d.blow(durable.Corrupt(err))
		return nil, context.Cause(d.fate)
	}
	return value, err
}

// find is get for a key that may be missing.
func (d *disk) find(k []byte) ([]byte, error) {
	value, err := d.get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	return value, err
}

func (d *disk) height() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.head
}

// block returns an encoded decided block.
func (d *disk) block(height int64) ([]byte, error) {
	data, err := d.getExpanded(height, key(blockPrefix, height))
	if height < d.base.Load() {
		err = ErrPruned
	}
	if err != nil {
		return nil, fmt.Errorf("reading block %d: %w", height, err)
	}
	return data, nil
}

// appendBlock stores the next block, which is these pieces together, and drops the notes that led to it.
func (d *disk) appendBlock(pieces ...[]byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.timed(time.Now(), false)
	err := d.writeAfterFiles(func(batch *pebble.Batch) error {
		err := batch.Set(key(blockPrefix, d.head+1), d.join(pieces), nil)
		for chunk := range d.chunks {
			err = errors.Join(err, batch.Delete(key(notesPrefix, d.head+1, chunk+1), nil))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("writing block %d: %w", d.head+1, err)
	}
	d.head, d.chunks, d.unsynced = d.head+1, 0, nil
	d.notes.Reset()
	clear(d.files)
	clear(d.places)
	return nil
}

// join returns a value that stands for some pieces. The caller holds mu.
func (d *disk) join(pieces [][]byte) []byte {
	if len(d.files) == 0 {
		return slices.Concat(pieces...)
	}
	recipe := []byte(recipeMark)
	for _, piece := range pieces {
		at := d.places[&piece[0]]
		if file, ok := d.files[at.chunk]; ok && at.size == int64(len(piece)) {
			recipe = appendExtent(recipe, file, at.start, piece)
		} else {
			recipe = appendExtent(recipe, bulkFile{}, 0, piece)
		}
	}
	return recipe
}

// fitting returns the height from which all blocks together fit in so many bytes. It reads none of them.
func (d *disk) fitting(bytes int64) (from int64, err error) {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return 0, ErrClosed
	}
	files, err := d.bulk.list()
	if err != nil {
		return 0, durable.Failure(d.dir, err)
	}
	apart := map[int64]int64{}
	for _, f := range files {
		apart[f.Height] += f.Size
	}
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: key(blockPrefix), UpperBound: key(blockPrefix + 1)})
	if err != nil {
		return 0, err
	}
	for ok := it.Last(); ok && from == 0; ok = it.Prev() {
		value, height := it.LazyValue(), int64(binary.BigEndian.Uint64(it.Key()[1:]))
		bytes -= int64(value.Len()) + apart[height]
		if bytes < 0 {
			from = height + 1
		}
	}
	if err := it.Close(); err != nil {
		return 0, durable.Failure(d.dir, err)
	}
	return from, nil
}

// prune drops the blocks below a height, which must not be above the head.
func (d *disk) prune(height int64) error {
	base := d.base.Swap(height)
	return d.dropBelow(height, func(batch *pebble.Batch) error {
		return batch.DeleteRange(key(blockPrefix, base), key(blockPrefix, height), nil)
	})
}

// dropBelow makes a write that leaves nothing below a height, and then removes those heights' files.
func (d *disk) dropBelow(height int64, fill func(*pebble.Batch) error) error {
	if err := d.write(fill); err != nil {
		return err
	}
	return d.attempt(func() error { return d.bulk.removeBelow(height) })
}

// reclaim frees the files of pruned blocks, which Pebble would get round to only in its own time.
func (d *disk) reclaim() error {
	d.open.RLock()
	defer d.open.RUnlock()
	db := d.db
	if db == nil {
		return ErrClosed
	}
	return d.attempt(func() error { return db.Compact(d.fate, key(blockPrefix), key(blockPrefix, d.base.Load()), false) })
}

// startAt replaces all blocks and notes by one block above them. The epochs
// stay. The disk must then be closed.
func (d *disk) startAt(height int64, decided []byte) error {
	return d.dropBelow(height, func(batch *pebble.Batch) error {
		return errors.Join(
			batch.DeleteRange(key(blockPrefix), key(blockPrefix+1), nil),
			batch.DeleteRange(key(notesPrefix), key(notesPrefix+1), nil),
			batch.Set(key(blockPrefix, height), decided, nil))
	})
}

// saveHandover durably stores what began an epoch.
func (d *disk) saveHandover(epoch int64, data []byte) error {
	return d.write(func(batch *pebble.Batch) error { return batch.Set(key(epochPrefix, epoch), data, nil) })
}

// dropHandovers durably forgets the epochs from this one on.
func (d *disk) dropHandovers(from int64) error {
	return d.write(func(batch *pebble.Batch) error {
		return batch.DeleteRange(key(epochPrefix, from), key(epochPrefix+1), nil)
	})
}

// handover returns what saveHandover stored, or nil.
func (d *disk) handover(epoch int64) ([]byte, error) { return d.find(key(epochPrefix, epoch)) }

// Write adds to the notes on the open height. They are durable after sync.
func (d *disk) Write(note []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.notes.Write(note)
}

// noteVotes is Write for some votes from peers.
func (d *disk) noteVotes(votes []*types.Vote) {
	d.mu.Lock()
	defer d.mu.Unlock()
	const mostNoteBytes = 300
	d.notes.Grow(len(votes) * mostNoteBytes)
	for _, v := range votes {
		d.notes.Write(appendVoteNote(d.notes.AvailableBuffer(), v))
	}
}

// notePart runs a write of notes, and remembers where that put a block's part, which must never change.
func (d *disk) notePart(part []byte, write func() error) error {
	d.mu.Lock()
	before := d.notes.Len()
	d.mu.Unlock()
	err := write()
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := bytes.Index(d.notes.Bytes()[before:], part); i >= 0 && len(part) > 0 {
		d.places[&part[0]] = place{d.chunks + 1, int64(before + i), int64(len(part))}
	}
	return err
}

// dropNotes durably forgets all that consensus heard at the open height.
func (d *disk) dropNotes() error {
	return d.write(func(batch *pebble.Batch) error { return batch.DeleteRange(key(notesPrefix), key(notesPrefix+1), nil) })
}

func (d *disk) sync() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.timed(time.Now(), true)
	if !d.setAside() {
		d.unsynced, d.chunks = append(d.unsynced, d.notes.Bytes()), d.chunks+1
	}
	err := d.writeAfterFiles(func(batch *pebble.Batch) (err error) {
		for i, value := range d.unsynced {
			err = errors.Join(err, batch.Set(key(notesPrefix, d.head+1, d.chunks-int64(len(d.unsynced)-1-i)), value, nil))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("writing notes on height %d: %w", d.head+1, err)
	}
	d.unsynced = nil
	d.notes.Reset()
	return nil
}

// writeAhead begins the slow part of the next sync, if it has one.
func (d *disk) writeAhead() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.setAside()
}

// setAside reports whether the notes are many, and if so begins to write them to a file. The caller holds mu.
func (d *disk) setAside() bool {
	if d.notes.Len() < bulkBytes {
		return false
	}
	d.filing.Wait()
	notes := d.notes.Bytes()
	d.chunks++
	file := bulkFile{d.head + 1, d.chunks, int64(len(notes))}
	d.unsynced, d.files[file.Chunk] = append(d.unsynced, appendExtent([]byte(recipeMark), file, 0, notes)), file
	d.notes, d.spare = *bytes.NewBuffer(d.spare[:0]), nil
	d.filing.Go(func() {
		if d.attempt(func() error { return d.bulk.write(file, notes) }) == nil { // Or else the write may still be under way.
			d.spare = notes
		}
	})
	return true
}

// writeAfterFiles is write for a batch that may name files. If one has failed, so has the disk. The caller holds mu.
func (d *disk) writeAfterFiles(fill func(*pebble.Batch) error) error {
	d.filing.Wait()
	return d.write(fill)
}

// readNotes returns the durable notes on the open height.
func (d *disk) readNotes() ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var notes []byte
	for chunk := range d.chunks {
		data, err := d.getExpanded(d.head+1, key(notesPrefix, d.head+1, chunk+1))
		if err != nil {
			return nil, durable.Failure(d.dir, fmt.Errorf("reading notes on height %d: %w", d.head+1, err))
		}
		notes = append(notes, data...)
	}
	return notes, nil
}

// backup makes dir a copy of the disk. Its failure does not blow the fuse.
func (d *disk) backup(dir string) error {
	d.bulk.keeping.Lock()
	defer d.bulk.keeping.Unlock()
	if err := d.checkpoint(filepath.Join(dir, "blocks")); err != nil {
		return err
	}
	d.mu.Lock()
	d.filing.Wait() // so that no file is half written
	files, err := d.bulk.list()
	d.mu.Unlock()
	if err != nil {
		return err
	}
	return d.bulk.copyTo(dir, files)
}

func (d *disk) checkpoint(dir string) error {
	d.open.RLock()
	defer d.open.RUnlock()
	db := d.db
	if db == nil {
		return ErrClosed
	}
	return d.await(func() error { return pebblefs.Checkpoint(db, dir, pebble.WithFlushedWAL()) })
}

// close must wait until consensus, the only writer, has stopped.
func (d *disk) close() error {
	d.filing.Wait()
	d.open.Lock()
	defer d.open.Unlock()
	db := d.db
	d.db = nil
	return d.attempt(db.Close)
}
