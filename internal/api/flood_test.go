package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

type slowLog struct{ api.Backend }

func (s slowLog) Sync(ctx context.Context) error {
	time.Sleep(2100 * time.Millisecond)
	return s.Backend.Sync(ctx)
}

// The node has one processor, and its log has become slow. The test plays the log, which needs
// a few turns for its next block, just as a flood arrives. It counts turns, so the machine's speed is no matter.
func TestAFloodOfRequestsDoesNotGoAheadOfASlowLog(t *testing.T) {
	virtual.Test(t, testAFloodOfRequestsDoesNotGoAheadOfASlowLog)
}

func testAFloodOfRequestsDoesNotGoAheadOfASlowLog(t *testing.T) {
	const flood, turns = 2000, 20
	node := newNetwork(t).nodes[0]
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	handler := api.New(node.config, slowLog{node})
	get := func(path string) int {
		r, w := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(w, r)
		return w.Code
	}
	get("/v1/contracts/no-such")

	var served atomic.Int64
	var clients sync.WaitGroup
	arrive := make(chan struct{})
	for range flood {
		clients.Go(func() {
			if <-arrive; get("/v1/status") == http.StatusOK {
				served.Add(1)
			}
		})
	}
	close(arrive)
	for range turns {
		runtime.Gosched()
	}
	ahead := served.Load()
	clients.Wait()
	if ahead > flood/4 || served.Load() == 0 {
		t.Errorf("%d requests went ahead of the log's %d turns, and %d of %d were served in the end", ahead, turns, served.Load(), flood)
	}
}
