package api_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A latecomer is a node whose request reaches the log only after a boundary.
type latecomer struct {
	*node
	present  *atomic.Pointer[epoch.Epoch]
	boundary func()
}

func (l latecomer) Epoch() *epoch.Epoch { return l.present.Load() }

func (l latecomer) Submit(ctx context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
	l.boundary()
	return l.node.Submit(ctx, r)
}

// A keeper that leaves can hand on only what the log bears out by then.
func TestAStatementThatCrossesABoundaryIsKeptByTheNewKeepers(t *testing.T) {
	virtual.Test(t, testAStatementThatCrossesABoundaryIsKeptByTheNewKeepers)
}

func testAStatementThatCrossesABoundaryIsKeptByTheNewKeepers(t *testing.T) {
	const words = "We lay at anchor."
	n := newNetwork(t)
	has := func(v int) bool {
		file, _ := os.ReadFile(filepath.Join(n.nodes[v].dir, "texts"))
		return bytes.Contains(file, []byte(words))
	}
	check(t, n.client().SetKeepers(t.Context(), 1))
	late, config := latecomer{node: n.nodes[0], present: new(atomic.Pointer[epoch.Epoch])}, n.nodes[0].config
	late.present.Store(n.epoch)
	late.boundary = func() {
		for !has(1) {
			time.Sleep(time.Millisecond)
		}
		check(t, n.client().From(0).SetKeepers(t.Context(), 0))
		late.present.Store(&epoch.Epoch{Number: 1, Hall: n.epoch.Hall, Validators: n.epoch.Validators})
	}
	at := n.serve(api.New(config, late))
	_, err := n.client().From(at).Ask(t.Context(), "kessa", "k", nil, client.WithStatement(words))
	if check(t, err); !has(0) {
		t.Error("it is acknowledged, and only the keeper that has left has it")
	}
}
