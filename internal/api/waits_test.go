package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

// level is a node that is never behind, and counts the reads that watch a question.
type level struct {
	*node
	watching *atomic.Int64
}

func (level) Sync(context.Context) error { return nil }

func (b level) Watch(id record.QuestionID) (<-chan struct{}, func()) {
	changed, stop := b.node.Watch(id)
	b.watching.Add(1)
	return changed, func() { stop(); b.watching.Add(-1) }
}

func TestAnAddressesWaitsLeaveRoomForItsAppeal(t *testing.T) {
	virtual.Test(t, testAnAddressesWaitsLeaveRoomForItsAppeal)
}

func testAnAddressesWaitsLeaveRoomForItsAppeal(t *testing.T) {
	const waits = 8000
	n := newNetwork(t)
	id := n.ask("k")
	n.runUntil(id, certificate.Accepted)
	backend := level{n.nodes[0], new(atomic.Int64)}
	handler := api.New(backend.config, backend)
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	call := func(method, path, body string) int {
		r, w := httptest.NewRequestWithContext(ctx, method, "/v1/questions/"+id+path, strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(w, r)
		return w.Code
	}
	var refused atomic.Int64
	for sent := int64(1); sent <= waits && refused.Load() < waits/10; sent++ {
		calls.Go(func() { call(http.MethodGet, "?wait=final&timeout=2m", ""); refused.Add(1) })
		for sent%100 == 0 && backend.watching.Load()+refused.Load() < sent {
			time.Sleep(time.Millisecond)
		}
	}
	if status := call(http.MethodPost, "/appeals", "{}"); status != http.StatusAccepted {
		t.Errorf("beside %d waits, it gets %d", backend.watching.Load(), status)
	}
}
