package e2e

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/archive"
	"github.com/tallyhall/tallyhall/internal/upgrade"
)

// No earlier release had an archive, so the test moves the old history there itself. Validator 2 has none, and keeps its segments.
func TestAnUpgradeReadsTheArchiveAndRewritesNoResult(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-4")
	folder, nodes := n.path("archive"), n.Cluster.Nodes
	n.check(os.Mkdir(folder, 0o700))
	for _, v := range []int{0, 1, 3} {
		n.archiveAll(nodes[v].Home, folder)
	}
	before := packsIn(folder)

	n.check(os.Rename(folder, folder+".away"))
	n.run("upgrade --dry-run --dir node0", "error: its archive is unavailable")
	n.check(os.Rename(folder+".away", folder))
	n.keepsTheBookAndItsMoves()

	after := packsIn(folder)
	maps.DeleteFunc(before, func(name string, was os.FileInfo) bool { return os.SameFile(was, after[name]) })
	if len(before) > 0 {
		t.Errorf("%d packs have been written again", len(before))
	}
	segments, _ := filepath.Glob(filepath.Join(upgrade.OldData(nodes[2].Home), "store", "segments", "results-*"))
	for _, old := range segments {
		was, wasErr := os.Stat(old)
		is, err := os.Stat(filepath.Join(nodes[2].Home.StoreDir(), "segments", filepath.Base(old)))
		if errors.Join(wasErr, err) != nil || !os.SameFile(was, is) {
			t.Errorf("%s was not kept as it is: %v", old, err)
		}
	}
	if len(segments) == 0 {
		t.Error("the specimen has no segment")
	}
}

func packsIn(folder string) map[string]os.FileInfo {
	packs := map[string]os.FileInfo{}
	names, _ := filepath.Glob(filepath.Join(folder, "*", "packs", "*"))
	for _, name := range names {
		packs[name], _ = os.Stat(name)
	}
	return packs
}

// archiveAll moves all that is below a stopped validator's checkpoint.
func (n *oldNetwork) archiveAll(h *home.Home, folder string) {
	h.Settings.Archive = &archive.Config{Dir: folder, Keep: config.Duration(2 * time.Second)}
	s, err := store.Open(vfs.Default, h.StoreDir())
	n.check(errors.Join(err, h.SaveSettings()))
	s.Archive, err = h.OpenArchive("test")
	n.check(err)
	mover := store.Mover{Store: s, Key: h.Keys.Signing, Keep: h.Settings.Archive.Kept()}
	checkpoint, _ := s.Shelf.Saved()
	for more := true; more; {
		more, err = mover.Copy(n.ctx, checkpoint)
		_, dropErr := mover.Drop(n.ctx, time.Now().AddDate(100, 0, 0))
		n.check(errors.Join(err, dropErr))
	}
	if s.Dropped() == 0 {
		n.Fatal("no result has left the disk")
	}
	n.check(s.Close())
}
