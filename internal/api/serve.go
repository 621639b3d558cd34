package api

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/api/limit"
	"github.com/tallyhall/tallyhall/internal/fairqueue"
)

// Bounds on a request's head, which is held before any other limit has counted it.
const (
	maxHeadBytes = 16 << 10
	maxHeadLines = 128 // Each takes a hundred bytes to hold, however short it is.
	linesAtOnce  = 32  // so that few of the next request's can come with the end of a body
)

// bodyLate is how long a request may take to arrive.
const bodyLate = 30 * time.Second

var errLongHead = errors.New("the request has too many headers")

// Serve answers so many connections at a time until ctx ends, with TLS if it is given a
// certificate and its key.
//
// It speaks only HTTP/1, in which a connection holds one request at a time.
// With HTTP/2 it would hold hundreds, before and after any limit here had counted them.
func Serve(ctx context.Context, listener net.Listener, connections int, handler http.Handler, certFile, keyFile string) error {
	// More may be leaving than can be waiting for the hall, so that a probe gets in meanwhile.
	door := door{Listener: listener, connections: limit.NewQuota(connections, maxConnections)}
	if certFile != "" || keyFile != "" {
		certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		door.tls = &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}
	}
	var handling sync.RWMutex // held for reading by each handler, and for good once the server has closed
	defer awaitHandlers(&handling)
	web := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !handling.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer handling.RUnlock()
			r.Context().Value(connectionKey{}).(*connection).headLines.Store(pastTheHead)
			handler.ServeHTTP(w, r)
		}),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, c)
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			c.(*connection).seat.SetIdle(state == http.StateIdle)
			if state == http.StateIdle {
				c.(*connection).headLines.Store(0)
			}
		},
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       bodyLate,
		WriteTimeout:      maxWait + 30*time.Second,
		IdleTimeout:       90 * time.Second,
		MaxHeaderBytes:    maxHeadBytes,
	}
	defer context.AfterFunc(ctx, func() { web.Close() })()
	if err := web.Serve(door); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// awaitHandlers lets requests end before what they read is closed. Their clients are gone, so one that is stuck holds up no stop.
func awaitHandlers(handling *sync.RWMutex) {
	const patience = 3 * time.Second
	ended := make(chan struct{})
	go func() {
		handling.Lock()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(patience):
	}
}

// A door hangs up on a client that has its share of connections.
type door struct {
	net.Listener
	connections *limit.Quota
	tls         *tls.Config // may be nil
}

func (d door) Accept() (net.Conn, error) {
	for {
		conn, err := d.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &connection{Conn: conn, hangUp: func() { conn.Close() }}
		c.seat = d.connections.Enter(fairqueue.ClientAt(conn.RemoteAddr().String()), c.hangUp)
		if c.seat == nil {
			conn.Close()
			continue
		}
		queueLittle(conn)
		if d.tls != nil {
			c.Conn = tls.Server(conn, d.tls)
		}
		c.in = bufio.NewReader(c.Conn)
		return c, nil
	}
}

// A connection counts the lines of each request's head, which net/http does not.
type connection struct {
	net.Conn
	in        *bufio.Reader
	seat      *limit.Seat
	hangUp    func() // at once, with no goodbye from TLS
	headLines atomic.Int64
}

type connectionKey struct{}

// pastTheHead is a count from which no body has the lines to reach the limit.
const pastTheHead = -1 << 62

func (c *connection) Read(p []byte) (int, error) {
	if c.headLines.Load() > maxHeadLines {
		return 0, errLongHead
	} else if _, err := c.in.Peek(1); err != nil {
		return 0, err
	}
	ready, _ := c.in.Peek(min(len(p), c.in.Buffered()))
	size, lines := 0, int64(0)
	for line := range bytes.Lines(ready) {
		size += len(line)
		if bytes.HasSuffix(line, []byte("\n")) {
			lines++
		}
		if lines == linesAtOnce {
			break
		}
	}
	c.headLines.Add(lines)
	return c.in.Read(p[:size])
}

func (c *connection) Close() error {
	defer c.seat.Leave()
	return c.Conn.Close()
}
