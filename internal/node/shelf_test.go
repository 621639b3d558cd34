package node_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// waiting expects a validator to know every question that was asked, as accepted and not yet final.
func (n *network) waiting(v int) {
	n.Helper()
	n.must(n.Cluster.Nodes[v].WaitReady(n.ctx))
	var reading errgroup.Group // together, since each read waits for the log
	for _, id := range n.asked {
		reading.Go(func() error {
			q, err := n.Client.GetAt(n.ctx, v, id, client.UntilAccepted, time.Minute)
			if err == nil && q.Status != client.Accepted {
				return fmt.Errorf("validator %d has %+v", v, q)
			}
			return err
		})
	}
	n.must(reading.Wait())
	if shelved := int(n.gauge(v, "shelved_questions")); shelved != len(n.asked) {
		n.Fatalf("validator %d has %d of %d questions on disk", v, shelved, len(n.asked))
	}
}

// The log is soon pruned, so the only copies of these questions are on the shelves.
func TestQuestionsInLongWindowsOutlastKillingWipingAndDamage(t *testing.T) {
	n := startWithWindow(t, 24*time.Hour)
	n.refit(func(s *home.Settings) { s.KeepLog = config.Duration(2 * time.Second) })
	v := n.Cluster.Nodes
	for _, c := range []struct {
		harm  func()
		words string // that it must then say
	}{
		{func() {}, "starting"},
		{func() { n.must(v[1].Wipe()) }, "installing a snapshot"},
		{func() { n.harm(1, "store/shelf/*.sst", flipNearStart) }, "has been rebuilt"},
		{func() { n.harm(1, "store/shelf/MANIFEST-*", half) }, "has been rebuilt"},
		{func() { n.must(os.RemoveAll(v[1].Home.StoreDir() + "/shelf")) }, "has been rebuilt"},
	} {
		n.ask(10)
		n.waiting(1)
		n.prunePast(1, 2, 3)
		n.ask(5)
		v[1].Kill()
		c.harm()
		before := n.said(1, c.words)
		n.must(v[1].Start())
		n.await(c.words, func() bool { return n.said(1, c.words) > before })
		n.awaitSound(1)
		n.waiting(1)
	}
	v[0].Kill() // Nothing is sealed now unless validator 1 has the same shelf as the others.
	n.ask(5)
	n.prunePast(1, 2, 3)
	n.waiting(1)
	if n.said(1, "goroutine ") > 0 {
		t.Error("it panicked")
	}
}

func TestQuestionsComeOffTheShelfOfANodeThatGotItFromAPeer(t *testing.T) {
	n := startWithWindow(t, 30*time.Second)
	n.refit(func(s *home.Settings) { s.KeepLog = config.Duration(2 * time.Second) })
	v := n.Cluster.Nodes
	n.ask(20)
	n.prunePast(0, 2, 3)
	n.must(v[1].Wipe())
	n.must(v[1].Start())
	n.must(v[1].WaitReady(n.ctx))
	v[0].Kill()
	n.agree(1, 2, 3)
}

func flipNearStart(b []byte) []byte { b[min(len(b)-1, 20)] ^= 16; return b }
