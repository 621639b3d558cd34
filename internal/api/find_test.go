package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A halted node notes how long it was given to hear from its log, and does not.
type halted struct {
	*node
	given chan time.Duration
}

func (h halted) Sync(ctx context.Context) error {
	deadline, _ := ctx.Deadline()
	h.given <- time.Until(deadline)
	return context.DeadlineExceeded
}

func TestAReadersTimeoutHoldsOnAHaltedLog(t *testing.T) {
	virtual.Test(t, testAReadersTimeoutHoldsOnAHaltedLog)
}

func testAReadersTimeoutHoldsOnAHaltedLog(t *testing.T) {
	n := newNetwork(t)
	stuck := halted{n.nodes[0], make(chan time.Duration, 1)}
	reply := httptest.NewRecorder()
	request := httptest.NewRequest("GET", "/v1/questions/"+n.ask("open")+"?wait=final&timeout=1s", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	api.New(n.config, stuck).ServeHTTP(reply, request)
	if given := <-stuck.given; reply.Code != http.StatusServiceUnavailable || given > 2*time.Second {
		t.Errorf("a wait of 1s got %d, and could have taken %v", reply.Code, given)
	}
}

// A lastBlock is a node whose log halts with the block that brings back a reader's nonce.
type lastBlock struct {
	*node
	synced atomic.Bool
}

func (l *lastBlock) Sync(ctx context.Context) error {
	if l.synced.Swap(true) {
		return context.DeadlineExceeded
	}
	return l.node.Sync(ctx)
}

// A recovery could give that block up, though most disks are left.
func TestNothingIsToldOfTheLogsNewestBlock(t *testing.T) {
	virtual.Test(t, testNothingIsToldOfTheLogsNewestBlock)
}

func testNothingIsToldOfTheLogsNewestBlock(t *testing.T) {
	n := newNetwork(t)
	for _, target := range []string{"/v1/questions/" + n.ask("open"), "/v1/questions", "/v1/contracts/none", "/v1/templates/port_closure"} {
		reply, request := httptest.NewRecorder(), httptest.NewRequest("GET", target, nil)
		request.Header.Set("Authorization", "Bearer "+token)
		api.New(n.config, &lastBlock{node: n.nodes[0]}).ServeHTTP(reply, request)
		if reply.Code != http.StatusServiceUnavailable {
			t.Errorf("%s: got %d", target, reply.Code)
		}
	}
}

// A goesOn is a [lastBlock] whose log has so many blocks after the one that takes a request.
type goesOn struct {
	lastBlock
	blocks int
}

func (g *goesOn) Submit(ctx context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
	proof, refusal, err := g.node.Submit(ctx, r)
	for range g.blocks {
		g.set(0, func(n *node) { n.append() })
	}
	return proof, refusal, err
}

// The block after a question's own gives it its date. If a recovery gave that block up, the question would get a later one.
func TestAQuestionIsAcknowledgedOnlyOnceItsDateLasts(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.undated = true
		for blocks, want := range map[int]int{1: http.StatusServiceUnavailable, 2: http.StatusAccepted} {
			reply, request := httptest.NewRecorder(), httptest.NewRequest("POST", "/v1/contracts/kessa/questions", strings.NewReader(`{"args":{}}`))
			request.Header.Set("Authorization", "Bearer "+token)
			request.Header.Set("Content-Type", "application/json")
			request.Header.Set("Idempotency-Key", fmt.Sprint("after-", blocks))
			api.New(n.config, &goesOn{lastBlock{node: n.nodes[0]}, blocks}).ServeHTTP(reply, request)
			if reply.Code != want {
				t.Errorf("with %d blocks after its own, got %d: %s", blocks, reply.Code, reply.Body)
			}
		}
	})
}

// The seal is its proof, so the reply needs nothing more of the log.
func TestAResultThatWasWaitedForIsServedWithoutAnotherNonce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		id := n.ask("open")
		reply, request := httptest.NewRecorder(), httptest.NewRequest("GET", "/v1/questions/"+id+"?wait=final&timeout=1m", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		var reading sync.WaitGroup
		reading.Go(func() { api.New(n.config, &lastBlock{node: n.nodes[0]}).ServeHTTP(reply, request) })
		time.Sleep(time.Second)
		n.runUntil(id, certificate.Final)
		if reading.Wait(); reply.Code != http.StatusOK || !strings.Contains(reply.Body.String(), `"proof"`) {
			t.Errorf("got %d: %s", reply.Code, reply.Body)
		}
	})
}
