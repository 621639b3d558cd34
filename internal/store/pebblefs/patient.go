package pebblefs

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsOutOfFiles reports whether the process or the system can open no more files just now.
func IsOutOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// Patient returns fs, but waiting where that would be out of files.
func Patient(fs vfs.FS) vfs.FS { return patient{fs} }

// A patient disk waits while the process is out of files. That says nothing of the disk, and passes once a socket closes.
type patient struct{ vfs.FS }

func (fs patient) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return awaitFile(func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs patient) OpenDir(name string) (vfs.File, error) {
	return awaitFile(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs patient) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return awaitFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs patient) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return awaitFile(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs patient) List(dir string) ([]string, error) {
	return awaitFile(func() ([]string, error) { return fs.FS.List(dir) })
}

func (fs patient) Unwrap() vfs.FS { return fs.FS }

func awaitFile[T any](open func() (T, error)) (T, error) {
	const pause, triesAWarning = 10 * time.Millisecond, 1000
	for try := 0; ; try++ {
		opened, err := open()
		if !IsOutOfFiles(err) {
			return opened, err
		}
		if try%triesAWarning == 0 {
			slog.Warn("the node is waiting to open a file; raise the limit on open files", "error", err)
		}
		time.Sleep(pause)
	}
}
