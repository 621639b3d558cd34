package api_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// A stalled body has begun to be read, and does not end until it is let go.
type stalled struct {
	reading *atomic.Int64
	letGo   chan struct{}
}

func (s stalled) Read([]byte) (int, error) {
	s.reading.Add(1)
	<-s.letGo
	return 0, io.ErrUnexpectedEOF
}

func TestStrangersCannotMakeANodeHoldManyLargeBodies(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		handler := api.New(api.Config{}, nil)
		post := func(body io.Reader) int {
			r, w := httptest.NewRequest(http.MethodPost, "/v1/templates/t/contracts", body), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer guess")
			handler.ServeHTTP(w, r)
			return w.Code
		}
		body := stalled{new(atomic.Int64), make(chan struct{})}
		defer close(body.letGo)
		for range 1000 {
			go post(body)
		}
		synctest.Wait()
		if n := body.reading.Load(); n > 16 {
			t.Errorf("it is reading %d bodies at once", n)
		}
		if code := post(strings.NewReader(`{"contracts":[]}`)); code != http.StatusUnauthorized {
			t.Errorf("a small request got %d", code)
		}
	})
}

// A slow backend holds each page of history until it is let go.
type slowHistory struct {
	api.Backend
	letGo chan struct{}
}

func (slowHistory) Health() api.Health { return api.Health{CaughtUp: true} }

func (slowHistory) SyncAsOf(context.Context, time.Time) error { return nil }

func (s slowHistory) History(after uint64, _ int, _ bool) ([]api.Ended, error) {
	if after == 0 {
		<-s.letGo
	}
	return nil, nil
}

// Publishing and creating wait for the same turns as any stranger's long lists do.
func TestOneStrangerCannotTakeEveryTurn(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		backend := slowHistory{letGo: make(chan struct{})}
		defer close(backend.letGo)
		handler := api.New(api.Config{}, backend)
		get := func(from, query string) int {
			r, w := httptest.NewRequest(http.MethodGet, "/v1/history"+query, nil), httptest.NewRecorder()
			r.RemoteAddr = from
			handler.ServeHTTP(w, r)
			return w.Code
		}
		for range 1000 {
			go get("192.0.2.1:1", "")
		}
		synctest.Wait()
		if code := get("192.0.2.2:1", "?after=1"); code != http.StatusOK {
			t.Errorf("another client got %d", code)
		}
	})
}

// A signature's header is all that it takes to get past the schema.
func TestAStrangerWhoSkipsTheSchemaGetsNothingFinal(t *testing.T) {
	virtual.Test(t, testAStrangerWhoSkipsTheSchemaGetsNothingFinal)
}

func testAStrangerWhoSkipsTheSchemaGetsNothingFinal(t *testing.T) {
	n := newNetwork(t)
	question := "/v1/questions/" + n.ask("k")
	headers := []string{"Authorization: ", "Tallyhall-App: acme", "Tallyhall-Signature: " + strings.Repeat("00", 64)}
	for _, write := range []string{
		ask, "POST " + question + "/appeals", "POST " + question + "/erasures", "POST /v1/questions/none/appeals", "POST /v1/questions/none/erasures",
		"POST /v1/templates", "POST /v1/contracts", "POST /v1/templates/port_closure/contracts", "POST /v1/applications",
		"POST /v1/keys", "DELETE /v1/keys/none", "POST /v1/account/keepers", "POST /v1/account/cap",
		"POST /v1/contracts/kessa/amendments", "POST /v1/contracts/kessa/renewals", "POST /v1/contracts/kessa/cancellations",
		"POST /v1/contracts/kessa/watch", "DELETE /v1/contracts/kessa/watch", "POST /v1/contracts/kessa/sweeps",
		"POST /v1/contracts/kessa/moves", "POST /v1/changes", "POST /v1/templates/port_closure/retirement",
	} {
		for _, body := range []string{"", "null", "[]", "7", "{}", `{"args":null,"contracts":null,"params":null,"links":[null],"key":null,"overturns":-1}`, `{"args":[{"statement":1}]}`} {
			if response, text := n.curl(0, write, body, headers...); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(text, `"code":"unverified"`) {
				t.Errorf("%s with %s: got %d %.200s", write, body, response.StatusCode, text)
			}
		}
	}
}
