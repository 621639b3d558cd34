package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/tallyhall/tallyhall/internal/api/limit"
)

// A caller is a listener at which one connection waits, from an address.
type caller struct {
	net.Conn
	from net.IP
}

func (c caller) Accept() (net.Conn, error) { return c, nil }
func (c caller) Addr() net.Addr            { return nil }
func (c caller) RemoteAddr() net.Addr      { return &net.TCPAddr{IP: c.from} }

func TestADoorHangsUpOnAStrangerToLetANewcomerIn(t *testing.T) {
	d := door{connections: limit.NewQuota(1, maxEvicted)}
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
