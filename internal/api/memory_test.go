package api_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// liveMB is the memory that no collection can free.
func liveMB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc+stats.StackInuse) >> 20
}

// listen serves node 0 as a validator does, with TLS if asked.
func (n *network) listen(secure bool) string {
	var certFile, keyFile string
	if secure {
		donor := httptest.NewTLSServer(nil) // for its certificate
		donor.Close()
		pair := donor.TLS.Certificates[0]
		secret, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
		check(n.t, err)
		certFile, keyFile = filepath.Join(n.t.TempDir(), "cert"), filepath.Join(n.t.TempDir(), "key")
		check(n.t, os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), 0o600))
		check(n.t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(n.t, err)
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = api.Serve(n.t.Context(), listener, api.ConnectionLimit(), api.New(n.nodes[0].config, n.nodes[0]), certFile, keyFile)
	})
	n.t.Cleanup(serving.Wait)
	return listener.Addr().String()
}

// fatArgs have 8,003 bytes, which is nearly all that a claim may.
var fatArgs = `{"note":1.` + strings.Repeat("0", 7992) + `}`

// roomyContract makes a public policy that takes those.
func (n *network) roomyContract(id string) {
	roomy := strings.NewReplacer("name: port_closure", "name: roomy", "\nargs:", "\nargs:\n  note: {type: number, min: 0, max: 9, default: 0}").Replace(string(template))
	_, err := n.client().Publish(n.t.Context(), []byte(roomy))
	check(n.t, err)
	check(n.t, n.client().Create(n.t.Context(), "roomy", client.Policy{ID: id, Params: []byte(kessa), Cover: always, Public: true}))
}

func TestStalledReadersCannotFillANodesMemory(t *testing.T) {
	for name, fat := range map[string]bool{"ordinary claims": false, "claims as large as an application may make them": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.roomyContract("open")
			args, metadata := "{}", ""
			if fat {
				args, metadata = fatArgs, `{"a":"`+strings.Repeat("a", 1000)+`"}`
			}
			n.runUntil(n.fill("open", 5000, args, metadata), certificate.Final)
			addr, before := n.listen(false), liveMB()

			const readers, slots = 8, 8192 * 4 / 5 // those of one address
			for range readers {
				conn, err := net.Dial("tcp", addr)
				check(t, err)
				defer conn.Close()
				check(t, conn.(*net.TCPConn).SetReadBuffer(4096))
				fmt.Fprint(conn, "GET /v1/history?limit=5000 HTTP/1.1\r\nHost: node\r\n\r\n")
				_, _ = conn.Read(make([]byte, 1)) // and no more
			}
			if each := (liveMB() - before) / readers; each*slots > 8<<10 {
				t.Errorf("each stranger who stops reading holds %d MB for 150 s, and one address may have %d such requests: %d GB", each, slots, each*slots>>10)
			}
		})
	}
}

// Requests are bounded only by the limit on connections, so one connection must not carry many at once, as it would under HTTP/2.
func TestRequestsInProgressAreBoundedOverTLS(t *testing.T) {
	conn, err := tls.Dial("tcp", newNetwork(t).listen(true), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"}})
	check(t, err)
	defer conn.Close()
	if protocol := conn.ConnectionState().NegotiatedProtocol; protocol == "h2" {
		t.Errorf("the node speaks %q", protocol)
	}
}

// Streams need no credentials and never end, so a limit on the rate of requests does not help.
func TestStrangersCannotTakeEveryStream(t *testing.T) {
	n := newNetwork(t)
	addr := n.listen(false)
	open := func(from byte, header string) string {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}).Dial("tcp", addr)
		if err != nil {
			t.Skip("this system has only one loopback address, or too few files")
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "GET /v1/events HTTP/1.1\r\nHost: node\r\n%s\r\n\r\n", header)
		status := make([]byte, len("HTTP/1.1 200"))
		_, _ = io.ReadFull(conn, status)
		return string(status[len("HTTP/1.1 "):])
	}
	if status := open(1, bearer(token)); status != "200" {
		t.Fatal("control:", status)
	}
	for from := range byte(5) {
		for range 1024 {
			if open(2+from, "Accept: */*") != "200" {
				break
			}
		}
	}
	if status := open(9, bearer(token)); status != "200" {
		t.Errorf("strangers at five addresses hold idle streams, and an application's own gets %s", status)
	}
}

