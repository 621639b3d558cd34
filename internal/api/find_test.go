package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/api"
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
