package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// Cold is a directory for old vote records, on a disk that may be slow, or away at times.
// Each file holds the whole records of a run of heights, and is written once. Nothing
// depends on any of them, so a failure here never fails the store.
type Cold struct {
	FS  vfs.FS
	Dir string
}

const (
	coldName = "records-%012d-%012d.sst" // its first and last height
	// coldBytes of records, before they are compressed, end a file at the next height.
	coldBytes = 256 << 20
)

// MoveRecords moves to one new file the oldest vote records of the questions that ended
// before a time. The store drops them only once that is durable. It reports whether more are left.
func (s *Store) MoveRecords(ctx context.Context, before time.Time, to Cold) (more bool, _ error) {
	oldest, last, err := s.recordedBefore(before)
	if err != nil || last == 0 {
		return false, err
	}
	draft := to.FS.PathJoin(to.Dir, "records.new")
	file, err := to.FS.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	// Large blocks let zstd find much of what records have in common.
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
		BlockSize: 256 << 10, Compression: sstable.ZstdCompression, TableFormat: sstable.TableFormatPebblev4,
	})
	through, err := s.copyRecords(ctx, oldest, last, table)
	if err := cmp.Or(err, table.Close()); err != nil {
		return false, err
	}
	if err := pebblefs.Rename(to.FS, draft, to.FS.PathJoin(to.Dir, fmt.Sprintf(coldName, oldest, through))); err != nil {
		return false, err
	}
	return through < last, s.dropRecords(oldest, through)
}

func (s *Store) copyRecords(ctx context.Context, oldest, last uint64, to *sstable.Writer) (through uint64, _ error) {
	var size int
	var coldErr error
	err := s.span(votes, oldest, func(it *pebble.Iterator) error {
		for more := it.First(); more && coldErr == nil; more = it.Next() {
			height := numberIn(it.Key())
			if height > last {
				break
			} else if height > through && size >= coldBytes {
				return nil
			}
			whole, err := s.join(height, it.Value())
			if err != nil {
				return err
			}
			through, size, coldErr = height, size+len(whole), cmp.Or(to.Set(it.Key(), whole), ctx.Err())
		}
		through = last
		return nil
	})
	return through, cmp.Or(err, coldErr)
}

// Record returns a result's vote record, or nil if no file has it. The caller must hold it to the result's digest.
func (c Cold) Record(r Result) (whole []byte, _ error) {
	names, err := c.FS.List(c.Dir)
	for _, name := range names {
		var first, last uint64
		_, other := fmt.Sscanf(name, strings.ReplaceAll(coldName, "012", ""), &first, &last)
		if other != nil || r.Location.Height < first || r.Location.Height > last {
			continue
		}
		whole, err = c.read(name, numberKey(votes, r.Location.Height, uint64(r.Leaf)))
		if whole != nil {
			return whole, nil
		}
	}
	return nil, err
}

func (c Cold) read(name string, key []byte) (value []byte, err error) {
	file, err := c.FS.Open(c.FS.PathJoin(c.Dir, name))
	if err != nil {
		return nil, err
	}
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
	if found := it.SeekGE(key, 0); found != nil && bytes.Equal(found.K.UserKey, key) {
		value, _, err = found.Value(nil)
	}
	return bytes.Clone(value), cmp.Or(err, it.Close())
}