// However long a list is, those who stop reading it hold no more than the strangers' share, and applications are still served.
func TestStalledStrangersShareOneBoundOfBytes(t *testing.T) {
	n := newNetwork(t)
	n.roomyContract("open")
	n.runUntil(n.fill("open", 300, fatArgs, ""), certificate.Final)
	addr := n.listen(false)
	stall := func(header string) string {
		conn, err := net.Dial("tcp", addr)
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		check(t, conn.(*net.TCPConn).SetReadBuffer(4096))
		fmt.Fprintf(conn, "GET /v1/questions?contract=open&format=csv HTTP/1.1\r\nHost: node\r\n%s\r\n\r\n", header)
		status := make([]byte, len("HTTP/1.1 200"))
		_, _ = io.ReadFull(conn, status)
		return string(status[len("HTTP/1.1 "):])
	}
	const most = 16 // of over 2 MB each, in 32
	held := 0
	for held <= most && stall("Accept: */*") == "200" {
		held++
	}
	if held == 0 || held > most {
		t.Errorf("a stranger holds %d replies", held)
	}
	if status := stall(bearer(token)); status != "200" {
		t.Errorf("an application then gets %s", status)
	}
}

// A header of three bytes takes a hundred to hold, so the limit on a head's bytes is not enough.
func TestAHeadOfManyShortLinesIsNotHeld(t *testing.T) {
	conn, err := net.Dial("tcp", newNetwork(t).listen(false))
	check(t, err)
	defer conn.Close()
	replies := bufio.NewReader(conn)
	status := func(headers, bodyLines int) int {
		var head strings.Builder
		for i := range headers {
			fmt.Fprintf(&head, "%x:\r\n", i)
		}
		fmt.Fprintf(conn, "POST /v1/forks HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n%s\r\n{%s}", bodyLines+2, &head, strings.Repeat("\n", bodyLines))
		response, err := http.ReadResponse(replies, nil)
		if err != nil {
			return http.StatusBadRequest // It hung up.
		}
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	for range 3 {
		if got := status(100, 5000); got != http.StatusUnprocessableEntity {
			t.Fatalf("a request with 100 headers and many lines in its body got %d", got)
		}
	}
	if got := status(2000, 0); got != http.StatusBadRequest {
		t.Errorf("a request with 2,000 headers got %d", got)
	}
}

// An endless body says that it is being waited for, and never comes.
type endless struct {
	ctx     context.Context
	awaited func()
}

func (e endless) Read([]byte) (int, error) {
	e.awaited()
	<-e.ctx.Done()
	return 0, io.ErrUnexpectedEOF
}

func TestStrangersCannotTakeEverySlot(t *testing.T) {
	virtual.Test(t, testStrangersCannotTakeEverySlot)
}

func testStrangersCannotTakeEverySlot(t *testing.T) {
	n := newNetwork(t)
	node := api.New(n.nodes[0].config, n.nodes[0])
	var stalled sync.WaitGroup
	t.Cleanup(stalled.Wait)
	for i := range 8192 + 100 {
		ctx, settled := context.WithCancel(t.Context())
		r := httptest.NewRequest(http.MethodPost, "/v1/webhooks", endless{t.Context(), settled})
		r.RemoteAddr, r.ContentLength = fmt.Sprintf("10.0.%d.%d:1", i/256, i%256), 10
		r.Header.Set(client.HeaderApp, "anyone")
		stalled.Go(func() {
			defer settled()
			node.ServeHTTP(httptest.NewRecorder(), r)
		})
		<-ctx.Done()
	}
	n.expect(n.serve(node), ask, `{"args":{}}`, http.StatusAccepted, "receipt")
}

func TestStrangersCannotTakeEveryTurnForABatch(t *testing.T) {
	virtual.Test(t, testStrangersCannotTakeEveryTurnForABatch)
}

func testStrangersCannotTakeEveryTurnForABatch(t *testing.T) {
	n := newNetwork(t)
	node := api.New(n.nodes[0].config, n.nodes[0])
	var stalled sync.WaitGroup
	t.Cleanup(stalled.Wait)
	for i := range 16 {
		connected, hangUp := context.WithCancel(t.Context())
		ctx, settled := context.WithCancel(t.Context())
		r := httptest.NewRequest(http.MethodPost, "/v1/questions", endless{connected, settled})
		r.RemoteAddr = fmt.Sprintf("10.0.0.%d:1", i%2)
		r.Header.Set(client.HeaderApp, "anyone")
		stalled.Go(func() {
			defer settled()
			node.ServeHTTP(httptest.NewRecorder(), api.WithConnection(r, hangUp))
		})
		<-ctx.Done()
	}
	n.expect(n.serve(node), "POST /v1/questions", `{"questions":[{"contract":"kessa","key":"k","args":{}}]}`, http.StatusOK, "receipt")
}
