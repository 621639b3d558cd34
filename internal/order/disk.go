package order

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Keys start with one of these. Blocks sort first and arrive in order, so
// compaction has little reason to write an old one again.
const (
	blockPrefix  = 'b' // height: a decided block with its commit
	signedPrefix = 's' // the last thing that this validator signed
	notesPrefix  = 'w' // height, sequence: what consensus heard at an open height
)

// A disk holds the decided blocks, and the notes from which consensus resumes
// an open height.
//
// Everything goes through one Pebble log, so a crash leaves some prefix of
// what was written. It is synced only before a signed message leaves the node.
// That makes the message, everything that led to it and every earlier block
// durable at once. A newer block may be lost, even on all nodes; but two thirds
// have durably locked on it, so it is decided again just the same.
type disk struct {
	open sync.RWMutex // held for reading while db is in use
	db   *pebble.DB   // nil once closed

	mu     sync.Mutex
	head   int64
	notes  bytes.Buffer // not yet written
	signed []byte       // not yet written, or nil
	chunks int64        // of notes written at height head+1
}

func openDisk(dir string, fs vfs.FS, logger *slog.Logger) (*disk, error) {
	options := &pebble.Options{FS: fs, Logger: pebbleLogger{logger}, MemTableSize: 16 << 20, CacheSize: 4 << 20}
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, err
	}
	d := &disk{db: db}
	if d.head, err = d.lastNumber([]byte{blockPrefix}); err == nil {
		d.chunks, err = d.lastNumber(key(notesPrefix, d.head+1))
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return d, nil
}

func key(prefix byte, numbers ...int64) []byte {
	k := []byte{prefix}
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, uint64(n))
	}
	return k
}

// lastNumber returns the highest number that follows prefix in a key, or 0.
func (d *disk) lastNumber(prefix []byte) (n int64, err error) {
	end := binary.BigEndian.AppendUint64(bytes.Clone(prefix), math.MaxUint64)
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
	if err != nil {
		return 0, err
	}
	if it.Last() {
		n = int64(binary.BigEndian.Uint64(it.Key()[len(prefix):]))
	}
	return n, it.Close()
}

func (d *disk) get(k []byte) ([]byte, error) {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.db == nil {
		return nil, ErrClosed
	}
	value, closer, err := d.db.Get(k)
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (d *disk) height() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.head
}

// block returns an encoded decided block.
func (d *disk) block(height int64) ([]byte, error) {
	data, err := d.get(key(blockPrefix, height))
	if err != nil {
		return nil, fmt.Errorf("reading block %d: %w", height, err)
	}
	return data, nil
}

// appendBlock stores the next block, and drops the notes that led to it.
func (d *disk) appendBlock(decided []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	batch := d.db.NewBatch()
	defer batch.Close()
	err := batch.Set(key(blockPrefix, d.head+1), decided, nil)
	for chunk := range d.chunks {
		err = errors.Join(err, batch.Delete(key(notesPrefix, d.head+1, chunk+1), nil))
	}
	if err = errors.Join(err, batch.Commit(pebble.NoSync)); err != nil {
		return fmt.Errorf("writing block %d: %w", d.head+1, err)
	}
	d.head, d.chunks = d.head+1, 0
	d.notes.Reset()
	return nil
}

// Write adds to the notes on the open height. They are durable after sync.
func (d *disk) Write(note []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.notes.Write(note)
}

// setSigned records the last thing signed. It is durable after sync.
func (d *disk) setSigned(record []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.signed = record
}

// lastSigned returns what setSigned last made durable, or nil.
func (d *disk) lastSigned() ([]byte, error) {
	record, err := d.get(key(signedPrefix))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	return record, err
}

func (d *disk) sync() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	batch := d.db.NewBatch()
	defer batch.Close()
	err := batch.Set(key(notesPrefix, d.head+1, d.chunks+1), d.notes.Bytes(), nil)
	if d.signed != nil {
		err = errors.Join(err, batch.Set(key(signedPrefix), d.signed, nil))
	}
	if err = errors.Join(err, batch.Commit(pebble.Sync)); err != nil {
		return fmt.Errorf("writing notes on height %d: %w", d.head+1, err)
	}
	d.chunks, d.signed = d.chunks+1, nil
	d.notes.Reset()
	return nil
}

// readNotes returns the durable notes on the open height.
func (d *disk) readNotes() ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var notes []byte
	for chunk := range d.chunks {
		data, err := d.get(key(notesPrefix, d.head+1, chunk+1))
		if err != nil {
			return nil, fmt.Errorf("reading notes on height %d: %w", d.head+1, err)
		}
		notes = append(notes, data...)
	}
	return notes, nil
}

// close must wait until consensus, the only writer, has stopped.
func (d *disk) close() error {
	d.open.Lock()
	defer d.open.Unlock()
	db := d.db
	d.db = nil
	return db.Close()
}

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return. Pebble calls it when a write's fate is unknown.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	panic(fmt.Errorf("the log's disk failed: "+format, args...))
}
