package mesh

import (
	"net"
	"testing"
)

type silentCaller struct {
	net.Conn
	host     int
	isClosed bool
}

func (c *silentCaller) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, byte(c.host>>8), byte(c.host))}
}

func (c *silentCaller) Close() error {
	c.isClosed = true
	return nil
}

func TestStrangersWhoFillAllHandshakesKeepNoMemberOut(t *testing.T) {
	for _, hosts := range []int{1, 7, maxHandshakes / 2} {
		h, member := &handshakes{from: map[string]int{}}, new(silentCaller)
		var entered []*silentCaller
		flood := func() {
			for i := range 2 * maxHandshakes {
				if stranger := (&silentCaller{host: 1 + i%hosts}); h.enter(stranger) {
					entered = append(entered, stranger)
				}
			}
		}
		flood()
		hasPlace := h.enter(member)
		flood()
		if !hasPlace || member.isClosed {
			t.Errorf("%d addresses kept a member out", hosts)
		}
		open := 0
		for _, c := range append(entered, member) {
			h.leave(c)
			if !c.isClosed {
				open++
			}
		}
		if open != maxHandshakes || len(h.from) > 0 {
			t.Errorf("%d callers were open, and %d addresses are still counted", open, len(h.from))
		}
	}
}
