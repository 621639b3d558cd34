package node_test

import (
	"context"
	"errors"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// With these arguments the test binary is a validator whose hall takes seconds for a block while a file exists. Its log keeps up.
func init() {
	if len(os.Args) != 4 || os.Args[1] != "slow" {
		return
	}
	h, err := home.Load(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(node.Run(context.Background(), h, node.Hooks{Applied: func(hall.Block, hall.Effects, *hall.Hall) {
		if _, err := os.Stat(os.Args[3]); err == nil {
			time.Sleep(3 * time.Second)
		}
	}}))
}

// It applies a block every few seconds, so only its distance from the log shows that it is behind.
func TestASlowNodeTurnsReadersAwayAndCatchesUp(t *testing.T) {
	n := start(t)
	v, slow := n.Cluster.Nodes[1], filepath.Join(t.TempDir(), "slow")
	v.Kill()
	v.Command = []string{v.Command[0], "slow", v.Home.Dir, slow}
	n.must(v.Start())
	n.ask(3)
	n.agree(1)
	fell := n.said(1, "fell behind")
	n.must(os.WriteFile(slow, nil, 0o600))
	for v.CaughtUp(n.ctx) {
		n.ask(1)
	}
	if n.said(1, "fell behind") > fell {
		t.Error("it took readers until it was so far behind that it dropped its tasks")
	}
	_, err := n.Client.GetAt(n.ctx, 1, n.asked[len(n.asked)-1], client.UntilFinal, 0)
	if problem, ok := errors.AsType[*client.Problem](err); !ok || problem.Status != http.StatusServiceUnavailable {
		t.Errorf("a question that it has not come to gives %v", err)
	}
	for n.said(1, "fell behind") == fell {
		n.ask(1)
	}
	_, err = n.Client.GetAt(n.ctx, 1, n.asked[0], client.Now, 0)
	if client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("it may have missed a revocation, and yet a private result gives %v", err)
	}
	n.must(os.Remove(slow))
	n.agree(1)
	n.Cluster.Nodes[0].Kill() // the log and its seals now need it
	n.ask(3)
	n.agree(1, 2, 3)
}
