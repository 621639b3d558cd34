package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// A database may be a link to a folder on another disk. Its successor is then made beside that
// folder, and the working copy has a link to it. Installing moves only the links.

// targetOf returns where a link leads, or "" for anything else.
func targetOf(path string) (string, error) {
	if info, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode()&fs.ModeSymlink == 0 {
		return "", nil
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// checkLinks refuses a database whose successor would lie on another disk than it does.
func checkLinks(database string) error {
	target, err := targetOf(database)
	if err != nil || !exists(database) {
		return err
	}
	dir := cmp.Or(target, database)
	beside, err := os.Stat(filepath.Dir(dir))
	if err != nil {
		return err
	}
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type().IsRegular() {
			return err
		}
		info, err := os.Stat(path)
		if err == nil && (entry.Type() == fs.ModeSymlink || diskOf(info) != diskOf(beside)) {
			return fmt.Errorf("%s is another disk, or a link to one, and the new data would not go there; "+
				"put all of %s in one folder within that disk, and link to that folder", path, database)
		}
		return err
	})
}

func diskOf(info fs.FileInfo) any { return info.Sys().(*syscall.Stat_t).Dev }

// renew gives the working copy an empty directory, on the disk of the database that it is for.
func (w workingCopy) renew(name string) error {
	database := w.home.StoreDir()
	if name == logDir {
		database = w.home.LogDir()
	}
	target, err := targetOf(database)
	if err := cmp.Or(err, removeWithTarget(w.path(name))); err != nil {
		return err
	}
	if target == "" {
		return os.Mkdir(w.path(name), 0o700)
	}
	dir := filepath.Join(filepath.Dir(target), fmt.Sprintf("%s-format-%d-%d", name, home.Format, rand.Uint64()))
	if err := cmp.Or(os.Symlink(dir, w.path(name)), durable.SyncDir(w.dir)); err != nil { // first, so that the next run finds the folder
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return fmt.Errorf("%s is a link, so the new data goes beside what it leads to: %w", database, err)
	}
	return durable.SyncDir(filepath.Dir(dir))
}

// removeWithTarget removes what [workingCopy.renew] has made.
func removeWithTarget(path string) error {
	if target, err := os.Readlink(path); err == nil {
		if err := os.RemoveAll(target); err != nil {
			return err
		}
	}
	return os.RemoveAll(path)
}

// removeLinked removes a working copy, on whatever disks it lies.
func removeLinked(dir string) error {
	for _, name := range []string{home.FormatFile, storeDir, logDir, sourceDir} {
		if err := removeWithTarget(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return os.RemoveAll(dir)
}

// anchorLink makes a link lead to the same place wherever it is moved.
func anchorLink(path string) error {
	target, err := targetOf(path)
	if target == "" {
		return err
	}
	draft := path + ".link"
	if err := cmp.Or(os.RemoveAll(draft), os.Symlink(target, draft)); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// OldLinkedData lists the folders on other disks to which [OldData] only has links.
func OldLinkedData(h *home.Home) (dirs []string) {
	for _, name := range []string{storeDir, logDir} {
		if target, _ := targetOf(filepath.Join(OldData(h), name)); target != "" { // If it leads nowhere, there is nothing to remove.
			dirs = append(dirs, target)
		}
	}
	return dirs
}
