package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// This follows what docs/OPERATING.md says of a stolen key, a missed change, an
// old backup and a new address. In the end the log and the seal need all of them.
func TestOperatorsRecoverFromMishaps(t *testing.T) {
	sideBySide(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	d := start(t)
	c, f := d.Cluster, founders{lab: lab{t, d, ctx}, root: d.Cluster.Dir}
	robbed, absent, restored, moved := c.Node(0), c.Node(1), c.Node(2), c.Node(3)
	defer robbed.Stop()
	backup, err := os.ReadFile(filepath.Join(restored.Home.Dir, "keys.json"))
	f.check(err)
	places, err := cluster.Loopback(2, 0)
	f.check(err)

	// Two tries are signed, and the log takes the second.
	abandoned, _, err := c.Change(t.Context(), cluster.Change{Remove: []int{robbed.Index}})
	f.check(err)
	first, fresh, err := c.Change(t.Context(), cluster.Change{
		Replace: map[int]cluster.Newcomer{robbed.Index: {Member: c.Genesis.Hall.Members[0], Place: places[0]}},
		Absent:  []int{robbed.Index, absent.Index},
		Settings: func(v int, s *home.Settings) {
			s.Web, s.Model = server.WebConfig(d.Info.World, v), server.ModelConfig(d.Info.World, v)
		},
	})
	f.check(err)
	f.run("change status "+first.Dir, "replace the keys of node0000")
	f.run("change submit "+first.Dir+" --node "+moved.URL, "Epoch 1 has begun")
	f.run("change submit "+abandoned.Dir+" --node "+moved.URL, "error: epoch 1")
	<-robbed.Exited()
	f.run("node --dir node0", "error: its keys have been replaced")
	c.Admit(first, fresh)
	f.check(c.Start())
	f.check(c.WaitReady(ctx))

	step := func(folder *founding.Folder, n *cluster.Node, want string) {
		f.Helper()
		f.run(fmt.Sprintf("change step %s --charter %s --dir %s", folder.Dir, folder.ID, n.Home.Dir), want)
	}
	f.awaitEpoch(1)
	f.run("doctor --dir node1", "error: it has no share of the seal's key in epoch 1")
	step(abandoned, absent, "error: epoch 1 has begun by another change")
	step(first, absent, "holds its share of epoch 1")
	f.run("doctor --dir node1", "one of 7 in epoch 1, and holds its share")

	second, _, err := c.Change(t.Context(), cluster.Change{
		Move: map[int]string{moved.Index: places[1].Peer}, Set: map[string]string{"appeal_window": "1s"},
	})
	f.check(err)
	f.run("change status "+second.Dir, "set appeal_window from 8s to 1s")
	f.run("change submit "+second.Dir+" --node "+absent.URL, "Epoch 2 has begun")
	f.awaitEpoch(2)
	moved.Stop()

	f.check(restored.Wipe())
	f.check(os.RemoveAll(filepath.Join(restored.Home.Dir, "shares")))
	f.check(os.Remove(filepath.Join(restored.Home.Dir, "epochs.json")))
	f.check(os.WriteFile(filepath.Join(restored.Home.Dir, "keys.json"), backup, 0o600))
	step(second, restored, "error: step in the folder of the last change first")
	step(first, restored, "holds its share of epoch 1")
	step(second, restored, "holds its share of epoch 2")
	f.check(c.Start())
	f.check(c.WaitReady(ctx))

	// Five of seven are left, and one of those cannot seal.
	c.Node(4).Stop()
	c.Node(5).Stop()
	c.Node(6).Stop()
	f.check(os.RemoveAll(filepath.Join(c.Node(6).Home.Dir, "shares")))
	f.check(c.Node(6).Start())
	f.Client, err = client.New(client.Config{
		Nodes: c.URLs()[:4], App: c.App.Name, Key: c.App.Key, Network: d.Info.Network, PublicKey: d.Info.PublicKey,
	})
	f.check(err)
	f.insurePort("port_closure", "brill") // whose receipt is sealed
	if h, err := home.Load(restored.Home.Dir); err != nil || h.Keys.Seal != [32]byte{} {
		t.Errorf("the restored validator still has its first share: %v", err)
	}
}

// awaitEpoch waits until every node has noted an epoch in its directory.
func (l lab) awaitEpoch(number int) {
	l.Helper()
	for _, n := range l.Cluster.Nodes {
		for chain, _, _ := n.Home.Epochs(); len(chain) <= number; chain, _, _ = n.Home.Epochs() {
			l.check(l.ctx.Err())
			time.Sleep(50 * time.Millisecond)
		}
	}
}
