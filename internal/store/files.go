package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// ErrNoFile means that the process can open no more files just now. The store is sound.
var ErrNoFile = errors.New("it has too many open files")

// ForClients returns the same store, for readers who can ask again or elsewhere. Where the store would
// wait to open a segment, this returns [ErrNoFile]. It also reads the archive, which may take seconds, and fail.
// [Store.Err] shows neither, so no error may be dropped.
func (s *Store) ForClients() *Store {
	return &Store{shared: s.shared, reader: hasty{s.fs.Unwrap()}, forClients: true}
}

type hasty struct{ vfs.FS }

func (fs hasty) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if pebblefs.IsOutOfFiles(err) {
		return nil, ErrNoFile
	}
	return file, err
}
