package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAnEventSourceIsToldWhenToComeBack(t *testing.T) {
	for _, c := range []struct {
		refusal *problem
		accept  string
		status  int
	}{
		{unsure(errors.New("it is behind")), "text/event-stream", http.StatusOK},
		{unsure(errors.New("it is behind")), "*/*", http.StatusServiceUnavailable},
		{anonymous(), "text/event-stream", http.StatusUnauthorized},
	} {
		request, reply := httptest.NewRequest(http.MethodGet, "/v1/events", nil), httptest.NewRecorder()
		request.Header.Set("Last-Event-ID", "7")
		request.Header.Set("Accept", c.accept)
		withReconnects(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { c.refusal.write(w) })).ServeHTTP(reply, request)
		isStream := reply.Header().Get("Content-Type") == "text/event-stream" && reply.Body.String() == "retry: 1000\n\n"
		if reply.Code != c.status || isStream != (c.status == http.StatusOK) {
			t.Errorf("%d to %s: got %d %q", c.refusal.Status, c.accept, reply.Code, reply.Body)
		}
	}
}
