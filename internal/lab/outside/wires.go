package outside

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/ports"
	"github.com/tallyhall/tallyhall/internal/record"
)

// wires relay every connection between validators, so that any can be cut
// without root. A cut wire goes silent, as a real partition gives no notice.
type wires struct {
	relays [][]string // by the numbers of the dialler and of the dialled

	mu     sync.Mutex
	peers  []string                // where each number now listens
	silent func(from, to int) bool // nil while all are whole
}

func layWires(ctx context.Context, numbers int) (*wires, error) {
	w := &wires{relays: make([][]string, numbers), peers: make([]string, numbers)}
	for from := range numbers {
		for to := range numbers {
			listener, err := ports.Listen()
			if err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, func() { listener.Close() })
			w.relays[from] = append(w.relays[from], listener.Addr().String())
			go w.relay(ctx, listener, from, to)
		}
	}
	return w, nil
}

func (w *wires) routes(from int) map[record.Validator]string {
	routes := map[record.Validator]string{}
	for to, relay := range w.relays[from] {
		routes[record.Validator(to)] = relay
	}
	return routes
}

func (w *wires) plug(number int, peer string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.peers[number] = peer
}

// cut replaces the last cut; nil heals it.
func (w *wires) cut(silent func(from, to int) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.silent = silent
}

// pass waits until from can be heard by to, and returns where to listens.
func (w *wires) pass(ctx context.Context, from, to int) (peer string) {
	for {
		w.mu.Lock()
		silent, peer := w.silent != nil && w.silent(from, to), w.peers[to]
		w.mu.Unlock()
		if !silent || !rest(ctx, 50*time.Millisecond) {
			return peer
		}
	}
}

func (w *wires) relay(ctx context.Context, listener net.Listener, from, to int) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			if far, err := net.Dial("tcp", w.pass(ctx, from, to)); err == nil {
				go w.carry(ctx, near, far, from, to)
				w.carry(ctx, far, near, to, from)
			}
		}()
	}
}

func (w *wires) carry(ctx context.Context, sender, receiver net.Conn, from, to int) {
	defer receiver.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, err := sender.Read(buffer)
		if w.pass(ctx, from, to); err != nil {
			return
		}
		if _, err := receiver.Write(buffer[:n]); err != nil {
			return
		}
	}
}
