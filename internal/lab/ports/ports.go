// Package ports draws loopback ports for nodes that start, stop and start again,
// so that nothing else on the machine takes one while its node is down.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Ports are drawn from below the range that the kernel hands to outgoing connections.
const (
	lowest = 11_000
	span   = 21_000
	tries  = 1000
)

var errNoneFree = errors.New("no free port on 127.0.0.1")

// A node's port looks free until it starts, and whenever it is down. So the
// process that drew a port also holds the UDP port of that number for as long
// as it lives, which tells others who draw here to keep off.
var claims struct {
	sync.Mutex
	held []net.PacketConn
}

// Listen listens at a free port, which nobody will draw again while this process lives.
func Listen() (net.Listener, error) {
	for range tries {
		if l, err := claim(Addr(lowest + rand.IntN(span))); err == nil {
			return l, nil
		}
	}
	return nil, errNoneFree
}

// Reserve is Listen for n ports in a row, which the caller will listen at later. It returns the first.
func Reserve(n int) (first int, err error) {
	first = lowest + rand.IntN(span/2)
	for port := first; port < lowest+span; port++ {
		if l, err := claim(Addr(port)); err != nil || l.Close() != nil {
			first = port + 1
		} else if port-first+1 == n {
			return first, nil
		}
	}
	return 0, errNoneFree
}

// Addr is the loopback address with that port.
func Addr(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func claim(addr string) (net.Listener, error) {
	mark, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	l, err := net.Listen("tcp", addr)
	if err != nil {
		mark.Close()
		return nil, err
	}
	claims.Lock()
	defer claims.Unlock()
	claims.held = append(claims.held, mark)
	return l, nil
}
