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
// the checkpoint. Writes may go on meanwhile, but not another SaveCheckpoint.
func (s *Store) SaveCheckpoint(checkpoint []byte) error {
	if err := s.flush(); err != nil {
		return err
	}
	path := s.fs.PathJoin(s.dir, checkpointFile)
	if err := s.writeCompressed(path+".new", checkpoint); err != nil {
		return s.failed(err)
	}
	if err := s.fs.Rename(path+".new", path); err != nil {
		return s.failed(err)
	}
	dir, err := s.fs.OpenDir(s.dir)
	if err != nil {
		return s.failed(err)
	}
	return s.failed(errors.Join(dir.Sync(), dir.Close()))
}

func (s *Store) writeCompressed(path string, content []byte) error {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	f, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(encoder.EncodeAll(content, nil))
	return errors.Join(err, f.Sync(), f.Close())
}

// Checkpoint returns the newest checkpoint that was saved, or nil.
func (s *Store) Checkpoint() ([]byte, error) {
	f, err := s.fs.Open(s.fs.PathJoin(s.dir, checkpointFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, s.failed(err)
	}
	defer f.Close()
	decoder, err := zstd.NewReader(f, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, s.failed(err)
	}
	defer decoder.Close()
	checkpoint, err := io.ReadAll(decoder)
	if err != nil {
		return nil, s.failed(fmt.Errorf("read %s: %w", checkpointFile, err))
	}
	return checkpoint, nil
}
