package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// Every peer still has all that the hall needs of the lost pack.
func TestAWipedNodeRejoinsThoughTheOnlyArchiveHasLostAPack(t *testing.T) {
	known.Long(t)
	known.Bug(t, "ST-73", "has not rejoined")
	n := start(t)
	v, folder := n.Cluster.Nodes, n.archiveFolder()
	n.useArchive(archive.Config{Dir: folder})
	n.ask(1)
	n.agree(0)
	n.dropAll(0, 1, 2, 3)
	n.prunePast(0, 1, 2)
	packs, _ := filepath.Glob(filepath.Join(folder, "*", "packs", "000000000000-*"))
	n.must(errors.Join(os.Remove(packs[0]), v[3].Wipe()))
	for _, peer := range v[:3] { // which may have the pack in its cache
		peer.Kill()
	}
	n.must(n.Cluster.Start())

	const turnsEach = 50
	hasRejoined := func() bool { return n.said(3, "installing a snapshot") > 0 }
	n.await("a snapshot", func() bool { return hasRejoined() || n.said(3, "no snapshot yet") > 3*turnsEach })
	if !hasRejoined() {
		t.Errorf("it has not rejoined, after %d turns of each donor: %s", turnsEach, n.lastLoggedLineWith(3, "the archive cannot give"))
	}
}
