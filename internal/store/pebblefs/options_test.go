package pebblefs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// open makes a database in "db", on a disk that fails the nth sync of the directories of one name, but for a number. It counts those down.
func open(dir string, nth *atomic.Int64) (*pebble.DB, error) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.TrimRight(op.Path, "0123456789") == dir && nth.Add(-1) == 0 {
			return &os.PathError{Op: "sync", Path: dir, Err: syscall.EIO}
		}
		return nil
	}))
	return pebble.Open("db", Options(fs, "db", func(err error) error { return err }))
}

func TestAFailedSyncOfTheDirectoryEndsWithAMessage(t *testing.T) {
	const variable = "TALLYHALL_TEST_FAILING_SYNC"
	var nth atomic.Int64
	if n, err := strconv.ParseInt(os.Getenv(variable), 10, 64); err == nil {
		nth.Store(n)
		_, err := open("db", &nth)
		fmt.Println(err)
		return
	}
	for n := 1; n <= 6; n++ { // A new database moves its first markers among these.
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), fmt.Sprint(variable, "=", n))
		said, _ := child.CombinedOutput()
		if !strings.Contains(string(said), syscall.EIO.Error()) || strings.Contains(string(said), "panic") {
			t.Errorf("at sync %d: %.300s", n, said)
		}
	}
}

func TestAFailedSyncOfABackupIsAnError(t *testing.T) {
	var nth atomic.Int64
	db, err := open("copy", &nth)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for n := int64(1); ; n++ {
		nth.Store(n)
		err := Checkpoint(db, fmt.Sprint("copy", n))
		if nth.Load() > 0 {
			if err != nil {
				t.Errorf("on a sound disk: %v", err)
			}
			return
		} else if !errors.Is(err, syscall.EIO) {
			t.Fatalf("at sync %d: %v", n, err)
		}
	}
}
