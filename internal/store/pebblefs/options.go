package pebblefs

import (
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// Options are for a database in dir that is durable only as far as it has been flushed. Its failures go to fail.
func Options(fs vfs.FS, dir string, fail func(error) error) *pebble.Options {
	options := &pebble.Options{
		FS: MarkersLast(home{fs, dir}), DisableWAL: true, FormatMajorVersion: pebble.FormatNewest, Logger: quiet{},
		EventListener: &pebble.EventListener{
			// Pebble would retry these forever.
			BackgroundError: func(err error) { fail(err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { fail(info.Details) },
		},
	}
	// Opening takes time for each file, and only so many stay open.
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = 16 << 20 << min(level, 2)
	}
	return options
}

// Open is Pebble's. That works from the files alone, and does not mark all that it finds wrong with them, such as
// a manifest that is missing. So once the lock is taken, any failure but a refused call is the files' fault.
func Open(dir string, options *pebble.Options) (*pebble.DB, error) {
	if lock, err := pebble.LockDirectory(dir, options.FS); err == nil {
		_ = lock.Close() // Pebble takes it again.
	} else if !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if _, inMemory := vfs.Root(options.FS).(scratch); inMemory {
		options.DisableAutomaticCompactions, options.DisableTableStats, options.L0StopWritesThreshold = true, true, math.MaxInt32
	}
	db, err := pebble.Open(dir, options)
	return db, durable.Corrupt(err)
}

// quiet silences Pebble, whose errors reach us as events.
type quiet struct{}

func (quiet) Infof(string, ...any)  {}
func (quiet) Errorf(string, ...any) {}

// Fatalf must not return: Pebble no longer knows what is on the disk.
func (quiet) Fatalf(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "the store's disk failed: "+format+"\n", args...)
	os.Exit(1)
}

// A home ends the process with a message if the database's directory cannot be synced.
// After it has moved a marker, Pebble would panic, on whichever goroutine that was.
type home struct {
	vfs.FS
	dir string
}

func (fs home) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil || name != fs.dir {
		return dir, err
	}
	return homeDir{dir}, nil
}

func (fs home) Unwrap() vfs.FS { return fs.FS }

type homeDir struct{ vfs.File }

func (d homeDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		quiet{}.Fatalf("%v", err)
	}
	return nil
}

// Checkpoint is Pebble's, but for the panic by which that meets a failed sync of the copy's directory.
func Checkpoint(db *pebble.DB, dir string, options ...pebble.CheckpointOption) (err error) {
	defer func() {
		cause := recover()
		if failure, ok := cause.(error); ok && errors.As(failure, new(*os.PathError)) {
			err = failure
		} else if cause != nil {
			panic(cause)
		}
	}()
	return db.Checkpoint(dir, options...)
}

// Rename gives a file another name in its directory, durably.
func Rename(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(to))
}

// SyncDir makes durable the names that a directory has gained or lost.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakeDir durably makes a directory, and any above it that are missing.
func MakeDir(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(parent); errors.Is(err, os.ErrNotExist) && parent != path {
		if err := MakeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// Share durably gives a new directory some files of another, which must never change again.
func Share[Name fmt.Stringer](fs vfs.FS, from, to string, names []Name) error {
	err := MakeDir(fs, to)
	for i := 0; i < len(names) && err == nil; i++ {
		err = vfs.LinkOrCopy(fs, fs.PathJoin(from, names[i].String()), fs.PathJoin(to, names[i].String()))
	}
	if err != nil {
		return err
	}
	return SyncDir(fs, to)
}

// Steady has the system write a large file as it grows, so that no sync of it holds up the log's for long.
func Steady(file vfs.File) vfs.File {
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
}
