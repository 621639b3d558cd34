package order

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

var diskConfig = Config{Dir: "log", Logger: slog.New(slog.DiscardHandler), Watch: unwatched{}}

const joinedAt = 20

// live takes a disk through signing, blocks, flushes, pruning, a restart and a
// join. It tells promise of each height whose signature it could now send.
func live(fs vfs.FS, promise func(signed int64)) error {
	d, err := openDisk(diskConfig, fs)
	for height := int64(1); height <= 6 && err == nil; height++ {
		fmt.Fprint(d, "note ", height)
		if err := d.sync(); err != nil {
			return err
		}
		promise(height)
		err = d.appendBlock(bytes.Repeat([]byte{byte(height)}, 1<<(2*height))) // some in tables, some apart
		switch height {
		case 2, 5:
			err = errors.Join(err, d.attempt(d.db.Flush))
		case 3:
			if err = errors.Join(err, d.close()); err == nil {
				d, err = openDisk(diskConfig, fs)
			}
		case 4:
			err = errors.Join(err, d.prune(3))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(d.startAt(joinedAt, []byte{joinedAt}), d.close())
}

// checkRemains expects a prefix of what live wrote, with all that it promised.
func checkRemains(fs vfs.FS, promised int64) error {
	d, err := openDisk(diskConfig, fs)
	if err != nil {
		return err
	}
	defer d.close()
	notes, err := d.readNotes()
	noted := d.head
	if len(notes) > 0 {
		noted++
	}
	if err != nil || noted < promised || len(notes) > 0 && string(notes) != fmt.Sprint("note ", noted) {
		return fmt.Errorf("it promised height %d, and has block %d and the notes %q: %v", promised, d.head, notes, err)
	}
	if base := d.base.Load(); base != 1 && base != 3 && base != joinedAt {
		return fmt.Errorf("its first block is %d", base)
	}
	for height := d.base.Load(); height <= d.head; height++ {
		if block, err := d.block(height); err != nil || block[0] != byte(height) {
			return fmt.Errorf("block %d is %x: %v", height, block, err)
		}
	}
	return nil
}

// The power fails just before each write in turn, and keeps none, half or all
// of what was not synced.
func TestPowerLossAtEachWriteKeepsWhatWasPromised(t *testing.T) {
	t.Parallel()
	type crash struct {
		disk     vfs.FS
		promised int64
	}
	var mu sync.Mutex
	var crashes []crash
	var promised atomic.Int64
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	err := live(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for kept := 0; kept <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; kept += 50 {
			before := promised.Load()
			crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}), before})
		}
		return nil
	})), promised.Store)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(len(crashes), "crashes")
	for i, c := range crashes {
		if err := checkRemains(c.disk, c.promised); err != nil {
			t.Fatalf("crash %d: %v", i, err)
		}
	}
}

// Large blocks are kept outside Pebble's tables, and pruning must reach them there.
func TestPruningFreesTheDisk(t *testing.T) {
	virtual.Parallel(t, testPruningFreesTheDisk)
}

func testPruningFreesTheDisk(t *testing.T) {
	d, err := openDisk(diskConfig, vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	const blocks, size = 100, 64 << 10
	for height := 1; height <= blocks; height++ {
		if err = errors.Join(err, d.appendBlock(bytes.Repeat([]byte{byte(height)}, size))); height%10 == 0 {
			err = errors.Join(err, d.db.Flush())
		}
	}
	err = errors.Join(err, d.prune(blocks-9), d.db.Compact(t.Context(), key(blockPrefix), key(blockPrefix+1), false))
	last, failed := d.block(blocks)
	if err = errors.Join(err, failed); err != nil || !bytes.Equal(last, bytes.Repeat([]byte{blocks}, size)) {
		t.Fatalf("the last block has %d bytes: %v", len(last), err)
	}
	if kept := d.db.Metrics().BlobFiles.LiveSize; kept < 10*size || kept > 20*size {
		t.Errorf("%d bytes are kept for ten blocks of %d", kept, size)
	}
}

func TestADiskThatFillsAtEachWriteSaysSo(t *testing.T) {
	t.Parallel()
	for room := int64(0); ; room++ {
		var writes, promised atomic.Int64
		disk := vfs.NewCrashableMem()
		err := live(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		})), promised.Store)
		if err == nil {
			t.Log(room, "failures")
			return
		}
		if !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "make room") {
			t.Fatalf("after %d writes: %v", room, err)
		}
		if err := checkRemains(disk.CrashClone(vfs.CrashCloneCfg{}), promised.Load()); err != nil {
			t.Fatalf("after %d writes: %v", room, err)
		}
	}
}

// The disk has room for the log, and none for the copy that a backup makes of its newest files.
func TestABackupThatFindsNoRoomReturns(t *testing.T) {
	c := newCluster(t, 4)
	c.disks[0] = errorfs.Wrap(c.disks[0], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "staging") {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.run().order(0)
	node := c.nodes[0]
	returns := func(f func() error) bool {
		done := make(chan error, 1)
		go func() { done <- f() }()
		select {
		case <-done:
			return true
		case <-time.After(10 * time.Second):
			return false
		}
	}
	if !returns(func() error { return node.Backup("/staging") }) {
		t.Errorf("Backup has not returned after 10 s; the log says: %v", node.Err())
	}
	if node.Backup("/staging") == nil {
		t.Error("a backup that found no room succeeded")
	}
	c.order(0)
	if !returns(node.Close) {
		t.Error("nor has Close, so the node neither works nor ends")
	}
	c.nodes[0] = nil
}
