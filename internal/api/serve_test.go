package api_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestServeSpeaksTLSAndStops(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate, and a client that trusts it
	defer lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	check(t, err)
	file := filepath.Join(t.TempDir(), "both.pem")
	check(t, os.WriteFile(file, append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	served := make(chan error)
	go func() { served <- api.Serve(ctx, listener, api.ConnectionLimit(), http.NotFoundHandler(), file, file) }()
	response, err := lender.Client().Get("https://" + listener.Addr().String())
	check(t, err)
	response.Body.Close()
	stop()
	check(t, <-served)
}

// A timedCall is both ends of a request, and has a read deadline as net/http's connection does.
type timedCall struct {
	*httptest.ResponseRecorder
	body     *strings.Reader
	deadline time.Time
	timed    bool // its body was read under a deadline
}

func (c *timedCall) SetReadDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *timedCall) Read(p []byte) (int, error) {
	had := c.body.Len()
	n, err := c.body.Read(p)
	if had > 0 && c.body.Len() == 0 {
		c.timed, c.deadline = !c.deadline.IsZero(), time.Time{}
	}
	return n, err
}

// At a body's end net/http lifts the deadline, and reads on to see whether the client leaves. If a deadline
// that is set later passes, it cancels that request and every later one on the connection, which stays open.
func TestNoReadDeadlineOutlastsABody(t *testing.T) {
	virtual.Test(t, testNoReadDeadlineOutlastsABody)
}

func testNoReadDeadlineOutlastsABody(t *testing.T) {
	n := newNetwork(t)
	handler := api.New(n.nodes[0].config, n.nodes[0])
	for _, c := range []struct {
		path, body string
		timed      bool
	}{
		{"/v1/contracts/kessa/questions", `{"args":{}}`, true},
		{"/v1/contracts/kessa/questions", "", false},
		{"/v1/webhooks", `{"name":"books"}`, false},
		{"/v1/webhooks/books/replay", `{"after":"0"}`, false},
	} {
		call := &timedCall{ResponseRecorder: httptest.NewRecorder(), body: strings.NewReader(c.body)}
		r := httptest.NewRequest(http.MethodPost, c.path, call)
		r.ContentLength = int64(len(c.body))
		r.Header.Set("Authorization", "Bearer "+token)
		r.Header.Set("Idempotency-Key", "k")
		handler.ServeHTTP(call, r)
		if !call.deadline.IsZero() {
			t.Errorf("%s with %q: a deadline runs after the body's end", c.path, c.body)
		}
		if c.timed && !call.timed {
			t.Errorf("%s: a slow body has no deadline", c.path)
		}
	}
}
