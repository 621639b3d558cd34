package api

import (
	"net"
	"net/netip"
	"sync"
)

// shares divides a pool of slots among client addresses. A client's limit shrinks
// with the room that is left, so one can take four fifths and no more, a
// second four fifths of the rest, and a newcomer finds room until the very end.
// The limit is generous because a proxy, or a whole office, is one address.
type shares struct {
	mu   sync.Mutex
	free int
	held map[netip.Addr]int
}

func newShares(slots int) *shares { return &shares{free: slots, held: map[netip.Addr]int{}} }

// take gives a slot to the client at a host:port. Release may be called twice.
func (s *shares) take(remote string) (release func(), ok bool) {
	client := clientAt(remote)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held[client] >= 4*s.free {
		return nil, false
	}
	s.free--
	s.held[client]++
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.free++
		if s.held[client]--; s.held[client] == 0 {
			delete(s.held, client)
		}
	}), true
}

// clientAt counts a whole IPv6 network as one client, since one machine has it.
func clientAt(remote string) netip.Addr {
	from, _ := netip.ParseAddrPort(remote) // All who have no address are one client.
	addr := from.Addr().Unmap()
	if addr.Is6() {
		return netip.PrefixFrom(addr, 64).Masked().Addr()
	}
	return addr
}

// A sharedListener hangs up on a client that has its share of connections.
type sharedListener struct {
	net.Listener
	connections *shares
}

func (l sharedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if release, ok := l.connections.take(conn.RemoteAddr().String()); ok {
			return sharedConn{conn, release}, nil
		}
		conn.Close()
	}
}

type sharedConn struct {
	net.Conn
	release func()
}

func (c sharedConn) Close() error {
	c.release()
	return c.Conn.Close()
}
