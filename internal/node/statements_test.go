package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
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

func (n *network) startClaimant() *claimant {
	ctx, cancel := context.WithCancel(n.ctx)
	var filing sync.WaitGroup
	c := &claimant{network: n, filed: map[string]string{}, stop: func() { cancel(); filing.Wait() }}
	n.Cleanup(c.stop)
	for clerk := range 3 {
		filing.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprint("told-", clerk, "-", i)
				words := "We lay at anchor, says " + key + "."
				if q, err := n.Client.Ask(ctx, dev.Contract, key, json.RawMessage("{}"), client.WithStatement(words)); err == nil {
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
	c := n.startClaimant()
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
	c := n.startClaimant()
	c.awaitMore()
	c.stop()
	c.awaitKept(v[3])
	folder, _, err := n.Cluster.Change(n.Context(), cluster.Change{Remove: []int{3}})
	n.must(err)
	n.begin(folder.Document(), 0, 1, 2, 4)
	v[3].Stop()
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
