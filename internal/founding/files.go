package founding

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// read reads a file that anyone may have put there: a pipe, say, or a huge one.
func read(path string, limit int) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || info.Size() > int64(limit) {
		return nil, fmt.Errorf("%s is not a plain file of at most %d bytes", path, limit)
	}
	return io.ReadAll(io.LimitReader(file, int64(limit)))
}

// publish writes a file whole, and never through a link that another left in its place.
func publish(path string, content []byte) error { return publishBy(os.Rename, path, content) }

// publishFirst is publish, but gives [os.ErrExist] if a different file is there.
func publishFirst(path string, content []byte) error {
	return publishBy(func(draft, path string) error {
		err := os.Link(draft, path)
		if err == nil {
			return nil
		} else if !exists(path, "") {
			return os.Rename(draft, path) // on a file system without links
		} else if theirs, _ := read(path, len(content)); bytes.Equal(theirs, content) {
			return nil
		}
		return fmt.Errorf("%s: %w", path, os.ErrExist)
	}, path, content)
}

func publishBy(name func(draft, path string) error, path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(0o644), file.Sync(), file.Close()); err != nil {
		return err
	}
	return name(file.Name(), path)
}

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return !errors.Is(err, os.ErrNotExist)
}
