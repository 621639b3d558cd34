package pebblefs

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Scratch returns a disk that has what a real directory has, and keeps all changes in memory. A database
// can be opened there just as a node would open it, and the files, which must be still, stay as they are.
func Scratch(dir string) (vfs.FS, error) {
	fs := scratch{vfs.NewMem()}
	if _, err := os.Lstat(dir); errors.Is(err, os.ErrNotExist) {
		return fs, nil
	}
	return fs, fs.mirror(dir)
}

// A scratch has a stub for each real file, which is renamed or removed in its place.
type scratch struct{ vfs.FS }

// stubMark begins a stub, and the real file's path follows.
const stubMark = "\x00tallyhall stub\x00"

func (fs scratch) mirror(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		stub, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = stub.Write([]byte(stubMark + path))
		return errors.Join(err, stub.Close())
	}
	entries, err := os.ReadDir(path)
	err = errors.Join(err, fs.MkdirAll(path, 0o700))
	for _, entry := range entries {
		if err == nil && entry.Name() != "lost+found" { // which only root can read
			err = fs.mirror(filepath.Join(path, entry.Name()))
		}
	}
	return err
}

// behind returns the disk that has a file's content, and its name there.
func (fs scratch) behind(name string) (vfs.FS, string) {
	const longestStub = 8 << 10
	file, err := fs.FS.Open(name)
	if err != nil {
		return fs.FS, name
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, longestStub)) // Only a directory fails.
	if path, isStub := strings.CutPrefix(string(start), stubMark); isStub {
		return vfs.Default, path
	}
	return fs.FS, name
}

func (fs scratch) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	disk, name := fs.behind(name)
	return disk.Open(name, options...)
}

func (fs scratch) Stat(name string) (vfs.FileInfo, error) {
	disk, name := fs.behind(name)
	return disk.Stat(name)
}
