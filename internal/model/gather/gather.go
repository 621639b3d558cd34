// Package gather makes one system call of the writes, or the reads, that come close together.
//
// net/http flushes a message's head apart from its body, and each stream apart
// from the next. Every flush wakes the other end, and at hundreds of messages a
// second that costs more than making and parsing them.
package gather

import (
	"bytes"
	"net"
	"sync"
	"time"
)

const (
	linger  = time.Millisecond // that a write waits for others
	maxHeld = 64 << 10         // beyond this, the writer waits for the socket
	parting = time.Second      // that Close waits for a peer that does not read
)

// Buffers are shared, because most connections hold nothing most of the time.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

type conn struct {
	net.Conn

	mu    sync.Mutex
	held  *bytes.Buffer // nil if there is nothing to send
	timer *time.Timer
	err   error
}

// Writes returns a connection that sends what is written within about a millisecond.
// If that fails it closes, so that whoever waits for a reply finds out.
func Writes(inner net.Conn) net.Conn {
	c := &conn{Conn: inner}
	c.timer = time.AfterFunc(time.Hour, c.flush)
	c.timer.Stop()
	return c
}

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	if c.held == nil {
		c.held = buffers.Get().(*bytes.Buffer)
		c.timer.Reset(linger)
	}
	c.held.Write(p)
	if c.held.Len() >= maxHeld {
		if c.send(); c.err != nil {
			return 0, c.err
		}
	}
	return len(p), nil
}

func (c *conn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.send()
}

func (c *conn) send() {
	if c.held == nil {
		return
	}
	if _, c.err = c.Conn.Write(c.held.Bytes()); c.err != nil {
		c.Conn.Close()
	}
	c.held.Reset()
	buffers.Put(c.held)
	c.held = nil
}

// Close sends what is held first.
func (c *conn) Close() error {
	c.SetWriteDeadline(time.Now().Add(parting)) // This also frees a send that is stuck.
	c.flush()
	return c.Conn.Close()
}

type reader struct {
	net.Conn
	pause func()
}

// Reads returns a connection that pauses when it has had to wait for bytes, so that more can come
// and be read with them. Bytes that have come already are never held up, and nor is the end.
func Reads(inner net.Conn, pause func()) net.Conn { return reader{inner, pause} }

func (r reader) Read(p []byte) (int, error) {
	began := time.Now()
	n, err := r.Conn.Read(p)
	if n > 0 && time.Since(began) > linger {
		r.pause()
	}
	return n, err
}

// A Listener gathers the writes of each connection that it accepts.
type Listener struct{ net.Listener }

func (l Listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Writes(c), nil
}
