// Package durable writes files so that they outlast a loss of power, and
// tells damaged files from a disk that has failed.
package durable

import (
	"errors"
	"io"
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

// Append adds to a file, which it makes if need be, and its directory too. A loss of power meanwhile may leave a part.
func Append(path string, content []byte, mode os.FileMode) error {
	dir := filepath.Dir(path)
	if os.Mkdir(dir, 0o700) == nil {
		if err := SyncDir(filepath.Dir(dir)); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, mode)
	if err != nil {
		return err
	}
	before, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = file.Write(content)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil || before > 0 {
		return err
	}
	return SyncDir(dir)
}

// SyncDir makes durable the names that a directory has gained or lost.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
