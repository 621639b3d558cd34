package store

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
	"github.com/tallyhall/tallyhall/internal/store/segment"
	"github.com/tallyhall/tallyhall/internal/store/shelf"
)

// A checkpoint is tens of megabytes and soon replaced, so it has a file of its
// own. The file is an S2 stream, which has checksums.
const checkpointFile = "checkpoint.s2"

// checkpointBlock is small, so that each reader is cheap, since peers can have many open.
const checkpointBlock = 256 << 10

const shelfDir = "shelf"

// A checkpoint and its shelf must change together. So the new checkpoint is first
// written under its height, and the shelf then moves to that height in one step.
// Whoever finds the two at one height gives the checkpoint its proper name.
const stagedPrefix = "checkpoint-"

func (s *Store) staged(height uint64) string {
	return s.fs.PathJoin(s.dir, fmt.Sprint(stagedPrefix, height, ".new"))
}

func (s *Store) promote(height uint64) error {
	return pebblefs.Rename(s.fs, s.staged(height), s.fs.PathJoin(s.dir, checkpointFile))
}

func (s *Store) openShelf() (err error) {
	s.Shelf, err = shelf.Open(s.fs, s.fs.PathJoin(s.dir, shelfDir), s, func(err error) { s.Halt(err) })
	if err != nil {
		return err
	}
	height, _ := s.Shelf.Saved()
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		if path := s.fs.PathJoin(s.dir, name); path == s.staged(height) {
			err = errors.Join(err, s.promote(height))
		} else if strings.HasPrefix(name, stagedPrefix) {
			err = errors.Join(err, s.fs.Remove(path))
		}
	}
	return s.Fail(err)
}

// SaveCheckpoint makes durable all that was written so far, and then replaces the checkpoint
// by these pieces, joined, and the shelf by that which was cut with them. Writes may go
// on meanwhile, but not another SaveCheckpoint.
func (s *Store) SaveCheckpoint(cut *shelf.Layer, pieces ...[]byte) error {
	if err := s.stage(cut.Height(), pieces); err != nil {
		return err
	}
	s.saving.Lock()
	defer s.saving.Unlock()
	if err := s.Shelf.Save(cut); err != nil {
		return err
	}
	return s.Fail(s.promote(cut.Height()))
}

// AdoptCheckpoint is SaveCheckpoint for a peer's, whose shelf has just arrived. It
// takes effect when the store is next opened, and no other may be saved before that.
func (s *Store) AdoptCheckpoint(height uint64, pieces ...[]byte) error {
	if err := s.stage(height, pieces); err != nil {
		return err
	}
	return s.Shelf.Adopt()
}

// ImportCheckpoint is for an upgrade, whose store has the shelf of this checkpoint already.
func (s *Store) ImportCheckpoint(saved []byte) error {
	return s.Fail(s.writeCompressed(s.fs.PathJoin(s.dir, checkpointFile), [][]byte{saved}))
}

func (s *Store) stage(height uint64, pieces [][]byte) error {
	if err := s.Flush(); err != nil {
		return err
	}
	draft := s.fs.PathJoin(s.dir, stagedPrefix+"draft.new")
	if err := s.writeCompressed(draft, pieces); err != nil {
		return s.Fail(err)
	}
	return s.Fail(pebblefs.Rename(s.fs, draft, s.staged(height)))
}

// OpenState returns the newest checkpoint that was saved, and its shelf; or nil for both.
func (s *Store) OpenState() (io.ReadCloser, *shelf.View, error) {
	if !s.using.TryRLock() {
		return nil, nil, ErrClosed
	}
	defer s.using.RUnlock()
	s.saving.Lock()
	defer s.saving.Unlock()
	saved, err := s.openCheckpoint()
	if saved == nil {
		return nil, nil, err
	}
	return saved, s.Shelf.View(), nil
}

func (s *Store) writeCompressed(path string, pieces [][]byte) error {
	f, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f = pebblefs.Steady(f)
	copies := bufio.NewWriterSize(f, 2*checkpointBlock) // A file may change the bytes that it is given.
	encoder := s2.NewWriter(copies, s2.WriterConcurrency(1), s2.WriterBlockSize(checkpointBlock))
	for i := 0; i < len(pieces) && err == nil; i++ {
		_, err = encoder.Write(pieces[i])
	}
	return errors.Join(err, encoder.Close(), copies.Flush(), f.Sync(), f.Close())
}

// openCheckpoint returns a reader of the newest checkpoint that was saved, or
// nil. It stays good when a newer one takes its place.
func (s *Store) openCheckpoint() (io.ReadCloser, error) {
	f, err := s.fs.Open(s.fs.PathJoin(s.dir, checkpointFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, s.Fail(err)
	}
	return checkpointReader{f, s, s2.NewReader(f, s2.ReaderMaxBlockSize(checkpointBlock))}, nil
}

type checkpointReader struct {
	io.Closer
	store   *Store
	decoder *s2.Reader
}

func (r checkpointReader) Read(p []byte) (int, error) {
	n, err := r.decoder.Read(p)
	if err != nil && err != io.EOF {
		err = r.store.Fail(durable.Corruptf("read %s: %w", checkpointFile, err))
	}
	return n, err
}

// Checkpoint returns the whole of the newest checkpoint that was saved, or nil.
func (s *Store) Checkpoint() ([]byte, error) {
	r, err := s.openCheckpoint()
	if r == nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

// Backup makes dir a copy of the store, as a crash just now might have left it. It
// shares the store's files where it can, so it is quick, and writes may go on.
func (s *Store) Backup(dir string) error {
	s.pruning.Lock()
	defer s.pruning.Unlock()
	if err := s.fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// The checkpoint comes first, so that the results cannot be older.
	if err := s.backUpState(dir); err != nil {
		return err
	}
	return s.backUpHistory(dir)
}

// BackUpHistory is [Store.Backup] without the checkpoint and its shelf.
func (s *Store) BackUpHistory(dir string) error {
	s.pruning.Lock()
	defer s.pruning.Unlock()
	return s.backUpHistory(dir)
}

// backUpHistory copies each part before what it refers to.
func (s *Store) backUpHistory(dir string) error {
	if err := cmp.Or(s.ids.Backup(s.fs.PathJoin(dir, idsDir)), s.Flush()); err != nil {
		return err
	}
	if err := pebblefs.Checkpoint(s.db, s.fs.PathJoin(dir, databaseDir)); err != nil {
		return err
	}
	files, err := s.finishSegments()
	if err := cmp.Or(err, s.Fail(s.segments.Sync())); err != nil {
		return err
	}
	return pebblefs.Share(s.fs, s.fs.PathJoin(s.dir, segmentsDir), s.fs.PathJoin(dir, segmentsDir), files)
}

// finishSegments returns all their files, none of which changes again.
func (s *Store) finishSegments() ([]segment.File, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.Err(); err != nil {
		return nil, err
	}
	s.segments.Finish()
	return s.segments.Files()
}

func (s *Store) backUpState(dir string) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	err := vfs.LinkOrCopy(s.fs, s.fs.PathJoin(s.dir, checkpointFile), s.fs.PathJoin(dir, checkpointFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return s.Shelf.Backup(s.fs.PathJoin(dir, shelfDir))
}
