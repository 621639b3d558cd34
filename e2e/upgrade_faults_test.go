package e2e

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/upgrade"
)

const withoutThree = "upgrade shared --without 3 --dir "

func TestAnUpgradeOutlastsARebootBeforeConsent(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-3")
	n.killOncePosted(withoutThree+"node2", "holding-2.json")
	others := []*terminal{n.begin(withoutThree+"node0", ""), n.begin(withoutThree+"node1", "")}
	n.awaitPosted("plan.json")
	n.reboot("node2")
	n.run(withoutThree+"node2", "Upgraded")
	for _, other := range others {
		other.ends("Upgraded")
	}
}

func TestALatecomerHelpsToStartTheUpgradedLog(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-3")
	late := n.Cluster.Node(3).Home
	n.check(order.Found(late.MarkFile(), late.Keys.Signing.Public().(ed25519.PublicKey))) // A specimen has no marks.
	n.all("upgrade shared --without 3", "Upgraded", "node0", "node1", "node2")
	n.run("upgrade shared --dir node3", "will get the state from them")
	n.startOnly(0, 1, 3)
}

func TestABackupFromBeforeAnUpgradeCatchesUp(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-2")
	n.all("upgrade shared", "Upgraded", "node0", "node1", "node2", "node3")
	n.startOnly(0, 1, 2, 3)
	restored := n.Cluster.Node(3)
	n.Cluster.Node(2).Kill() // The log now needs its vote.
	n.all("emergency resume demo", "in force", "node0", "node1", "node3")
	n.startOnly(2)
	restored.Kill()
	n.restoreAsRules2Did(restored)
	n.run("upgrade shared --dir node3", "will get the state from them")
	n.startOnly(3)
	n.all("emergency resume acme", "in force", "node0", "node1", "node3")
}

// restoreAsRules2Did puts the old data back, and writes the mark as a release would that knew no planned recoveries.
func (n *oldNetwork) restoreAsRules2Did(node *cluster.Node) {
	h := node.Home
	n.check(os.Rename(upgrade.OldData(h), n.path("backup")))
	n.check(os.RemoveAll(h.Data()))
	n.check(os.Rename(n.path("backup"), h.Data()))
	lines := slices.Collect(bytes.Lines(n.read(h.MarkFile())))
	mark, _, _ := bytes.Cut(lines[len(lines)-1], []byte(" "))
	mark = bytes.ReplaceAll(mark, []byte(`,"planned":true`), nil)
	sum := sha256.Sum256(mark)
	n.check(os.WriteFile(h.MarkFile(), fmt.Appendf(nil, "%s %x\n", mark, sum[:8]), 0o600))
}

func TestAnUpgradeLeavesLinkedDataOnItsDisk(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-3")
	h, disk := n.Cluster.Node(0).Home, n.path("disk")
	before := n.contents(h.Data())
	n.check(os.Mkdir(disk, 0o700))
	for _, name := range []string{"store", "log"} {
		n.check(os.Rename(filepath.Join(h.Data(), name), filepath.Join(disk, name)))
		n.check(os.Symlink(filepath.Join("..", "..", "disk", name), filepath.Join(h.Data(), name)))
	}
	inner := filepath.Join(h.StoreDir(), "elsewhere")
	n.check(os.Symlink(t.TempDir(), inner))
	n.run(withoutThree+"node0", "error: is another disk, or a link to one")
	n.check(os.Remove(inner))

	n.run("upgrade --dry-run --dir node0", "can be upgraded")
	n.all("upgrade shared --without 3", "Upgraded", "node0", "node1", "node2")
	if !maps.Equal(n.contents(upgrade.OldData(h)), before) {
		t.Error("the old data is not as it was")
	}
	for _, old := range append(upgrade.OldLinkedData(h), upgrade.OldData(h)) {
		n.check(os.RemoveAll(old))
	}
	left, _ := filepath.Glob(filepath.Join(disk, "*"))
	log, _ := os.Readlink(h.LogDir())
	store, _ := os.Readlink(h.StoreDir())
	if !slices.Equal(left, []string{log, store}) {
		t.Errorf("the other disk has %v, and the links lead to %q and %q", left, log, store)
	}
	n.startOnly(0, 1, 2)
}

func (n *oldNetwork) startOnly(validators ...int) {
	n.Helper()
	for _, v := range validators {
		n.check(n.Cluster.Node(v).Start())
	}
	for _, v := range validators {
		n.check(n.Cluster.Node(v).WaitReady(n.ctx))
	}
}

func TestAnUpgradeRefusesWhileAStoreIsSetAside(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-3")
	h := n.Cluster.Node(0).Home
	n.check(os.Mkdir(filepath.Join(h.Data(), "damaged"), 0o700))
	n.check(os.Rename(h.StoreDir(), filepath.Join(h.Data(), "damaged", "store-1")))
	n.run("upgrade --dry-run --dir node0", "error: has been set aside")
	n.run("upgrade shared --dir node0", "error: has been set aside")
}

// What these wrote as root, the node could not read.
func TestAnUpgradeOrARecoveryIsRefusedToAnotherUser(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-3")
	if filepath.WalkDir(n.path("node0"), func(path string, _ os.DirEntry, _ error) error { return os.Chown(path, os.Geteuid()+1, -1) }) != nil {
		t.Skip("only root could write in another's directory")
	}
	for _, command := range []string{"upgrade --dry-run", "recover shared", "keys decrypt", "upgrade shared"} {
		n.run(command+" --dir node0", "error: belongs to another user")
	}
}

// A node stops if one write finds no room. This test stands in for the node, and holds its lock.
func TestATrialOfAnUpgradeLeavesARunningNodeItsRoom(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-3")
	h := n.Cluster.Nodes[0].Home
	lock, err := h.Lock()
	n.check(err)
	defer lock.Close()
	n.run("upgrade --dry-run --dir node0", "This was a dry run")

	usage, err := vfs.Default.GetDiskUsage(h.Dir)
	n.check(err)
	sparse := filepath.Join(h.StoreDir(), "the-last-file")
	n.check(os.WriteFile(sparse, nil, 0o600))
	n.check(os.Truncate(sparse, int64(usage.TotalBytes)))
	n.check(syscall.Mknod(filepath.Join(h.StoreDir(), "socket"), syscall.S_IFSOCK|0o600, 0)) // A trial that copied would fail here, and not fill this disk.
	n.run("upgrade --dry-run --dir node0", "error: room that the running node needs")
}
