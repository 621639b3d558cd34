package mesh

import (
	"crypto/ed25519"
	"net"
	"testing"
	"time"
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

// A stalledCaller never ends its handshake, even at its deadline, until the test is over.
type stalledCaller struct {
	net.Conn
	over <-chan struct{}
}

func (c stalledCaller) Read([]byte) (int, error) {
	<-c.over
	return 0, net.ErrClosed
}

// A floodedListener has some stalled callers ahead of its real ones.
type floodedListener struct {
	net.Listener
	ahead int
	over  <-chan struct{}
}

func (l *floodedListener) Accept() (net.Conn, error) {
	if l.ahead == 0 {
		return l.Listener.Accept()
	}
	l.ahead--
	conn, _ := net.Pipe()
	return stalledCaller{conn, l.over}, nil
}

func TestAMemberLinksBehindMoreStalledHandshakesThanThereIsRoomFor(t *testing.T) {
	var meshes []*Mesh
	var members []Member
	for number := range 2 {
		public, private, _ := ed25519.GenerateKey(nil)
		m, err := Listen("127.0.0.1:0", private)
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		meshes, members = append(meshes, m), append(members, Member{Number: number, Key: public, Addr: m.listener.Addr().String()})
	}
	for _, m := range meshes {
		m.SetMembers(members)
	}
	meshes[1].listener = &floodedListener{meshes[1].listener, maxHandshakes + 1, t.Context().Done()}
	go meshes[1].Serve(t.Context(), Service{Name: "any", Serve: func(*Link) { <-t.Context().Done() }})
	for deadline := time.Now().Add(time.Minute); ; { // A busy machine can outlast a dial.
		if _, err := meshes[0].Dial(t.Context(), 1, "any"); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}
