package api_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// The requests are handed to the handler, and reach no socket.
func TestATokenIsTakenInTheClearOnlyAtLoopback(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		token, _, err := n.client().NewToken(t.Context(), "curl", []string{"read"}, time.Time{})
		check(t, err)
		for _, c := range []struct {
			at, scheme         string
			isTLS, behindProxy bool
			want               int
		}{
			{at: "127.0.0.1", scheme: "Bearer", want: 200},
			{at: "::1", scheme: "Bearer", want: 200},
			{at: "192.0.2.1", scheme: "Bearer", want: 401},
			{at: "2001:db8::1", scheme: "bearer", want: 401},
			{at: "192.0.2.1", scheme: "Bearer", isTLS: true, want: 200},
			{at: "192.0.2.1", scheme: "Bearer", behindProxy: true, want: 200},
			{at: "192.0.2.1", want: 200},
		} {
			ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(c.at)})
			request, reply := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/contracts", nil), httptest.NewRecorder()
			request.Header.Set("X-Forwarded-Proto", "https") // Anyone can say so.
			if c.scheme != "" {
				request.Header.Set("Authorization", c.scheme+" "+token)
			}
			if c.isTLS {
				request.TLS = new(tls.ConnectionState)
			}
			api.New(api.Config{Network: n.config.Network, BehindTLSProxy: c.behindProxy}, n.nodes[0]).ServeHTTP(reply, request)
			if reply.Code != c.want || strings.Contains(reply.Body.String(), "plain HTTP") != (c.want == 401) {
				t.Errorf("%+v: got %d %s", c, reply.Code, reply.Body)
			}
		}
	})
}
