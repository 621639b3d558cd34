package order

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// A fuse turns the first failure of the log's disk into one clear error.
//
// Pebble retries some failed writes for ever, and answers others by crashing
// the process while it holds half its locks. So it never hears of them: the
// goroutine that met the failure stops there for good, as in a power loss, and
// whoever waited for it is given the error. The process is expected to end.
type fuse struct {
	dir    string
	logger *slog.Logger
	fate   context.Context // ends when the fuse blows
	end    context.CancelCauseFunc
}

func newFuse(dir string, logger *slog.Logger) *fuse {
	f := &fuse{dir: dir, logger: logger}
	f.fate, f.end = context.WithCancelCause(context.Background())
	return f
}

func (f *fuse) blow(err error) { f.end(durable.Failure(f.dir, err)) }

// check returns only if err is nil.
func (f *fuse) check(err error) error {
	if err != nil {
		f.blow(err)
		select {}
	}
	return nil
}

// attempt runs something that writes, and returns even if that never does.
func (f *fuse) attempt(write func() error) error {
	if err := f.await(write); err != nil {
		f.blow(err)
		return context.Cause(f.fate)
	}
	return nil
}

// await is attempt for work whose own failure does the log no harm.
func (f *fuse) await(work func() error) error {
	if f.fate.Err() == nil {
		done := make(chan error, 1)
		go func() { done <- work() }()
		select {
		case err := <-done:
			return err
		case <-f.fate.Done():
		}
	}
	return context.Cause(f.fate)
}

// guard routes all of Pebble's failures to the fuse.
func (f *fuse) guard(options *pebble.Options) *pebble.Options {
	options.FS, options.Logger = fusedFS{options.FS, f}, pebbleLogger{f}
	options.EventListener = &pebble.EventListener{
		BackgroundError: f.blow,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { f.blow(info.Details) },
	}
	return options
}

type pebbleLogger struct{ *fuse }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}

// Fatalf has lost its cause, which may be a full disk, so it does not claim damage.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.end(fmt.Errorf("%s failed: %s", l.dir, fmt.Sprintf(format, args...)))
	select {}
}

// A fusedFS guards the log's own files. Those of a backup lie outside, and fail as any file does.
type fusedFS struct {
	vfs.FS
	*fuse
}

func (fs fusedFS) fused(name string, file vfs.File, err error) (vfs.File, error) {
	if within, _ := filepath.Rel(fs.dir, name); !filepath.IsLocal(within) {
		return file, err
	}
	return fusedFile{file, fs.fuse}, fs.check(err)
}

func (fs fusedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.fused(name, file, err)
}

func (fs fusedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, name, category)
	return fs.fused(name, file, err)
}

// OpenDir passes its own failure on, since Pebble probes for directories with it.
func (fs fusedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return fs.fused(name, dir, nil)
}

type fusedFile struct {
	vfs.File
	*fuse
}

func (f fusedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.check(err)
}

func (f fusedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.check(err)
}

func (f fusedFile) Sync() error     { return f.check(f.File.Sync()) }
func (f fusedFile) SyncData() error { return f.check(f.File.SyncData()) }
func (f fusedFile) Close() error    { return f.check(f.File.Close()) }
