package order

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// Whatever befalls a file, the disk gives each block as it was written or not at
// all. It never fails in a way that its owner would take for a disk that is full.
func TestDamageToAnyFileOfTheLogIsCalledDamage(t *testing.T) {
	t.Parallel() // So it runs after the tests that have one thread: the damaged stores that it leaves open keep a thread busy.
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(dir string) (*disk, error) {
		return openDisk(Config{Dir: dir, Logger: slog.New(slog.DiscardHandler), Watch: unwatched{}}, vfs.Default)
	}
	content := func(height int64) []byte { return bytes.Repeat([]byte{byte(height)}, 100*int(height)) }
	sound := t.TempDir()
	d, err := open(sound)
	check(err)
	for height := int64(1); height <= 25; height++ {
		check(errors.Join(d.appendBlock(content(height)), d.sync()))
		if height%10 == 0 {
			check(d.db.Flush())
		}
	}
	check(d.close())

	random := rand.New(rand.NewPCG(1, 2))
	files, _ := os.ReadDir(filepath.Join(sound, "blocks"))
	for _, file := range files {
		for try := range 24 {
			dir := t.TempDir()
			check(os.CopyFS(dir, os.DirFS(sound)))
			path := filepath.Join(dir, "blocks", file.Name())
			harmed, _ := os.ReadFile(path)
			if len(harmed) == 0 {
				break
			} else if try == 0 {
				harmed = harmed[:len(harmed)/2]
			} else {
				harmed[random.IntN(len(harmed))] ^= 1 << random.IntN(8)
			}
			check(os.WriteFile(path, harmed, 0o600))

			d, err := open(dir)
			for height := int64(1); err == nil && height <= d.height(); height++ {
				var block []byte
				block, err = d.block(height)
				if errors.Is(err, ErrPruned) || errors.Is(err, pebble.ErrNotFound) { // which readBlock calls damage
					err = nil
				} else if err == nil && !bytes.Equal(block, content(height)) {
					t.Errorf("%s, try %d: block %d has changed", file.Name(), try, height)
				}
			}
			if err == nil {
				check(d.close())
			} else if _, damaged := errors.AsType[*durable.Damage](err); !damaged {
				t.Errorf("%s, try %d: %v", file.Name(), try, err)
			}
		}
	}
}

// One read fails as the log is opened, at each read in turn. The log must not start, or else know where its blocks begin.
// If it believes that they begin at 1, the first look at a pruned one has it thrown away as damaged.
func TestAFailedReadAtTheStartIsNotSwallowed(t *testing.T) {
	cfg, fs := Config{Dir: "/log", Logger: slog.New(slog.DiscardHandler), Watch: unwatched{}}, vfs.NewCrashableMem()
	d, err := openDisk(cfg, fs)
	if err != nil {
		t.Fatal(err)
	}
	for range 2000 {
		err = errors.Join(err, d.appendBlock(bytes.Repeat([]byte{1}, 500)))
	}
	if err = errors.Join(err, d.prune(1000), d.db.Flush(), d.close()); err != nil {
		t.Fatal(err)
	}
	for failing := range int64(40) {
		var reads atomic.Int64
		d, err := openDisk(cfg, errorfs.Wrap(fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && reads.Add(1) == failing+1 {
				return syscall.EIO
			}
			return nil
		})))
		if err != nil {
			continue
		}
		if base := d.base.Load(); base != 1000 && d.fate.Err() == nil {
			t.Errorf("read %d failed, and the log is open with blocks from %d, where they begin at 1000", failing+1, base)
		}
		_ = d.close()
	}
}
