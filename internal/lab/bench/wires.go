package bench

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

// wires carry the connections that a partition will cut, without needing root.
//
// A local validator dials through a relay only those that some partition parts
// it from, so a scenario without one pays nothing. Every connection has one
// dialler, whose machine relays it. A cut relay goes silent and does not hang
// up, as a real partition gives no notice either.
type wires struct {
	partitions []scenario.Action
	route      map[int]map[record.Validator]string
	ctx        context.Context
	close      context.CancelFunc

	mu      sync.Mutex
	cut     map[int]bool  // by the partition's ID
	changed chan struct{} // closed, and replaced, when cut changes
}

func layWires(partitions []scenario.Action, places []cluster.Place, local []int) (*wires, error) {
	w := &wires{partitions: partitions, route: map[int]map[record.Validator]string{}, cut: map[int]bool{}, changed: make(chan struct{})}
	w.ctx, w.close = context.WithCancel(context.Background())
	relays := map[string]string{} // diallers that are parted from a validator alike share its relay
	for _, from := range local {
		w.route[from] = map[record.Validator]string{}
		for to, place := range places {
			parting := w.between(from, to)
			if len(parting) == 0 {
				continue
			}
			name := fmt.Sprint(to, parting)
			if relays[name] == "" {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				if err != nil {
					return w, fmt.Errorf("lay a relay for partitions: %w", err)
				}
				relays[name] = listener.Addr().String()
				go w.relay(listener, place.Peer, parting)
			}
			w.route[from][record.Validator(to)] = relays[name]
		}
	}
	return w, nil
}

// between returns the IDs of the partitions that part two validators.
func (w *wires) between(a, b int) (ids []int) {
	for _, p := range w.partitions {
		if slices.Contains(p.Victims, a) != slices.Contains(p.Victims, b) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// routes says where a local validator must dial the others.
func (w *wires) routes(v int) map[record.Validator]string { return w.route[v] }

func (w *wires) set(id int, cut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cut[id] = cut
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *wires) heal() {
	for _, p := range w.partitions {
		w.set(p.ID, false)
	}
}

// pass waits while any of the partitions is in force. It fails once the wires are closed.
func (w *wires) pass(parting []int) bool {
	for {
		w.mu.Lock()
		cut, changed := slices.ContainsFunc(parting, func(id int) bool { return w.cut[id] }), w.changed
		w.mu.Unlock()
		if !cut {
			return w.ctx.Err() == nil
		}
		select {
		case <-changed:
		case <-w.ctx.Done():
			return false
		}
	}
}

func (w *wires) relay(listener net.Listener, target string, parting []int) {
	context.AfterFunc(w.ctx, func() { listener.Close() })
	// While it is cut, new connections stay in the kernel's queue and cost us no files.
	for w.pass(parting) {
		near, err := listener.Accept()
		if err != nil {
			continue
		}
		go func() {
			defer near.Close()
			if !w.pass(parting) {
				return
			}
			far, err := new(net.Dialer).DialContext(w.ctx, "tcp", target)
			if err != nil {
				return
			}
			defer context.AfterFunc(w.ctx, func() { far.Close() })()
			go w.carry(near, far, parting)
			w.carry(far, near, parting)
		}()
	}
}

// carry copies one way, and hangs up on the receiver when the sender has.
func (w *wires) carry(to, from net.Conn, parting []int) {
	defer to.Close()
	buffer := make([]byte, 16<<10)
	for {
		n, err := from.Read(buffer)
		if !w.pass(parting) || err != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}
