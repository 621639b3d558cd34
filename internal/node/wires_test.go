package node_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/ports"
	"github.com/tallyhall/tallyhall/internal/record"
)

// wires relay all connections between validators, so that one validator can be cut off without root.
// A cut wire goes silent and does not hang up, as in a real partition.
type wires struct {
	routes []map[record.Validator]string // for each validator, where it must dial the others
	cutOff atomic.Pointer[int]
}

// layWires takes each validator's address for peers.
func (n *network) layWires(peers []string) *wires {
	w := &wires{routes: make([]map[record.Validator]string, len(peers))}
	for from := range peers {
		w.routes[from] = map[record.Validator]string{}
		for to, peer := range peers {
			listener, err := ports.Listen()
			n.must(err)
			context.AfterFunc(n.ctx, func() { listener.Close() })
			w.routes[from][record.Validator(to)] = listener.Addr().String()
			go relay(listener, peer, func() bool { v := w.cutOff.Load(); return v != nil && (*v == from || *v == to) })
		}
	}
	return w
}

func (w *wires) cut(validator int, lasting time.Duration) {
	w.cutOff.Store(&validator)
	time.Sleep(lasting)
	w.cutOff.Store(nil)
}

func relay(listener net.Listener, peer string, isCut func() bool) {
	carry := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(heldWriter{to, isCut}, from) // Either end may hang up.
	}
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		if far, err := net.Dial("tcp", peer); err != nil {
			near.Close()
		} else {
			go carry(far, near)
			go carry(near, far)
		}
	}
}

// A heldWriter writes nothing while its wire is cut.
type heldWriter struct {
	to    io.Writer
	isCut func() bool
}

func (w heldWriter) Write(p []byte) (int, error) {
	for w.isCut() {
		time.Sleep(20 * time.Millisecond)
	}
	return w.to.Write(p)
}
