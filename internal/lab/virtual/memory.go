package virtual

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/ports"
)

const (
	window    = 4 << 20 // how far a writer may be ahead of its reader: about what Linux allows on loopback
	backlog   = 4096    // how many calls may wait to be accepted
	firstPort = 1024
)

// memory is a loopback network in memory. Unlike [net.Pipe] it buffers, as TCP does, so both ends may write at once.
type memory struct {
	listeners sync.Map // by address
	portsUsed atomic.Int32
	client    *http.Client
}

func newMemory() *memory {
	m := new(memory)
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return m.Dial(ctx, addr) }
	m.client = &http.Client{Transport: &http.Transport{DialContext: dial}}
	return m
}

func (m *memory) FreeAddr() (string, error) { return m.nextAddr(), nil }

func (m *memory) nextAddr() string { return ports.Addr(firstPort + int(m.portsUsed.Add(1))) }

func (m *memory) Listen(addr string) (net.Listener, error) {
	if _, port, _ := net.SplitHostPort(addr); port == "0" {
		addr = m.nextAddr()
	}
	l := &listener{network: m, addr: address(addr), calls: make(chan net.Conn, backlog), closed: make(chan struct{})}
	if _, taken := m.listeners.LoadOrStore(addr, l); taken {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	return l, nil
}

func (m *memory) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	refused := &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	found, ok := m.listeners.Load(addr)
	if !ok {
		return nil, refused
	}
	l, there, back, from := found.(*listener), newPipe(), newPipe(), address("127.0.0.1:1")
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.done || len(l.calls) == cap(l.calls) {
		return nil, refused
	}
	l.calls <- &conn{in: there, out: back, local: l.addr, remote: from}
	return &conn{in: back, out: there, local: from, remote: l.addr}, nil
}

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }

type listener struct {
	network *memory
	addr    address
	calls   chan net.Conn
	closed  chan struct{}
	mu      sync.Mutex
	done    bool
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.calls:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.done {
		return net.ErrClosed
	}
	l.done = true
	l.network.listeners.Delete(string(l.addr))
	close(l.closed)
	for {
		select {
		case c := <-l.calls:
			c.Close()
		default:
			return nil
		}
	}
}

// A pipe is one direction. It waits on a sync.Cond, which synctest counts as idle.
type pipe struct {
	mu      sync.Mutex
	changed sync.Cond
	data    []byte
	reader  end
	writer  end
}

type end struct {
	closed   bool
	deadline time.Time
	alarm    *time.Timer
}

func newPipe() *pipe {
	p := &pipe{}
	p.changed.L = &p.mu
	return p
}

func (p *pipe) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.changed.Broadcast()
}

func (p *pipe) setDeadline(e *end, at time.Time) error {
	p.change(func() {
		if e.alarm != nil {
			e.alarm.Stop()
		}
		if e.deadline = at; !at.IsZero() {
			e.alarm = time.AfterFunc(time.Until(at), func() { p.change(func() {}) })
		}
	})
	return nil
}

func (e *end) err() error {
	if e.closed {
		return net.ErrClosed
	} else if !e.deadline.IsZero() && !time.Now().Before(e.deadline) {
		return os.ErrDeadlineExceeded
	}
	return nil
}

type conn struct {
	in, out       *pipe
	local, remote address
}

func (c *conn) Read(b []byte) (int, error) {
	p := c.in
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		if err := p.reader.err(); err != nil {
			return 0, err
		} else if len(p.data) > 0 {
			n := copy(b, p.data)
			p.data = p.data[n:]
			p.changed.Broadcast()
			return n, nil
		} else if p.writer.closed {
			return 0, io.EOF
		}
		p.changed.Wait()
	}
}

func (c *conn) Write(b []byte) (n int, _ error) {
	p := c.out
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		if err := p.writer.err(); err != nil {
			return n, err
		} else if p.reader.closed {
			return n, syscall.EPIPE
		}
		if fits := min(len(b)-n, window-len(p.data)); fits > 0 {
			p.data, n = append(p.data, b[n:n+fits]...), n+fits
			p.changed.Broadcast()
		}
		if n == len(b) {
			return n, nil
		}
		p.changed.Wait()
	}
}

func (c *conn) Close() error {
	c.in.change(func() { c.in.reader.closed, c.in.data = true, nil })
	c.out.change(func() { c.out.writer.closed = true })
	return c.SetDeadline(time.Time{})
}

func (c *conn) LocalAddr() net.Addr                 { return c.local }
func (c *conn) RemoteAddr() net.Addr                { return c.remote }
func (c *conn) SetReadDeadline(at time.Time) error  { return c.in.setDeadline(&c.in.reader, at) }
func (c *conn) SetWriteDeadline(at time.Time) error { return c.out.setDeadline(&c.out.writer, at) }
func (c *conn) SetDeadline(at time.Time) error {
	_ = c.SetReadDeadline(at)
	return c.SetWriteDeadline(at)
}
