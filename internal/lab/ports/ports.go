// Package ports draws loopback ports for nodes that start, stop and start again,
// so that nothing else on the machine takes one while its node is down.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
)

const tries = 1000

// A span is the ports from first up to, but not including, end.
type span struct{ first, end int }

func (s span) size() int { return s.end - s.first }

// drawn are the ports that the kernel never hands to an outgoing connection, which would keep a node from starting.
var drawn = sync.OnceValue(func() span {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Only Linux has it.
	return clearOf(string(setting))
})

// clearOf takes the first and last port that the kernel hands out. It returns the longer run of ports on either side, from 11000 up.
func clearOf(setting string) span {
	const lowest, end, fewest = 11_000, 1 << 16, 2_000
	usual := span{lowest, 32_000} // which is clear on macOS, the BSDs and a stock Linux
	var low, high int
	if _, err := fmt.Sscan(setting, &low, &high); err != nil || low >= usual.end {
		return usual
	}
	longer := slices.MaxFunc([]span{{lowest, low}, {max(lowest, high+1), end}}, func(a, b span) int { return a.size() - b.size() })
	if longer.size() < fewest {
		return usual // The kernel uses nearly all, so no choice is safe.
	}
	return longer
}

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
		if l, err := claim(Addr(drawn().first + rand.IntN(drawn().size()))); err == nil {
			return l, nil
		}
	}
	return nil, errNoneFree
}

// Reserve is Listen for n ports in a row, which the caller will listen at later. It returns the first.
func Reserve(n int) (first int, err error) {
	first = drawn().first + rand.IntN(drawn().size()/2)
	for port := first; port < drawn().end; port++ {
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
