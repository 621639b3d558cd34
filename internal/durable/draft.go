package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
)

// A Draft is a large private file while it is being written. It is locked, so nobody else replaces that file meanwhile.
// A command that is killed leaves its draft, which may hold secrets, so the next one in that directory removes it.
type Draft struct {
	*os.File
	path  string
	saved bool
}

const draftSuffix = ".tallyhall-draft"

var errBusy = errors.New("another command is writing that file")

// OpenDraft begins the file that will be at a path.
func OpenDraft(path string) (*Draft, error) {
	if err := removeDrafts(path); err != nil {
		return nil, err
	}
	file, err := lockDraft(path+draftSuffix, os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Draft{File: file, path: path}, nil
}

func lockDraft(name string, flags int) (*os.File, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|flags, 0o600)
	if errors.Is(err, os.ErrExist) {
		return nil, errBusy
	} else if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	held, _ := file.Stat()
	named, _ := os.Lstat(name)
	if errors.Is(err, syscall.EWOULDBLOCK) || !os.SameFile(held, named) { // Its writer may have just saved it.
		err = errBusy
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// removeDrafts clears a path's directory of the drafts that nobody is writing, whichever files they were for.
func removeDrafts(path string) error {
	dir, base := filepath.Dir(path), filepath.Base(path)
	leftByEarlierReleases := regexp.MustCompile(`^` + regexp.QuoteMeta(base) + `-[0-9]+\.new$`)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name := entry.Name()
		if !entry.Type().IsRegular() || !strings.HasSuffix(name, draftSuffix) && !leftByEarlierReleases.MatchString(name) {
			continue
		} else if info, err := entry.Info(); err != nil || info.Size() == 0 && name != base+draftSuffix { // Its writer may be about to lock it.
			continue
		}
		if file, busy := lockDraft(filepath.Join(dir, name), 0); busy == nil {
			err = errors.Join(err, os.Remove(file.Name()), file.Close())
		}
	}
	return err
}

// Save gives the draft its name, once it is all on the disk.
func (d *Draft) Save() error {
	if err := d.Sync(); err != nil {
		return err
	} else if err := os.Rename(d.Name(), d.path); err != nil {
		return err
	}
	d.saved = true
	return SyncDir(filepath.Dir(d.path))
}

// Close removes a draft that has not been saved.
func (d *Draft) Close() (err error) {
	if !d.saved {
		err = os.Remove(d.Name())
	}
	return errors.Join(err, d.File.Close())
}
