package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// A claimant files statements, and remembers those that were acknowledged.
type claimant struct {
	*network
	stop func()

	mu    sync.Mutex
	filed map[string]string // words, by question
}

// through returns a client of one node. A node keeps a copy of what it carries, so if that is a keeper, only keepers have one.
func (n *network) through(v *cluster.Node) *client.Client {
	c, err := client.New(client.Config{Nodes: []string{v.URL}, Token: n.Info.Token, Network: n.Info.Network, PublicKey: n.Info.PublicKey})
	n.must(err)
	return c
}

func (n *network) startClaimant(runner *client.Client) *claimant {
	ctx, cancel := context.WithCancel(n.ctx)
	var filing sync.WaitGroup
	c := &claimant{network: n, filed: map[string]string{}, stop: func() { cancel(); filing.Wait() }}
	n.Cleanup(c.stop)
	for clerk := range 3 {
		filing.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprint("told-", clerk, "-", i)
				words := "We lay at anchor, says " + key + "."
				if q, err := runner.Ask(ctx, dev.Contract, key, json.RawMessage("{}"), client.WithStatement(words)); err == nil {
					c.mu.Lock()
					c.filed[q.ID] = words
					c.mu.Unlock()
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	return c
}

func (c *claimant) soFar() map[string]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.filed)
}

func (c *claimant) awaitMore() {
	had := len(c.soFar())
	c.await("more statements", func() bool { return len(c.soFar()) >= had+5 })
}

func textsFile(v *cluster.Node) string { return filepath.Join(v.Home.StatementsDir(), "texts") }

// onDisk counts the words that a validator has.
func onDisk(v *cluster.Node, filed map[string]string) (found int) {
	file, _ := os.ReadFile(textsFile(v))
	for _, words := range filed {
		found += min(1, bytes.Count(file, []byte(words)))
	}
	return found
}

func (c *claimant) awaitKept(v *cluster.Node) {
	filed := c.soFar()
	c.await(fmt.Sprint("validator ", v.Index, " to have every statement"), func() bool { return onDisk(v, filed) == len(filed) })
}

func (c *claimant) readAll() {
	c.stop()
	var reading sync.WaitGroup
	for id, words := range c.filed {
		reading.Go(func() {
			list, err := c.Client.Statements(c.ctx, id)
			for err == nil && len(list) == 1 && list[0].Status == "unreachable" { // as it may be on a busy machine
				list, err = c.Client.Statements(c.ctx, id)
			}
			if err != nil || len(list) != 1 || list[0].Text != words {
				c.Errorf("%q reads as %+v: %v", words, list, err)
			}
		})
	}
	reading.Wait()
	c.Logf("read %d statements", len(c.filed))
}

func TestStatementsOutlastEveryDiskInTurn(t *testing.T) {
	n := start(t)
	v := n.Cluster.Nodes
	n.must(n.Client.SetKeepers(n.ctx, 0, 1, 2))
	const regret = "I wish I had not written this."
	erased, err := n.Client.Ask(n.ctx, dev.Contract, "regretted", json.RawMessage("{}"), client.WithStatement(regret))
	n.must(err)
	c := n.startClaimant(n.Client)
	c.awaitMore()
	v[0].Kill()
	n.must(v[0].Backup()) // with the text that is about to be erased
	n.must(n.Client.Erase(n.ctx, dev.Contract, erased.ID))

	lose := func(v *cluster.Node, how func() error) {
		c.awaitMore()
		n.must(how())
		n.must(v.Start())
		n.must(v.WaitReady(n.ctx))
		ready := time.Now()
		c.awaitKept(v)
		t.Logf("validator %d had every statement %s after it was ready", v.Index, time.Since(ready).Round(time.Millisecond))
	}
	lose(v[0], v[0].Rollback)
	lose(v[1], func() error {
		v[1].Kill()
		n.harm(1, "statements/texts", func(file []byte) []byte { return bytes.ReplaceAll(file, []byte("anchor"), []byte("anchoR")) })
		return nil
	})
	for _, keeper := range v[:3] {
		lose(keeper, keeper.Wipe)
	}
	c.stop()
	for _, keeper := range v[:3] {
		c.awaitKept(keeper)
	}
	n.must(v[3].Wipe()) // It stood in for them.
	n.must(v[3].Start())
	n.must(v[3].WaitReady(n.ctx))
	c.readAll()
	for _, keeper := range v {
		n.await("the erasure to hold", func() bool { return onDisk(keeper, map[string]string{erased.ID: regret}) == 0 })
	}
	if stray := onDisk(v[3], c.filed); stray > 0 {
		t.Errorf("%d statements were copied to a validator that is not their keeper", stray)
	}
}

