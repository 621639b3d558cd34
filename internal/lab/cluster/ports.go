package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// Free ports are drawn from below the range that the kernel hands to outgoing
// connections, which could otherwise take a dead validator's port.
const (
	lowestPort = 10_000
	portRange  = 22_000
)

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
		l, err := Listen()
		if err != nil {
			return nil, err
		}
		held, places[v].Peer = append(held, l), l.Addr().String()
	}
	return places, nil
}

func listenAt(base, offset int) (net.Listener, error) {
	if base == 0 {
		return Listen()
	}
	return net.Listen("tcp", loopback(base+offset))
}

// Listen listens at a free loopback port that is likely to stay free across a restart.
func Listen() (net.Listener, error) {
	for range 1000 {
		if l, err := listenAt(lowestPort, rand.IntN(portRange)); err == nil {
			return l, nil
		}
	}
	return nil, errors.New("no free port on 127.0.0.1")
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
