package store

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoFile means that the process can open no more files just now. The store is sound.
var ErrNoFile = errors.New("it has too many open files")

// ForClients returns the same store, for readers who can ask again or elsewhere. Where the store would
// wait to open a segment, this returns [ErrNoFile]. [Store.Err] does not show that, so no error may be dropped.
func (s *Store) ForClients() *Store { return &Store{shared: s.shared, reader: hasty{s.fs.Unwrap()}} }

func isOutOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

type hasty struct{ vfs.FS }

func (fs hasty) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if isOutOfFiles(err) {
		return nil, ErrNoFile
	}
	return file, err
}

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

func (fs patient) List(dir string) ([]string, error) {
	return awaitFile(func() ([]string, error) { return fs.FS.List(dir) })
}

func (fs patient) Unwrap() vfs.FS { return fs.FS }

func awaitFile[T any](open func() (T, error)) (T, error) {
	const pause, triesAWarning = 10 * time.Millisecond, 1000
	for try := 0; ; try++ {
		opened, err := open()
		if !isOutOfFiles(err) {
			return opened, err
		}
		if try%triesAWarning == 0 {
			slog.Warn("the store is waiting to open a file; raise the limit on open files", "error", err)
		}
		time.Sleep(pause)
	}
}
