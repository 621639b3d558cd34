package custody

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// accused returns a validator whose store has one block, and is marked as damaged.
func accused(t *testing.T) *home.Home {
	h := &home.Home{Dir: t.TempDir(), Genesis: &home.Genesis{}}
	h.Genesis.Seal, _, _ = seal.Deal(4, rand.Reader)
	s, err := store.Open(vfs.Default, h.StoreDir())
	must(t, err)
	must(t, errors.Join(s.Write(store.Block{Level: store.Level{Height: 1, Leaves: []record.Digest{{1}}}}), s.Close()))
	must(t, MarkDamaged(&durable.Damage{Dir: h.StoreDir(), Cause: os.ErrClosed}))
	return h
}

func TestOnlyASoundStoreIsTakenBack(t *testing.T) {
	for _, sound := range []bool{true, false} {
		h := accused(t)
		if files, _ := filepath.Glob(h.StoreDir() + "/segments/*"); !sound {
			must(t, os.Truncate(files[0], 30))
		}
		must(t, errors.Join(SetStoreAside(h), os.Mkdir(h.StoreDir(), 0o700)))
		must(t, Settle(t.Context(), h, slog.New(slog.DiscardHandler)))
		if reach, err := reachOf(h.StoreDir()); err != nil || (reach.Applied == 1) != sound || len(marked(h)) > 0 || Copies(h) != 1 {
			t.Errorf("sound %v: the store in use has %+v, %v, and %d are aside", sound, reach, err, Copies(h))
		}
	}
}

func TestWhatWasSetAsideBeforeARecoveryIsKept(t *testing.T) {
	h := accused(t)
	must(t, errors.Join(SetStoreAside(h), DropDamaged(h, time.Now().Add(time.Hour))))
	if kept, _ := filepath.Glob(h.Data() + "/kept/store-*/segments/*"); len(kept) == 0 {
		t.Error("it was deleted")
	}
}

func TestThereIsNoBackupOfMissingOrDamagedData(t *testing.T) {
	for _, h := range []*home.Home{accused(t), {Dir: t.TempDir()}} {
		must(t, os.MkdirAll(h.Data(), 0o700))
		must(t, os.WriteFile(filepath.Join(h.Dir, home.KeysFile), []byte("{}"), 0o600))
		must(t, h.Archive(io.Discard, h.Data()))
		if BackUpClosed(t.Context(), h, Earlier{}, io.Discard) == nil {
			t.Error("it was saved")
		}
	}
}

func TestALinkedStoreStaysOnItsDisk(t *testing.T) {
	for _, crash := range []string{"", leaving, returning} {
		h, disk := accused(t), filepath.Join(t.TempDir(), "disk")
		must(t, errors.Join(os.Rename(h.StoreDir(), disk), os.Symlink(disk, h.StoreDir())))
		if crash != "" {
			must(t, move(filepath.Join(disk, "segments"), filepath.Join(disk, home.DamagedDir, crash, "segments")))
		}
		must(t, Settle(t.Context(), h, slog.New(slog.DiscardHandler)))
		if reach, err := reachOf(h.StoreDir()); err != nil || reach.Applied != 1 {
			t.Fatalf("after a crash while %q, the store in use has %+v, %v", crash, reach, err)
		}
		must(t, errors.Join(SetStoreAside(h), DropDamaged(h, time.Unix(1, 0))))
		left, err := os.ReadDir(disk)
		if link, _ := os.Readlink(h.StoreDir()); link != disk || err != nil || len(left) > 0 {
			t.Errorf("the store is now at %q, and its disk has %v, %v", link, left, err)
		}
	}
}

func TestABackupStopsShortOfTheNodesRoom(t *testing.T) {
	var file bytes.Buffer
	if err := copyWithin(10, &file, strings.NewReader("more than ten bytes")); !errors.Is(err, syscall.ENOSPC) || file.Len() > 10 {
		t.Errorf("it wrote %d bytes, and gave %v", file.Len(), err)
	}
	h := accused(t)
	must(t, CheckRoomToStage(h))
	usage, err := vfs.Default.GetDiskUsage(h.Dir)
	sparse := filepath.Join(h.StoreDir(), "000009.log")
	must(t, errors.Join(err, os.WriteFile(sparse, nil, 0o600), os.Truncate(sparse, int64(usage.TotalBytes))))
	if err := CheckRoomToStage(h); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("with more to copy than the disk holds: %v", err)
	}
}
