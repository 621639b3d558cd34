package mesh

import (
	"net"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/fairqueue"
)

const maxHandshakes = 1024

// handshakes are the callers that have yet to prove who they are. When there is no more room, a new one takes the
// place of the oldest from the address that has most, if that has more than its own. So callers that say nothing keep nobody else out.
type handshakes struct {
	mu      sync.Mutex
	waiting []handshake // oldest first
	from    map[string]int
}

type handshake struct {
	conn    net.Conn
	address string
}

// enter reports whether there is a place for a caller, who must then leave it.
func (h *handshakes) enter(conn net.Conn) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	address := fairqueue.ClientAt(conn.RemoteAddr().String())
	if len(h.waiting) == maxHandshakes {
		victim := slices.MaxFunc(h.waiting, func(a, b handshake) int { return h.from[a.address] - h.from[b.address] })
		if h.from[victim.address] <= h.from[address] {
			return false
		}
		h.remove(victim.conn)
		victim.conn.Close()
	}
	h.waiting = append(h.waiting, handshake{conn, address})
	h.from[address]++
	return true
}

func (h *handshakes) leave(conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.remove(conn)
}

func (h *handshakes) remove(conn net.Conn) {
	i := slices.IndexFunc(h.waiting, func(w handshake) bool { return w.conn == conn })
	if i < 0 {
		return
	}
	address := h.waiting[i].address
	h.waiting = slices.Delete(h.waiting, i, i+1)
	h.from[address]--
	if h.from[address] == 0 {
		delete(h.from, address)
	}
}
