package shelf

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

var (
	markKey  = []byte{0}
	firstKey = []byte{1}
	// Tables from here on are for large values, under keys that mostly grow. They get
	// files of their own, or merging the small tables would rewrite them.
	firstBulky = []byte{'q'}
)

// cacheBytes is split by Pebble into shards of 4 MB or more.
const cacheBytes = 32 << 20

// A disk is the shelf of one checkpoint.
type disk struct {
	Keeper
	fs   vfs.FS
	dir  string
	db   *pebble.DB
	mark atomic.Pointer[mark]
	keys atomic.Pointer[diskFilter]
}

func openDisk(fs vfs.FS, dir string, keeper Keeper) (*disk, error) {
	d := &disk{Keeper: keeper, fs: fs, dir: dir}
	options := pebblefs.Options(fs, dir, keeper.Fail)
	options.CacheSize = cacheBytes
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Experimental.SpanPolicyFunc = func(key []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if bytes.Compare(key, firstBulky) < 0 {
			end = firstBulky
		}
		return pebble.SpanPolicy{}, end, nil
	}
	var err error
	d.db, err = pebblefs.Open(dir, options)
	if err != nil {
		return nil, d.Fail(err)
	}
	m := new(mark)
	encoded, err := d.read(markKey)
	if encoded != nil {
		err = record.Decode(encoded, m)
	}
	d.mark.Store(m)
	return d, d.Fail(err)
}

// Saved says which checkpoint the disk holds the shelf of. Both are zero before the first.
func (d *disk) Saved() (height uint64, _ Summary) {
	m := d.mark.Load()
	return m.Height, m.summary()
}

// Backup makes dir a copy of what has been saved. It shares the files where it can.
func (d *disk) Backup(dir string) error { return pebblefs.Checkpoint(d.db, dir) }

// commit makes a batch durable, with its mark. Pebble flushes a batch whole or not at all.
func (d *disk) commit(batch *pebble.Batch, m *mark) error {
	write(batch, row{markKey, record.Encode(m)})
	if err := d.Fail(batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	flushed, err := d.db.AsyncFlush()
	if err != nil {
		return d.Fail(err)
	}
	select {
	case <-flushed:
		d.mark.Store(new(*m))
	case <-d.Done():
	}
	return d.Err()
}

func (d *disk) iterate(reader pebble.Reader, from, to []byte) (*pebble.Iterator, error) {
	if err := d.Err(); err != nil {
		return nil, err
	}
	return reader.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
}

func (d *disk) read(key []byte) ([]byte, error) {
	if err := d.Err(); err != nil {
		return nil, err
	}
	stored, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	value, err := checked(key, stored)
	return bytes.Clone(value), err
}

// seek lends the value of a key, or returns nil.
func seek(it *pebble.Iterator, key []byte) ([]byte, error) {
	if !it.SeekPrefixGE(key) {
		return nil, it.Error()
	}
	stored, err := it.ValueAndErr()
	value, wrong := checked(key, stored)
	return value, cmp.Or(err, wrong)
}

func rowAt(it *pebble.Iterator) (row, error) {
	stored, err := it.ValueAndErr()
	value, wrong := checked(it.Key(), stored)
	return row{bytes.Clone(it.Key()), bytes.Clone(value)}, cmp.Or(err, wrong)
}

// Pebble's own checksums are made anew by each compaction. This one stays with the
// row, so it also shows what went wrong in memory on the way.
const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (r row) checksum() uint32 {
	return crc32.Update(crc32.Checksum(r.key, castagnoli), castagnoli, r.value)
}

func (r row) appendChecked(to []byte) []byte {
	return binary.BigEndian.AppendUint32(append(to, r.value...), r.checksum())
}

func checked(key, stored []byte) (value []byte, _ error) {
	end := len(stored) - checksumBytes
	if end <= 0 || (row{key, stored[:end]}).checksum() != binary.BigEndian.Uint32(stored[end:]) {
		return nil, durable.Corruptf("the row %q of its shelf is not what was put there", key)
	}
	return stored[:end], nil
}
