package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// Cold is a directory for old vote records, on a disk that may be slow, or away at times.
// Each file holds the whole records of a run of heights, and is written once. Nothing
// depends on any of them, so a failure here never fails the store, and no wait for it is endless.
type Cold struct {
	fs          vfs.FS
	dir, writer string
	// There is one write at a time, or one that was given up could land on the next file.
	reads, writes limiter
}

// NewCold must be called once in a process. The writer's name tells this
// validator's unfinished file from those of others that share the directory.
func NewCold(fs vfs.FS, dir, writer string) *Cold {
	return &Cold{fs, dir, writer, newLimiter(coldReaders, coldReadPatience), newLimiter(1, coldWritePatience)}
}

const (
	// A file is named for its first and last height, and its content. Another history, or another
	// validator, may have other records at the same heights, and must not replace it.
	coldName    = "records-%012d-%012d-%x.sst"
	coldHeights = "records-%d-%d"
	// coldBytes of records, before they are compressed, end a file at the next height.
	coldBytes = 256 << 20

	coldReaders       = 32
	coldReadPatience  = 10 * time.Second
	coldWritePatience = 30 * time.Second // for each step, which a disk that has to spin up can meet
)

// MoveRecords moves to one new file the oldest vote records of the questions that ended
// before a time. The store drops them only once that is durable. It reports whether more are left.
// Nobody may write records as old meanwhile.
func (s *Store) MoveRecords(ctx context.Context, before time.Time, to *Cold) (more bool, _ error) {
	oldest, last, err := s.recordedBefore(before)
	if err != nil {
		return false, err
	} else if last == 0 {
		return false, s.removeExpired()
	}
	if to.writes.full() {
		return false, ErrColdSilent
	}
	draft := to.fs.PathJoin(to.dir, "records-"+to.writer+".new")
	file, err := within(to.writes, func() (vfs.File, error) { return to.fs.Create(draft, vfs.WriteCategoryUnspecified) })
	if err != nil {
		return false, err
	}
	// Large blocks let zstd find much of what records have in common.
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(&limitedFile{File: file, writes: to.writes}), sstable.WriterOptions{
		BlockSize: 256 << 10, Compression: sstable.ZstdCompression, TableFormat: sstable.TableFormatPebblev4,
	})
	sum := sha256.New()
	through, err := s.copyRecords(ctx, oldest, last, table, sum)
	if err := cmp.Or(err, table.Close()); err != nil {
		return false, err
	}
	name := to.fs.PathJoin(to.dir, fmt.Sprintf(coldName, oldest, through, sum.Sum(nil)[:8]))
	if err := to.writes.do(func() error { return pebblefs.Rename(to.fs, draft, name) }); err != nil {
		return false, err
	}
	return through < last, s.dropRecords(oldest, through)
}

func (s *Store) copyRecords(ctx context.Context, oldest, last uint64, to *sstable.Writer, sum hash.Hash) (through uint64, _ error) {
	var size int
	var coldErr error
	var copied []byte // the last key. A block that was written again may have a record in two frames.
	err := s.span(votes, oldest, func(it cursor) error {
		for more := it.First(); more && coldErr == nil; more = it.Next() {
			height := numberIn(it.Key())
			if height > last {
				break
			} else if height > through && size >= coldBytes {
				return nil
			}
			file, rows, err := s.rows(it.Value())
			if err != nil {
				return err
			}
			for _, r := range slices.DeleteFunc(rows, func(r row) bool { return r.number == partRow }) {
				key := numberKey(votes, height, r.number-1)
				if bytes.Compare(key, copied) <= 0 {
					continue
				}
				copied = key
				whole, err := s.join(file, r.bytes)
				if err != nil || coldErr != nil {
					return err
				}
				sum.Write(whole)
				through, size, coldErr = height, size+len(whole), cmp.Or(to.Set(key, whole), ctx.Err())
			}
		}
		through = last
		return nil
	})
	return through, cmp.Or(err, coldErr)
}

// Record returns a result's vote record, or nil if no file has one that is sound.
// A file from a history that was given up may have another's in its place.
func (c *Cold) Record(r Result, sound func(whole []byte) bool) (whole []byte, _ error) {
	return within(c.reads, func() ([]byte, error) { return c.record(r, sound) })
}

func (c *Cold) record(r Result, sound func(whole []byte) bool) (whole []byte, _ error) {
	names, err := c.fs.List(c.dir)
	key := numberKey(votes, r.Location.Height, uint64(r.Leaf))
	for _, name := range names {
		if first, last := heightsOf(name); r.Location.Height < first || r.Location.Height > last {
			continue
		}
		whole, err = c.read(name, key)
		if whole != nil && sound(whole) {
			return whole, nil
		}
	}
	return nil, err
}

// Last returns the vote record that is highest on the log, or nil if there is none.
func (c *Cold) Last() (whole []byte, _ error) { return within(c.reads, c.last) }

func (c *Cold) last() (whole []byte, _ error) {
	names, err := c.fs.List(c.dir)
	var highest uint64
	var in string
	for _, name := range names {
		if _, last := heightsOf(name); last > highest {
			highest, in = last, name
		}
	}
	if in == "" {
		return nil, err
	}
	return c.read(in, nil)
}

// heightsOf returns zeros for any other file.
func heightsOf(name string) (first, last uint64) {
	if _, err := fmt.Sscanf(name, coldHeights, &first, &last); err != nil || !strings.HasSuffix(name, ".sst") {
		return 0, 0
	}
	return first, last
}

// read returns a file's last value if the key is nil.
func (c *Cold) read(name string, key []byte) (value []byte, err error) {
	file, err := c.fs.Open(c.fs.PathJoin(c.dir, name))
	if err != nil {
		return nil, err
	}
	defer func() {
		if cause := recover(); cause != nil { // Pebble trusts a file's footer, which has no checksum.
			_ = file.Close() // It may be closed already.
			value, err = nil, fmt.Errorf("%s is damaged: %v", name, cause)
		}
	}()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{})
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	defer table.Close()
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	found := it.SeekGE(key, 0)
	if key == nil {
		found = it.Last()
	}
	if found != nil && (key == nil || bytes.Equal(found.K.UserKey, key)) {
		value, _, err = found.Value(nil)
	}
	return bytes.Clone(value), cmp.Or(err, it.Close())
}
