// Package virtual runs a test in virtual time, on a network in memory, so that its verdict
// does not depend on the machine's speed. The clock moves only when every goroutine of the test waits.
// A goroutine that waits for a mutex, a real socket or another process stops the clock, so a test in which
// that lasts must stay on the real one. Only tests import this package.
package virtual

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/ports"
)

// sinceSynctestBegins takes the clock from 2000, where synctest starts it, to January 2027.
const sinceSynctestBegins = (27*365+16)*24*time.Hour + 12*time.Hour

var networks sync.Map // of the tests that run in virtual time, by their *testing.T

// Test runs a test's body in virtual time. The body may not call t.Run or t.Parallel.
func Test(t *testing.T, body func(*testing.T)) {
	t.Helper()
	defer spareTheRaceDetector()()
	defer func() { // A node that has lost its power leaves goroutines behind, as it does on the real clock.
		if r := recover(); r != nil && !strings.Contains(fmt.Sprint(r), "main bubble goroutine has exited") {
			panic(r)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(sinceSynctestBegins)
		networks.Store(t, newMemory())
		t.Cleanup(func() { networks.Delete(t) })
		body(t)
	})
}

// Bubble is [synctest.Test], for a test that needs no network. Unlike that, it cannot crash the race detector.
func Bubble(t *testing.T, body func(*testing.T)) {
	t.Helper()
	defer spareTheRaceDetector()()
	synctest.Test(t, body)
}

// Parallel is [Test], beside the package's other parallel tests.
// Under the race detector it runs alone, since the whole process then has one thread.
func Parallel(t *testing.T, body func(*testing.T)) {
	t.Helper()
	if !racing {
		t.Parallel()
	}
	Test(t, body)
}

// Run is t.Run for a subtest in virtual time. Its parent should not call t.Parallel: see [Parallel].
func Run(t *testing.T, name string, body func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, body) })
}

// RunParallel is [Run], beside the test's other parallel subtests.
func RunParallel(t *testing.T, name string, body func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Parallel(t, body) })
}

// A Network is where a test listens and dials.
type Network interface {
	// Listen takes a free port if the address has port 0.
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
	// FreeAddr returns an address at which nobody else will listen.
	FreeAddr() (string, error)
}

// Net returns a test's own network in memory if it runs in virtual time, and the machine's loopback if not.
// So one fixture serves tests of both kinds.
func Net(t testing.TB) Network {
	if network, ok := networks.Load(t); ok {
		return network.(*memory)
	}
	return loopback{}
}

type loopback struct{}

func (loopback) Listen(addr string) (net.Listener, error) { return net.Listen("tcp", addr) }

func (loopback) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

func (loopback) FreeAddr() (string, error) {
	port, err := ports.Reserve(1)
	return ports.Addr(port), err
}

// Dialer returns a function that dials on the test's network, for an [http.Transport].
func Dialer(t testing.TB) func(ctx context.Context, network, addr string) (net.Conn, error) {
	network := Net(t)
	return func(ctx context.Context, _, addr string) (net.Conn, error) { return network.Dial(ctx, addr) }
}

// Client returns an HTTP client on the test's network.
func Client(t testing.TB) *http.Client {
	if network, ok := Net(t).(*memory); ok {
		return network.client
	}
	return http.DefaultClient
}

// Server starts an HTTP server on the test's network, until the test ends.
func Server(t testing.TB, handler http.Handler) *httptest.Server {
	t.Helper()
	network := Net(t)
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	if _, inMemory := network.(*memory); inMemory {
		handler = afterAMillisecond(handler)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

// afterAMillisecond makes each request take time. Signatures are dated in milliseconds, and two in a row must differ.
func afterAMillisecond(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Millisecond)
		handler.ServeHTTP(w, r)
	})
}
