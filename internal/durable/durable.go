// Package durable writes small files so that they outlast a loss of power, and
// tells damaged files from a disk that has failed.
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// Replace writes a file so that a reader sees all of it or none. It is for a
// directory that no stranger can write to, and for one writer at a time.
func Replace(path string, content []byte, mode os.FileMode) error {
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = draft.Write(content)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// SyncDir makes durable the names that a directory has gained or lost.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
