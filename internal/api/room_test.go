package api

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
)

func TestAnApplicationGetsItsShareOfARoomThatStrangersFill(t *testing.T) {
	r, kept := newRoom(100), 0
	var seats []*seat
	for i := range 300 {
		if s := r.enter(fmt.Sprint("stranger ", i), func() {}); s != nil {
			seats = append(seats, s)
		}
	}
	for ; kept < 100; kept++ {
		s := r.enter("application", func() { t.Error("an application was evicted") })
		if s == nil {
			break
		}
		s.keep()
		seats = append(seats, s, r.enter(fmt.Sprint("newcomer ", kept), func() {}))
	}
	if kept != 80 || r.shares.free != 0 {
		t.Errorf("the application got %d seats of 100, and %d are free", kept, r.shares.free)
	}
	for _, s := range seats {
		s.leave()
	}
	if r.shares.free != 100 || r.evictable != 0 || len(r.strangers) != 0 {
		t.Errorf("in the end %d are free, and %d listed at %d addresses", r.shares.free, r.evictable, len(r.strangers))
	}
}

// A caller is a listener at which one connection waits, from an address.
type caller struct {
	net.Conn
	from net.IP
}

func (c caller) Accept() (net.Conn, error) { return c, nil }
func (c caller) Addr() net.Addr            { return nil }
func (c caller) RemoteAddr() net.Addr      { return &net.TCPAddr{IP: c.from} }

func TestADoorHangsUpOnAStrangerToLetANewcomerIn(t *testing.T) {
	d := door{connections: newRoom(1)}
	dial := func(from byte) net.Conn {
		near, far := net.Pipe()
		d.Listener = caller{far, net.IPv4(192, 0, 2, from)}
		_, _ = d.Accept() // A caller has no errors.
		return near
	}
	stranger := dial(1)
	defer dial(2).Close()
	if _, err := stranger.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the stranger reads %v", err)
	}
}

// WithConnection makes a request look as if it had come by way of [Serve].
func WithConnection(r *http.Request, hangUp func()) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), connectionKey{}, &connection{hangUp: hangUp}))
}

func TestIdleConnectionsShutNobodyOut(t *testing.T) {
	r, evicted := newRoom(100), 0
	var seats []*seat
	for i := 0; r.shares.free > 0; i++ {
		if s := r.enter(fmt.Sprint("application ", i/10), func() { evicted++ }); s != nil {
			s.keep()
			seats = append(seats, s)
		}
	}
	seats[0].setIdle(true)
	seats[0].setIdle(false)
	if r.enter("probe", func() {}) != nil {
		t.Error("a connection that is in use made way")
	}
	for i, client := range []string{"application 0", "probe"} {
		seats[i].setIdle(true)
		s := r.enter(client, func() {})
		if s == nil || evicted != i+1 || r.shares.free != 0 {
			t.Fatalf("%s got the seat %v, with %d evicted and %d free", client, s, evicted, r.shares.free)
		}
		s.keep()
		seats[i].leave()
	}
	if r.leaving != 0 || len(r.idle) != 0 {
		t.Errorf("in the end %d are leaving, and %d clients are idle", r.leaving, len(r.idle))
	}
}
