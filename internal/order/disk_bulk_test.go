package order

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// largeBlock returns a commit, two parts that are to be noted, and one that is not.
func largeBlock(height int64) [][]byte {
	pieces, random := [][]byte{make([]byte, 10), make([]byte, bulkBytes), make([]byte, 99), make([]byte, 7)}, rand.NewChaCha8([32]byte{byte(height)})
	for _, piece := range pieces {
		random.Read(piece)
	}
	return pieces
}

func noteLargeBlock(d *disk, height int64) (pieces [][]byte, err error) {
	pieces = largeBlock(height)
	for _, part := range pieces[1:3] {
		err = errors.Join(err, d.notePart(part, func() error { _, err := fmt.Fprintf(d, "part %s", part); return err }))
		if height%2 == 0 {
			d.writeAhead()
		}
	}
	return pieces, errors.Join(err, d.sync())
}

// liveLarge is live with large blocks. It promises two steps for each height: the notes, and then the block.
func liveLarge(fs vfs.FS, promise func(steps int64)) error {
	d, err := openDisk(diskConfig, fs)
	for height := int64(1); height <= 4 && err == nil; height++ {
		var pieces [][]byte
		if pieces, err = noteLargeBlock(d, height); err != nil {
			return err
		}
		promise(2*height - 1)
		if err = d.appendBlock(pieces...); err != nil {
			return err
		}
		promise(2 * height)
		if height == 3 {
			err = d.prune(3)
		}
	}
	if err != nil {
		return err
	}
	return d.close()
}

func checkLargeRemains(cfg Config, fs vfs.FS, promised int64) error {
	d, err := openDisk(cfg, fs)
	if err != nil {
		return err
	}
	defer d.close()
	for height := d.base.Load(); height <= d.head; height++ {
		if block, err := d.block(height); !bytes.Equal(block, slices.Concat(largeBlock(height)...)) {
			return fmt.Errorf("block %d is not as it was written: %w", height, err)
		}
	}
	notes, err := d.readNotes()
	steps, next := 2*d.head, largeBlock(d.head+1)
	if string(notes) == fmt.Sprintf("part %spart %s", next[1], next[2]) {
		steps++
	} else if len(notes) > 0 {
		return errors.New("the notes are not as they were written")
	}
	if err == nil && steps < promised {
		return fmt.Errorf("it promised %d steps, and has %d", promised, steps)
	}
	return err
}

func TestPowerLossAtEachWriteKeepsLargeBlocks(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var promised atomic.Int64
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	err := liveLarge(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for kept := 0; kept <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; kept += 50 {
			before := promised.Load()
			if err := checkLargeRemains(diskConfig, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}), before); err != nil {
				t.Errorf("before %v, keeping %d%%: %v", op, kept, err)
			}
		}
		return nil
	})), promised.Store)
	if left, _ := disk.List(filepath.Join(diskConfig.Dir, bulkDir)); err != nil || len(left) != 2 {
		t.Errorf("two blocks are left, and the files %v: %v", left, err)
	}
}

func TestADiskThatFillsWithLargeBlocksSaysSo(t *testing.T) {
	t.Parallel()
	for room := int64(0); ; room++ {
		var writes, promised atomic.Int64
		disk := vfs.NewCrashableMem()
		err := liveLarge(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) > room {
				return syscall.ENOSPC
			}
			return nil
		})), promised.Store)
		if err == nil {
			return
		} else if !strings.Contains(err.Error(), "make room") {
			t.Fatalf("after %d writes: %v", room, err)
		}
		if err := checkLargeRemains(diskConfig, disk.CrashClone(vfs.CrashCloneCfg{}), promised.Load()); err != nil {
			t.Fatalf("after %d writes: %v", room, err)
		}
	}
}

func TestABackupHasLargeBlocksAndDamageToThemIsCalledDamage(t *testing.T) {
	virtual.Parallel(t, testABackupHasLargeBlocksAndDamageToThemIsCalledDamage)
}

func testABackupHasLargeBlocksAndDamageToThemIsCalledDamage(t *testing.T) {
	cfg := diskConfig
	cfg.Dir = t.TempDir()
	d, err := openDisk(cfg, vfs.Default)
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	pieces, err := noteLargeBlock(d, 1)
	err = errors.Join(err, d.appendBlock(pieces...))
	_, failed := noteLargeBlock(d, 2)
	backup := t.TempDir()
	if err = errors.Join(err, failed, d.backup(backup)); err != nil {
		t.Fatal(err)
	}
	if from, err := d.fitting(bulkBytes); from != 2 {
		t.Errorf("blocks from %d fit in less than the first: %v", from, err)
	}
	files, _ := d.bulk.list()
	for name, harm := range map[string]func(path string) error{
		"none":          nil,
		"it is missing": os.Remove,
		"it is short":   func(path string) error { return os.Truncate(path, bulkBytes) },
		"a flipped bit": func(path string) error {
			data, err := os.ReadFile(path)
			data[len(data)/2] ^= 1
			return errors.Join(err, os.WriteFile(path, data, 0o600))
		},
	} {
		for _, file := range files[:2] {
			cfg.Dir = t.TempDir()
			err := os.CopyFS(cfg.Dir, os.DirFS(backup))
			if harm != nil {
				err = errors.Join(err, harm(filepath.Join(cfg.Dir, bulkDir, file.name())))
			}
			err = errors.Join(err, checkLargeRemains(cfg, vfs.Default, 3))
			if _, damaged := errors.AsType[*durable.Damage](err); damaged != (harm != nil) || damaged != (err != nil) {
				t.Errorf("%s, in %s: %v", name, file.name(), err)
			}
		}
	}
}

func TestLargeBlocksAreWrittenOnceAndSurvivePowerLosses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	for i := range 4 {
		entry := strings.Repeat(fmt.Sprint(i), 300<<10)
		for _, e := range []string{entry, entry + " and another, which may be under way"} {
			if err := c.nodes[i].Append([]byte(e)); err != nil {
				t.Fatal(err)
			}
			c.find(i, entry)
		}
		block := c.find(i, entry)
		c.block(block.Proposer, block.Height)
		if value, err := c.nodes[block.Proposer].disk.get(key(blockPrefix, int64(block.Height))); err != nil || len(value) > 4<<10 {
			t.Errorf("Pebble has %d bytes of the block: %v", len(value), err)
		}
		c.busy(c.all()...)
		history := c.agree(i)
		c.cutPower(c.all()...)
		c.run().keeps(i, history)
	}
	c.agree(c.all()...)
}

func TestSeamALargeBlockIsReplayedFromItsFile(t *testing.T) {
	virtual.Parallel(t, testSeamALargeBlockIsReplayedFromItsFile)
}

func testSeamALargeBlockIsReplayedFromItsFile(t *testing.T) {
	s := newScript(t)
	s.victim.signer.clearAbove(0)
	id := s.propose(0, strings.Repeat("x", 2*bulkBytes))
	s.ownVote()
	s.restart()
	if files, err := s.victim.disk.bulk.list(); len(files) != 1 || !s.victim.consensus.GetRoundState().ProposalBlock.HashesTo(id.Hash) {
		t.Errorf("consensus lacks the block, or the files are %v: %v", files, err)
	}
}
