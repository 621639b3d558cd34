package store

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
)

// A checkpoint is tens of megabytes and soon replaced, so it has a file of its
// own. The file is a zstd frame, whose checksum shows any damage.
const checkpointFile = "checkpoint.zst"

// SaveCheckpoint makes durable all that was written so far, and then replaces
// the checkpoint by these pieces, joined. Writes may go on meanwhile, but not
// another SaveCheckpoint.
func (s *Store) SaveCheckpoint(pieces ...[]byte) error {
	if err := s.flush(); err != nil {
		return err
	}
	path := s.fs.PathJoin(s.dir, checkpointFile)
	if err := s.writeCompressed(path+".new", pieces); err != nil {
		return s.Fail(err)
	}
	if err := s.fs.Rename(path+".new", path); err != nil {
		return s.Fail(err)
	}
	dir, err := s.fs.OpenDir(s.dir)
	if err != nil {
		return s.Fail(err)
	}
	return s.Fail(errors.Join(dir.Sync(), dir.Close()))
}

func (s *Store) writeCompressed(path string, pieces [][]byte) error {
	f, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A small window makes each reader cheap, and peers can have many open.
	encoder, err := zstd.NewWriter(f, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10))
	if err != nil {
		return errors.Join(err, f.Close())
	}
	for i := 0; i < len(pieces) && err == nil; i++ {
		_, err = encoder.Write(pieces[i])
	}
	return errors.Join(err, encoder.Close(), f.Sync(), f.Close())
}

// OpenCheckpoint returns a reader of the newest checkpoint that was saved, or
// nil. It stays good when a newer one takes its place.
func (s *Store) OpenCheckpoint() (io.ReadCloser, error) {
	f, err := s.fs.Open(s.fs.PathJoin(s.dir, checkpointFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, s.Fail(err)
	}
	decoder, err := zstd.NewReader(f, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, s.Fail(errors.Join(err, f.Close()))
	}
	return checkpointReader{s, f, decoder}, nil
}

type checkpointReader struct {
	store   *Store
	file    io.Closer
	decoder *zstd.Decoder
}

func (r checkpointReader) Read(p []byte) (int, error) {
	n, err := r.decoder.Read(p)
	if err != nil && err != io.EOF {
		err = r.store.Fail(fmt.Errorf("read %s: %w", checkpointFile, err))
	}
	return n, err
}

func (r checkpointReader) Close() error {
	r.decoder.Close()
	return r.file.Close()
}

// Checkpoint returns the whole of the newest checkpoint that was saved, or nil.
func (s *Store) Checkpoint() ([]byte, error) {
	r, err := s.OpenCheckpoint()
	if r == nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

// Backup makes dir a copy of the store, as a crash just now might have left it. It
// shares the store's files where it can, so it is quick, and writes may go on.
func (s *Store) Backup(dir string) error {
	if err := s.fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// The checkpoint comes first, so that the results cannot be older.
	err := vfs.LinkOrCopy(s.fs, s.fs.PathJoin(s.dir, checkpointFile), s.fs.PathJoin(dir, checkpointFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := s.flush(); err != nil {
		return err
	}
	return s.db.Checkpoint(s.fs.PathJoin(dir, "results"))
}
