package node_test

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"reflect"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// runPlanted is the node command with a fault: it skips one of a policy's positions whenever a question ends. The plain program does not.
func runPlanted(dir string) int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	h, err := home.Load(dir)
	if err == nil {
		err = node.Run(ctx, h, node.Hooks{Applied: func(_ hall.Block, effects hall.Effects, h *hall.Hall) {
			for _, q := range effects.Ended {
				h.Books().Place(q.Contract)
			}
		}})
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

// restartAs stops some validators in good order, and starts them with the planted program or the plain one.
func (n *network) restartAs(program string, validators ...*cluster.Node) {
	n.together(validators, func(v *cluster.Node) { v.Stop() })
	for _, v := range validators {
		v.Command = []string{v.Command[0], "node", "--dir", v.Home.Dir}
		if program == "planted" {
			v.Command = []string{v.Command[0], program, v.Home.Dir}
		}
		n.must(v.Start())
	}
}

func (n *network) together(validators []*cluster.Node, do func(*cluster.Node)) {
	var all sync.WaitGroup
	for _, v := range validators {
		all.Go(func() { do(v) })
	}
	all.Wait()
}

// servesHalted waits for each validator to halt, and expects it to serve the results that are known, and to take nothing new.
func (n *network) servesHalted() {
	n.Helper()
	for i, v := range n.Cluster.Nodes {
		n.await("a halt", func() bool { return v.Status(n.ctx).Halted != "" })
		if copies := custody.Copies(v.Home); copies > 0 {
			n.Fatalf("validator %d has set %d databases aside", i, copies)
		}
	}
	for id, want := range n.results {
		var got *client.Question
		n.await("a halted node to serve a result", func() bool { // One that stopped before the others may lack their last seal.
			for i := 0; i < len(n.Cluster.Nodes) && got == nil; i++ {
				got, _ = n.Client.GetAt(n.ctx, i, id, client.UntilFinal, time.Second)
			}
			return got != nil
		})
		if !reflect.DeepEqual(got, want) {
			n.Fatalf("a halted node has %+v, want %+v", got, want)
		}
	}
}

// The first divergence comes before any checkpoint. The second has the checkpoint of the first recovery, with questions open in it.
func TestANetworkThatDivergesKeepsItsResultsAndGoesOn(t *testing.T) {
	n := startWith(t, time.Second, time.Hour)
	all := n.Cluster.Nodes
	for range 2 {
		n.restartAs("planted", all...)
		for range 2 { // The second claims get other positions than a replay gives them.
			n.ask(3)
			n.agree(0, 1, 2, 3)
		}
		n.ask(3)
		for range 2 {
			n.restartAs("plain", all...)
			n.servesHalted()
		}
		votes := func() string { mark, _ := os.ReadFile(all[0].Home.MarkFile()); return string(mark) }
		for range 8 { // Halted nodes vote, so that the log ends after the last seal.
			before := votes()
			n.await("a vote", func() bool { return votes() != before })
		}

		n.together(all, func(v *cluster.Node) { v.Stop() })
		folder := filepath.Join(t.TempDir(), "recovery")
		n.together(all, func(v *cluster.Node) { n.command("recover", folder, "--diverged", "--dir", v.Home.Dir) })
		for _, v := range all {
			n.must(os.Rename(filepath.Join(v.Home.Data(), fmt.Sprint("format-", home.Format)), filepath.Join(t.TempDir(), "old")))
		}
	}
	n.restartAs("plain", all...)
	n.ask(3)
	n.agree(0, 1, 2, 3)
	var paid int64
	for id, q := range n.results {
		paid += q.Paid
		_, err := n.Client.Export(n.ctx, id, func(verifier *client.Verifier, file []byte) error {
			if _, err := dossier.Verify(verifier, file); err != nil {
				t.Errorf("the export of %s: %v", id, err)
			}
			return nil
		})
		n.must(err)
	}
	if first := n.results[n.asked[0]]; paid == 0 || paid != first.Award {
		t.Errorf("one loss of %d was paid %d", first.Award, paid)
	}
}

func TestANodeThatDivergesAloneGetsItsPeersState(t *testing.T) {
	n := start(t)
	v := n.Cluster.Nodes[1]
	n.restartAs("planted", v)
	n.must(v.WaitReady(n.ctx))
	for n.said(1, "installing a snapshot") == 0 {
		n.ask(1)
		n.agree(0)
	}
	n.restartAs("plain", v)
	n.agree(1)
	if n.said(1, "has diverged") == 0 || n.said(1, "the data is damaged") > 0 {
		t.Error("it did not notice that it had diverged, or took its store for damaged")
	}
	n.ask(3)
	n.agree(1, 2)
	n.awaitSound(1)
}
