package custody

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

// A node stops if one write finds no room. So a backup leaves it half of the room that it had, or this much if that is less.
const ampleRoom = 1 << 30

var errNoRoom = fmt.Errorf("the backup would take room that the node needs: %w", syscall.ENOSPC)

// spareRoom returns how much a backup may take of the disk that a directory is on.
func spareRoom(dir string) (int64, error) {
	usage, err := vfs.Default.GetDiskUsage(dir)
	room := int64(usage.AvailBytes)
	return room - min(room/2, ampleRoom), err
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
