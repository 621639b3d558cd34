package api_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A countingNode counts the requests that it carries to the log.
type countingNode struct {
	*node
	carried *atomic.Int64
}

func (c countingNode) Submit(ctx context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
	c.carried.Add(1)
	return c.node.Submit(ctx, r)
}

// Among 400, a client that asks for no proof believes a refusal from 134 nodes. Their copies of late appeals were once half of every block.
func TestTheWitnessesOfARefusedAppealCarryNoCopies(t *testing.T) {
	virtual.Test(t, testTheWitnessesOfARefusedAppealCarryNoCopies)
}

func testTheWitnessesOfARefusedAppealCarryNoCopies(t *testing.T) {
	n, carried := newNetwork(t), new(atomic.Int64)
	id := n.ask("k")
	n.urls = nil
	for _, node := range n.nodes {
		served := api.New(node.config, countingNode{node, carried})
		n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del(client.HeaderProve)
			served.ServeHTTP(w, r)
		}))
	}
	for _, step := range []struct {
		status certificate.Status
		copies int64 // The log must note a refusal that a later block could undo.
	}{{certificate.Pending, 1}, {certificate.Final, 0}} {
		n.runUntil(id, step.status)
		_, err := n.client().Appeal(t.Context(), id, step.status.String(), "")
		if copies := carried.Swap(0); client.ErrorCode(err) != client.CodeNotAppealable || copies != step.copies {
			t.Errorf("an appeal of a question that is %s was carried %d times, and got %v", step.status, copies, err)
		}
	}
}

func TestAnAppealThatWasTakenIsNotCarriedAgain(t *testing.T) {
	virtual.Test(t, testAnAppealThatWasTakenIsNotCarriedAgain)
}

func testAnAppealThatWasTakenIsNotCarriedAgain(t *testing.T) {
	n, carried := newNetwork(t), new(atomic.Int64)
	id := n.ask("k")
	n.urls = nil
	for _, node := range n.nodes {
		n.serve(api.New(node.config, countingNode{node, carried}))
	}
	n.runUntil(id, certificate.Accepted)
	for node := range n.nodes {
		if _, err := n.client().From(node).Appeal(t.Context(), id, "again", ""); err != nil {
			t.Fatal(err)
		}
		if copies := carried.Swap(0); node > 0 && copies > 0 {
			t.Errorf("sent again to node %d, the appeal was carried %d more times", node, copies)
		}
	}
}

// A datingNode gives a receipt once the next block has dated its question, as a real one does.
type datingNode struct{ countingNode }

func (d datingNode) Submit(ctx context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
	proof, refusal, err := d.countingNode.Submit(ctx, r)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.append()
	return proof, refusal, err
}

// A question on a policy whose terms are about to change counts as asked a block after its receipt.
func TestAQuestionThatWaitedForItsDateIsNotCarriedAgain(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n, carried := newNetwork(t), new(atomic.Int64)
		check(t, n.client().Amend(t.Context(), "kessa", "raise", client.Amendment{Params: []byte(`{"payout": 7}`), Starts: "+30d"}))
		n.urls, n.undated = nil, true
		for _, node := range n.nodes {
			n.serve(api.New(node.config, datingNode{countingNode{node, carried}}))
		}
		at, sendAgain := n.eavesdropper()
		_, err := n.client().From(at).Ask(t.Context(), "kessa", "k", nil)
		if check(t, err); sendAgain() != http.StatusAccepted || carried.Load() != 1 {
			t.Errorf("it was carried %d times", carried.Load())
		}
	})
}
