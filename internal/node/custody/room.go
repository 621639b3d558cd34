package custody

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

// A node stops if one write finds no room. So a backup leaves it half of the room that it had, or this much if that is less.
const ampleRoom = 1 << 30

var errNoRoom = fmt.Errorf("the backup would take room that the node needs: %w", syscall.ENOSPC)

// spareRoom returns how much a backup may take of the disk that a directory is on.
func spareRoom(dir string) (int64, error) {
	room, err := freeRoom(dir)
	return room - nodesShare(room), err
}

func nodesShare(free int64) int64 { return min(free/2, ampleRoom) }

func freeRoom(dir string) (int64, error) {
	usage, err := vfs.Default.GetDiskUsage(dir)
	return int64(usage.AvailBytes), err
}

func onOneDisk(a, b string) bool {
	var first, second syscall.Stat_t
	return syscall.Stat(a, &first) == nil && syscall.Stat(b, &second) == nil && first.Dev == second.Dev
}

// CheckRoomToStage fails if the copies of open databases would crowd their node.
// Most files are linked, but not a write-ahead log, nor any on another disk.
func CheckRoomToStage(h *home.Home) error {
	room, err := spareRoom(h.Data())
	for _, dir := range databases(h) {
		linked := onOneDisk(dir, h.Data())
		err = cmp.Or(err, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || !home.IsOfDatabase(name) {
				return fs.SkipDir
			}
			if info, err := entry.Info(); err == nil && (!linked || filepath.Ext(name) == ".log") { // or else it has just been removed
				room -= info.Size()
			}
			return nil
		}))
	}
	if err == nil && room < 0 {
		return errNoRoom
	}
	return err
}

// WithinRoom runs a job that writes to the disk of a running node's directory, and leaves the node as much room as a backup does.
// It refuses one that is known to need more, and cancels one that turns out to.
func WithinRoom(ctx context.Context, dir string, atLeast int64, job func(context.Context) error) error {
	return withinRoom(ctx, func() (int64, error) { return freeRoom(dir) }, atLeast, job)
}

func withinRoom(ctx context.Context, free func() (int64, error), atLeast int64, job func(context.Context) error) error {
	const lookEvery, megabyte = 2 * time.Millisecond, 1_000_000
	room, err := free()
	if err != nil {
		return err
	}
	crowded := fmt.Errorf("this would take room that the running node needs: it writes over %d MB, and may take %d MB of the %d MB that are free: %w",
		atLeast/megabyte, (room-nodesShare(room))/megabyte, room/megabyte, syscall.ENOSPC)
	if room-atLeast < nodesShare(room) {
		return crowded
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for tick := time.Tick(lookEvery); ctx.Err() == nil; <-tick {
			if left, err := free(); err == nil && left < nodesShare(room) {
				cancel(crowded)
			}
		}
	}()
	if err := job(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// Save copies a running node's backup to w, which is a file in dir.
func Save(h *home.Home, dir string, w io.Writer, backup io.Reader) error {
	room := int64(math.MaxInt64)
	if slices.ContainsFunc(append(databases(h), h.Dir, h.Data()), func(own string) bool { return onOneDisk(own, dir) }) {
		var err error
		if room, err = spareRoom(dir); err != nil {
			return err
		}
	}
	return copyWithin(room, w, backup)
}

func copyWithin(room int64, w io.Writer, r io.Reader) error {
	copied, err := io.Copy(w, io.LimitReader(r, room))
	if err == nil && copied == room {
		return errNoRoom
	}
	return err
}
