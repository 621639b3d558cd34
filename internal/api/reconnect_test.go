package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAnEventSourceIsToldWhenToComeBack(t *testing.T) {
	virtual.Test(t, testAnEventSourceIsToldWhenToComeBack)
}

func testAnEventSourceIsToldWhenToComeBack(t *testing.T) {
	n := newNetwork(t)
	n.set(0, func(node *node) { node.replaying = true })
	for _, c := range []struct {
		header http.Header
		status int
	}{
		{http.Header{"Accept": {"text/event-stream"}}, http.StatusOK},
		{http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {"0"}}, http.StatusOK},
		{http.Header{"Accept": {"text/event-stream"}, "Authorization": {"Bearer " + token}}, http.StatusServiceUnavailable},
		{http.Header{"Accept": {"*/*"}}, http.StatusServiceUnavailable},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.urls[0]+"/v1/events", nil)
		check(t, err)
		request.Header = c.header
		reply, err := virtual.Client(n.t).Do(request)
		check(t, err)
		body, err := io.ReadAll(reply.Body)
		check(t, err)
		reply.Body.Close()
		isStream := reply.Header.Get("Content-Type") == "text/event-stream" && strings.HasSuffix(string(body), "\nretry: 1000\n\n")
		if reply.StatusCode != c.status || isStream != (c.status == http.StatusOK) || strings.Contains(string(body), "id:") {
			t.Errorf("with %v: got %d %q", c.header, reply.StatusCode, body)
		}
	}
}
