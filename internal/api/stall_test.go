package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// A stalledNode is in the middle of a block, so its hall cannot be read.
type stalledNode struct {
	api.Backend
	waiting chan<- bool
	resumed chan struct{}
}

func (s stalledNode) Read(read func(*hall.Hall)) {
	select {
	case s.waiting <- true:
		<-s.resumed
	case <-s.resumed:
	}
	s.Backend.Read(read)
}

// Nobody can prove who it is without the hall, so every request is a stranger's, and may be evicted for the next.
func TestAStalledNodeHoldsABoundedNumberOfRequests(t *testing.T) {
	virtual.Test(t, testAStalledNodeHoldsABoundedNumberOfRequests)
}

func testAStalledNodeHoldsABoundedNumberOfRequests(t *testing.T) {
	const sent, most = 30_000, 8192 + 2048
	node := newNetwork(t).nodes[0]
	outcomes, resumed := make(chan bool), make(chan struct{})
	handler := api.New(node.config, stalledNode{node, outcomes, resumed})
	get := func(from int) int {
		r, w := httptest.NewRequest(http.MethodGet, "/v1/status", nil), httptest.NewRecorder()
		r.RemoteAddr = fmt.Sprintf("10.0.%d.%d:1", from>>8, from&255)
		r.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(w, r)
		return w.Code
	}
	var clients sync.WaitGroup
	var refused atomic.Int64
	held, before := 0, liveMB()
	for i := range sent {
		clients.Go(func() {
			status := get(i / 100)
			select {
			case outcomes <- false:
				if status == http.StatusServiceUnavailable {
					refused.Add(1)
				}
			case <-resumed:
			}
		})
		if <-outcomes {
			held++
		}
	}
	t.Logf("%d requests hold %d MB", held, liveMB()-before)
	close(resumed)
	clients.Wait()
	if held > most || held+int(refused.Load()) != sent {
		t.Errorf("of %d requests, %d were held and %d got 503", sent, held, refused.Load())
	}
	if status := get(0); status != http.StatusOK {
		t.Errorf("after the stall a request gets %d", status)
	}
}
