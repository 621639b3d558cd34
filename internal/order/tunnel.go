package order

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"sync"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

const (
	heartbeat = 250 * time.Millisecond
	// A peer that sends nothing for this long is dropped.
	peerPatience = 2 * time.Second
	// maxChunkBytes is how much of CometBFT's stream one frame may carry.
	maxChunkBytes = 64 << 10
)

// tunnels carry CometBFT's connections over the mesh. It listens on loopback
// alone, so a validator needs one port, no stranger ever reaches CometBFT, and
// each of its peers is known to be one member, who can be named and banned.
type tunnels struct {
	*Comet
	// key is CometBFT's name for this node. It is new at each start, since peers
	// refuse a name that is connected already, as that of an earlier run may be.
	key      cmted.PrivKey
	entrance string // where CometBFT listens

	mu   sync.Mutex
	open map[string]*tunnel // by the address at which CometBFT sees each
}

type tunnel struct {
	link *mesh.Link
	name p2p.ID
}

func newTunnels(c *Comet) *tunnels {
	return &tunnels{Comet: c, key: cmted.GenPrivKey(), open: map[string]*tunnel{}}
}

// nameClaim is what a name's key signs, so that no other member can claim that name.
func nameClaim(member []byte) []byte { return append([]byte("tallyhall log peer "), member...) }

// greet exchanges names with the other end.
func (t *tunnels) greet(link *mesh.Link) (*tunnel, error) {
	key := ed25519.PrivateKey(t.key)
	if err := link.Write(append(key.Public().(ed25519.PublicKey), ed25519.Sign(key, nameClaim(t.public()))...)); err != nil {
		return nil, err
	}
	const size = ed25519.PublicKeySize + ed25519.SignatureSize
	hello, err := link.Read(size, peerPatience)
	if err != nil {
		return nil, err
	}
	if len(hello) != size {
		return nil, errMalformed
	}
	name := cmted.PubKey(hello[:ed25519.PublicKeySize])
	if !name.VerifySignature(nameClaim(link.Key[:]), hello[ed25519.PublicKeySize:]) {
		return nil, errMalformed
	}
	return &tunnel{link, p2p.PubKeyToID(name)}, nil
}

// carry joins a link to CometBFT, in one of the two ways below, until either end fails.
func (t *tunnels) carry(link *mesh.Link, join func(*tunnel) (net.Conn, error)) {
	defer link.Close()
	through, err := t.greet(link)
	var conn net.Conn
	if err == nil {
		conn, err = join(through)
	}
	if err == nil {
		err = pump(link, conn)
	}
	t.conduct.judge(link, err)
	t.cfg.Logger.Debug("lost a peer", "member", link.Member, "reason", err)
}

// asCaller has CometBFT call out through a tunnel.
func (t *tunnels) asCaller(through *tunnel) (net.Conn, error) {
	listener, err := listenLocally()
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	t.register(listener.Addr(), through)
	go t.engine.node.Switch().DialPeerWithAddress(p2p.NewNetAddress(through.name, listener.Addr())) // If it fails, it hangs up.
	if err := listener.SetDeadline(time.Now().Add(peerPatience)); err != nil {
		return nil, err
	}
	return listener.Accept()
}

// asCalled brings a call to CometBFT.
func (t *tunnels) asCalled(through *tunnel) (net.Conn, error) {
	conn, err := net.DialTimeout("tcp", t.entrance, peerPatience)
	if err == nil {
		t.register(conn.LocalAddr(), through)
	}
	return conn, err
}

func (t *tunnels) register(addr net.Addr, through *tunnel) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open[addr.String()] = through
	context.AfterFunc(through.link.Context(), func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.open[addr.String()] == through {
			delete(t.open, addr.String())
		}
	})
}

// linkTo returns the link behind one of CometBFT's peers, or nil if it has come another way.
func (t *tunnels) linkTo(peer p2p.Peer) *mesh.Link {
	t.mu.Lock()
	defer t.mu.Unlock()
	through := t.open[peer.RemoteAddr().String()]
	if through == nil || through.name != peer.ID() {
		return nil
	}
	return through.link
}

// linked returns the members to which a tunnel is open.
func (t *tunnels) linked() map[int]bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	members := map[int]bool{}
	for _, through := range t.open {
		members[through.link.Member] = true
	}
	return members
}

// pump copies both ways. An empty frame shows that a quiet link is alive.
func pump(link *mesh.Link, conn net.Conn) error {
	context.AfterFunc(link.Context(), func() { conn.Close() })
	go func() {
		defer link.Close()
		chunk := make([]byte, maxChunkBytes)
		for conn.SetReadDeadline(time.Now().Add(heartbeat)) == nil {
			n, err := conn.Read(chunk)
			if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
				err = nil
			}
			if cmp.Or(err, link.Write(chunk[:n])) != nil {
				return
			}
		}
	}()
	for {
		chunk, err := link.Read(maxChunkBytes, peerPatience)
		if err != nil {
			return err
		}
		if len(chunk) == 0 {
			time.Sleep(time.Millisecond) // Nobody else charges for these.
		}
		if _, err := conn.Write(chunk); err != nil {
			return err
		}
	}
}
