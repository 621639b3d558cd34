package doctor

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

const (
	gigabyte   = 1e9
	littleRoom = 10 * gigabyte
	noRoom     = gigabyte

	syncs    = 9
	slowSync = 50 * time.Millisecond // every block waits for several
)

func checkDisk(h *home.Home) Finding {
	dir := h.Data()
	if _, err := os.Stat(dir); errors.Is(err, os.ErrNotExist) {
		dir = h.Dir // It has yet to run.
	}
	var disk syscall.Statfs_t
	took, err := timeSyncs(dir)
	if err = errors.Join(err, syscall.Statfs(dir, &disk)); err != nil {
		return found(Failure, "give the validator a directory that it can write", "%v", err)
	}
	return judgeDisk(float64(disk.Bavail)*float64(disk.Bsize), took)
}

func judgeDisk(free float64, sync time.Duration) Finding {
	const makeRoom = "make room, move history to an archive, or lower keep_log and keep_records"
	verdict, fix := OK, ""
	switch {
	case free < noRoom:
		verdict, fix = Failure, makeRoom
	case free < littleRoom:
		verdict, fix = Warning, makeRoom
	case sync > slowSync:
		verdict, fix = Warning, "use a faster disk"
	}
	return found(verdict, fix, "%.1f GB free, and a synced write takes %s", free/gigabyte, sync.Round(10*time.Microsecond))
}

// timeSyncs returns the median time to make a small write durable.
func timeSyncs(dir string) (time.Duration, error) {
	f, err := os.CreateTemp(dir, "doctor-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	var times [syncs]time.Duration
	for i := range times {
		began := time.Now()
		_, err := f.Write(make([]byte, 4096))
		if err = errors.Join(err, f.Sync()); err != nil {
			return 0, err
		}
		times[i] = time.Since(began)
	}
	slices.Sort(times[:])
	return times[syncs/2], nil
}
