package custody

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// A database that is a link or a mount point has a disk of its own, and stays on it. Its files are moved one
// by one, to or from a folder inside it. That has one of these names until all have been moved.
const leaving, returning = "leaving", "returning"

// retire takes a database out of use, and gives it a name of its own.
func retire(dir string) error {
	name := fmt.Sprintf("%s-%d", filepath.Base(dir), time.Now().UnixNano())
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if info.IsDir() {
		if err := move(dir, filepath.Join(filepath.Dir(dir), home.DamagedDir, name)); !errors.Is(err, syscall.EBUSY) {
			return err
		}
	}
	gathered := filepath.Join(dir, home.DamagedDir, leaving)
	if err := moveFiles(dir, gathered); err != nil {
		return err
	}
	return move(gathered, filepath.Join(dir, home.DamagedDir, name))
}

// reinstate undoes [retire].
func reinstate(retired, dir string) error {
	if !exists(dir) {
		return move(retired, dir)
	}
	if err := move(retired, filepath.Join(dir, home.DamagedDir, returning)); err != nil {
		return err
	}
	return finishMoves(dir)
}

// finishMoves makes a database whole again, in use or out of it, after a crash.
func finishMoves(dir string) error {
	if exists(filepath.Join(dir, home.DamagedDir, leaving)) {
		return retire(dir)
	}
	rest := filepath.Join(dir, home.DamagedDir, returning)
	if !exists(rest) {
		return nil
	}
	if err := moveFiles(rest, dir); err != nil {
		return err
	}
	return errors.Join(os.Remove(rest), durable.SyncDir(filepath.Dir(rest)))
}

func moveFiles(from, to string) error {
	entries, err := os.ReadDir(from)
	if err == nil {
		err = makeDir(to)
	}
	for _, entry := range entries {
		if err == nil && home.IsOfDatabase(entry.Name()) {
			err = move(filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name()))
		}
	}
	return err
}

func move(from, to string) error {
	folder := filepath.Dir(to)
	if err := makeDir(folder); err != nil {
		return err
	}
	return errors.Join(os.Rename(from, to), durable.SyncDir(folder), durable.SyncDir(filepath.Dir(from)))
}

func makeDir(path string) error { return pebblefs.MakeDir(vfs.Default, path) }

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
