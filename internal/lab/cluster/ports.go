package cluster

import (
	"fmt"
	"net"

	"github.com/tallyhall/tallyhall/internal/lab/ports"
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
		for _, addr := range []*string{&places[v].Peer, &places[v].Metrics} {
			l, err := ports.Listen()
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
		return ports.Listen()
	}
	return net.Listen("tcp", ports.Addr(base+offset))
}

// MoveAPIs has the validators serve at port and those after it, from their next start.
func (c *Cluster) MoveAPIs(port int) error {
	for _, n := range c.Nodes {
		if err := n.MoveAPI(ports.Addr(port + n.Index)); err != nil {
			return err
		}
	}
	return nil
}

// MoveAPI has a stopped node serve at another address.
func (n *Node) MoveAPI(addr string) error {
	n.Home.Settings.API, n.URL = addr, "http://"+addr
	return n.Home.SaveSettings()
}