func TestAnErasureReachesTheNodesThatCarriedTheText(t *testing.T) {
	n := start(t)
	v := n.Cluster.Nodes
	n.must(n.Client.SetKeepers(n.ctx, 0))
	filed := map[string]string{}
	for _, carrier := range v[1:] {
		const regret = "I wish I had not written this."
		q, err := n.through(carrier).Ask(n.ctx, dev.Contract, "regretted", json.RawMessage("{}"), client.WithStatement(regret))
		n.must(err)
		if filed[q.ID] = regret; onDisk(carrier, filed) == 0 {
			t.Errorf("validator %d has kept no copy", carrier.Index)
		}
	}
	v[3].Kill()
	n.must(v[3].Backup())
	for id := range filed {
		n.must(n.Client.Erase(n.ctx, dev.Contract, id))
	}
	erased := func(v *cluster.Node) { n.await("the erasure to hold", func() bool { return onDisk(v, filed) == 0 }) }
	n.must(v[3].Start())
	for _, holder := range v {
		erased(holder)
	}
	n.must(v[3].Rollback())
	n.must(v[3].Start())
	erased(v[3])
}

func TestStatementsOutlastTheirKeepersLeaving(t *testing.T) {
	n := start(t)
	document, newcomer := n.propose()
	n.begin(document, 0, 1, 2, 3)
	n.Cluster.Nodes = append(n.Cluster.Nodes, newcomer)
	v := n.Cluster.Nodes
	n.must(newcomer.Start())
	n.must(newcomer.WaitReady(n.ctx))

	// The only keeper leaves, and its operator hands its file to somebody.
	n.must(n.Client.SetKeepers(n.ctx, 3))
	c := n.startClaimant(n.through(v[3]))
	c.awaitMore()
	c.stop()
	c.awaitKept(v[3])
	folder, _, err := n.Cluster.Change(n.Context(), cluster.Change{Remove: []int{3}})
	n.must(err)
	v[3].Stop() // or it would hand them on itself
	n.begin(folder.Document(), 0, 1, 2, 4)
	n.must(os.MkdirAll(newcomer.Home.StatementsDir(), 0o700))
	n.must(os.Rename(textsFile(v[3]), filepath.Join(newcomer.Home.StatementsDir(), "inherited")))
	account, err := n.Client.Account(n.ctx)
	n.must(err)
	c.awaitKept(v[account.Keepers[0]])

	n.must(n.Client.SetKeepers(n.ctx, 1, 2))
	c.awaitKept(v[1])
	c.awaitKept(v[2])
	c.readAll()
}

// Seven validators, all honest and running, and a statement with its usual three keepers. One change removes two of
// them, whose operators do as "Leaving" in docs/OPERATING.md says.
func TestAStatementOutlastsAChangeAndOneLostDisk(t *testing.T) {
	known.Long(t)
	for name, lostDisk := range map[string]bool{"control": false, "the third keeper's disk has failed": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
			defer cancel()
			n := &network{TB: t, ctx: ctx, options: dev.Options{Dir: t.TempDir(), Validators: 7, AppealWindow: time.Second}}
			n.up()
			defer n.Stop()
			const words = "We lay at anchor for three days."
			account, err := n.Client.Account(ctx)
			n.must(err)
			leavers, third := account.Keepers[:2], n.Cluster.Nodes[account.Keepers[2]]
			q, err := n.through(third).Ask(ctx, dev.Contract, "told", json.RawMessage("{}"), client.WithStatement(words))
			n.must(err)

			folder, _, err := n.Cluster.Change(ctx, cluster.Change{Remove: leavers})
			n.must(err)
			if lostDisk {
				n.must(third.Wipe())
			}
			_, err = n.Client.HandIn(ctx, folder.Document())
			n.must(err)
			for _, v := range n.Cluster.Admit(folder, nil) {
				<-v.Exited()
				n.must(os.RemoveAll(v.Home.Dir))
			}
			n.must(third.Start())
			n.must(n.Cluster.WaitReady(ctx))
			time.Sleep(5 * time.Second) // for repairs

			reader, err := client.New(client.Config{Nodes: n.Cluster.URLs(), App: n.Info.App, Token: n.Info.Token, Network: n.Info.Network, PublicKey: n.Info.PublicKey})
			n.must(err)
			list, err := reader.Statements(ctx, q.ID)
			if n.must(err); len(list) != 1 || list[0].Text != words {
				t.Errorf("the statement was acknowledged, and reads as %q with the status %q", list[0].Text, list[0].Status)
			}
		})
	}
}

// The only keeper is off while it is removed, and hears of that only when it is started again.
func TestAKeeperThatLeftWhileItWasOffHandsItsTextsOn(t *testing.T) {
	n := start(t)
	document, newcomer := n.propose()
	n.begin(document, 0, 1, 2, 3)
	n.Cluster.Nodes = append(n.Cluster.Nodes, newcomer)
	v := n.Cluster.Nodes
	n.must(errors.Join(newcomer.Start(), newcomer.WaitReady(n.ctx), n.Client.SetKeepers(n.ctx, 3)))
	c := n.startClaimant(n.through(v[3]))
	c.awaitMore()
	c.stop()
	c.awaitKept(v[3])
	folder, _, err := n.Cluster.Change(n.ctx, cluster.Change{Remove: []int{3}})
	n.must(err)
	v[3].Kill()
	n.begin(folder.Document(), 0, 1, 2, 4)
	n.must(v[3].Start())
	n.await("its exit", func() bool { return n.said(3, "has been removed") > 0 })
	account, err := n.Client.Account(n.ctx)
	n.must(err)
	c.awaitKept(v[account.Keepers[0]])
	c.readAll()
}
