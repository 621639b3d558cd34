package node_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// harm changes every file of a node's data that matches a pattern, and is not empty.
func (n *network) harm(v int, pattern string, harm func([]byte) []byte) {
	n.Helper()
	paths, _ := filepath.Glob(filepath.Join(n.Cluster.Nodes[v].Home.Data(), pattern))
	if len(paths) == 0 {
		n.Fatal("no file matches ", pattern)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		n.must(err)
		if len(content) > 0 {
			n.must(os.WriteFile(path, harm(content), 0o600))
		}
	}
}

func half(b []byte) []byte        { return b[:len(b)/2] }
func flipMiddle(b []byte) []byte  { b[len(b)/2] ^= 16; return b }
func flipNearEnd(b []byte) []byte { b[max(0, len(b)-40)] ^= 16; return b }

func (n *network) checkpointed(v int) {
	before := n.gauge(v, "height")
	path := filepath.Join(n.Cluster.Nodes[v].Home.StoreDir(), "checkpoint.s2")
	for range 3 { // the last was taken after this call
		last, _ := os.ReadFile(path)
		n.await(fmt.Sprint("a checkpoint above height ", before), func() bool {
			now, _ := os.ReadFile(path)
			return string(now) != string(last)
		})
	}
}

// The network is idle, so that no block makes the node look in its store.
func TestANodeRebuildsWhateverIsDamaged(t *testing.T) {
	n := start(t)
	n.ask(10)
	n.agree(0, 1)
	n.checkpointed(1)
	v := n.Cluster.Nodes[1]
	for _, c := range []struct {
		pattern string
		harm    func([]byte) []byte
		noticed bool // or else it is harmless, like the loss of the newest writes
	}{
		{"store/results/MANIFEST-*", half, true},
		{"store/results/MANIFEST-*", flipNearEnd, false},
		{"store/results/*.sst", flipMiddle, true},
		{"store/segments/results-*", flipMiddle, true},
		{"store/segments/records-*", half, true},
		{"store/checkpoint.s2", flipMiddle, true},
		{"log/blocks/*.sst", half, true},
		{"log/blocks/*.log", flipMiddle, false},
		{"log/blocks/MANIFEST-*", half, false},
		{"log/blocks/*.sst", flipMiddle, false},
		{"format", flipNearEnd, false},
	} {
		v.Stop()
		n.must(v.Start()) // which moves the log's newest blocks into tables
		n.must(v.WaitReady(n.ctx))
		n.checkpointed(1)
		v.Kill()
		n.harm(1, c.pattern, c.harm)
		before := n.said(1, "has been rebuilt")
		n.must(v.Start())
		n.awaitSound(1)
		n.agree(1)
		if c.noticed {
			n.await("the rebuilding of "+c.pattern, func() bool { return n.said(1, "has been rebuilt") > before })
		}
	}
	if n.said(1, "goroutine ") > 0 {
		t.Error("it panicked")
	}
	n.Cluster.Nodes[0].Kill() // the log and its seals now need it
	n.ask(5)
	n.agree(1, 2, 3)
}

// awaitSound waits until a node has read all its data without finding damage.
func (n *network) awaitSound(v int) {
	n.Helper()
	n.await("a scrub", func() bool {
		n.must(n.Cluster.Nodes[v].WaitReady(n.ctx))
		return n.gauge(v, "scrubs_total") > 0
	})
}

func TestDamageIsMetInTheMiddleOfABlock(t *testing.T) {
	n := start(t)
	n.ask(30)
	n.agree(1)
	v := n.Cluster.Nodes[1]
	v.Stop()
	n.harm(1, "store/results/*.sst", func(table []byte) []byte {
		clear(table[:len(table)/2]) // the rest is what Pebble reads as it opens
		return table
	})
	// Each repeat makes the hall look in the store.
	n.must(v.Start())
	for i := 0; n.said(1, "has been rebuilt") == 0; i++ {
		q, err := n.Client.From(i%2).Ask(n.ctx, dev.Contract, fmt.Sprint("claim-", i%30), json.RawMessage("{}"))
		n.must(err)
		if q.Status != client.Final && q.Status != client.Undetermined {
			t.Fatalf("an ended question is %s again", q.Status)
		}
	}
	n.agree(1)
	if n.said(1, "goroutine ") > 0 {
		t.Error("it panicked")
	}
}
