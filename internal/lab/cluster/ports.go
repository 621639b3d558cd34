package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Free ports are drawn from below the range that the kernel hands to outgoing
// connections, which could otherwise take a dead validator's port. Those lower
// still are left to the tests of package order.
const (
	lowestPort = 16_000
	portRange  = 16_000
)

// A validator's port looks free until it starts, and whenever it is down. So
// the process that drew a port also holds the UDP port of that number for as
// long as it lives, which tells other clusters on this machine to keep off.
var claims struct {
	sync.Mutex
	held []net.PacketConn
}

// Loopback returns places on this machine. The APIs are at apiPort and the
// ports after it, or at free ones if apiPort is 0.
func Loopback(validators, apiPort int) ([]Place, error) {
	places := make([]Place, validators)
	var held []net.Listener // so that no port is chosen twice
	defer func() {
		for _, l := range held {
			l.Close()
		}
	}()
	for v := range places {
		l, err := listenAt(apiPort, v)
		if err != nil {
			return nil, fmt.Errorf("the API of validator %d: %w", v, err)
		}
		held, places[v].API = append(held, l), l.Addr().String()
	}
	for v := range places {
		for _, addr := range []*string{&places[v].Peer, &places[v].Metrics} {
			l, err := Listen()
			if err != nil {
				return nil, err
			}
			held, *addr = append(held, l), l.Addr().String()
		}
	}
	return places, nil
}

func listenAt(base, offset int) (net.Listener, error) {
	if base == 0 {
		return Listen()
	}
	return net.Listen("tcp", loopback(base+offset))
}

// Listen listens at a free loopback port that no other cluster will draw while this process lives.
func Listen() (net.Listener, error) {
	for range 1000 {
		if l, err := claim(loopback(lowestPort + rand.IntN(portRange))); err == nil {
			return l, nil
		}
	}
	return nil, errors.New("no free port on 127.0.0.1")
}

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

// MoveAPIs has the validators serve at port and those after it, from their next start.
func (c *Cluster) MoveAPIs(port int) error {
	for _, n := range c.Nodes {
		n.Home.Settings.API = loopback(port + n.Index)
		n.URL = "http://" + n.Home.Settings.API
		if err := n.Home.SaveSettings(); err != nil {
			return err
		}
	}
	return nil
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
