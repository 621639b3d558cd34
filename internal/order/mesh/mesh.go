// Package mesh connects a fixed list of members by links that carry frames.
// Each end proves its Ed25519 key in a TLS 1.3 handshake, so a link knows
// which member it reaches, and a stranger gets no further than the handshake.
package mesh

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	dialTimeout      = time.Second
	handshakeTimeout = 3 * time.Second
	maxHandshakes    = 1024 // beyond this, callers wait in the kernel's backlog

	// A member's newest links replace its oldest, which a restart or a
	// partition may have left open at this end only.
	linksPerMember = 2
)

// A Member is a key, and the host:port at which its holder listens.
type Member struct {
	Key  ed25519.PublicKey
	Addr string
}

// A Service is one use of links. Both ends must give it the same name.
type Service struct {
	Name string
	// Serve handles a link that another member opened, until it fails.
	Serve func(*Link)
}

// A Mesh is one member's end of all its links.
type Mesh struct {
	members  []Member
	cert     tls.Certificate
	listener net.Listener

	mu      sync.Mutex
	inbound map[caller][]*Link
}

type caller struct {
	member  int
	service string
}

// Listen binds addr. Nobody is answered until Serve is called.
func Listen(addr string, key ed25519.PrivateKey, members []Member) (*Mesh, error) {
	// The certificate only carries the key: nobody looks at the rest.
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("making a certificate: %w", err)
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return &Mesh{
		members:  members,
		cert:     tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key},
		listener: listener,
		inbound:  map[caller][]*Link{},
	}, nil
}

// Close stops listening. Links end with the contexts given to Serve and Dial.
func (m *Mesh) Close() error { return m.listener.Close() }

// Serve answers other members until the mesh is closed.
func (m *Mesh) Serve(ctx context.Context, services ...Service) {
	var names []string
	for _, s := range services {
		names = append(names, s.Name)
	}
	config := m.tlsConfig(names...)
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		conn, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(50 * time.Millisecond) // Most likely out of file descriptors.
			continue
		}
		handshakes <- struct{}{}
		go func() {
			link, err := m.handshake(ctx, tls.Server(conn, config))
			<-handshakes
			if err != nil {
				return
			}
			defer link.Close()
			if i := slices.Index(names, link.service); i >= 0 {
				m.admit(link)
				services[i].Serve(link)
			}
		}()
	}
}

func (m *Mesh) admit(link *Link) {
	m.mu.Lock()
	defer m.mu.Unlock()
	from := caller{link.Member, link.service}
	links := append(m.inbound[from], link)
	if len(links) > linksPerMember {
		links[0].Close()
		links = slices.Delete(links, 0, 1)
	}
	m.inbound[from] = links
}

// Dial opens a link to a member's service. The link is closed when ctx ends.
func (m *Mesh) Dial(ctx context.Context, member int, service string) (*Link, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", m.members[member].Addr)
	if err != nil {
		return nil, err
	}
	link, err := m.handshake(ctx, tls.Client(conn, m.tlsConfig(service)))
	if err != nil {
		return nil, err
	}
	if link.Member != member {
		link.Close()
		return nil, fmt.Errorf("member %d answers at the address of member %d", link.Member, member)
	}
	return link, nil
}

func (m *Mesh) tlsConfig(services ...string) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{m.cert},
		NextProtos:       services,
		CurvePreferences: []tls.CurveID{tls.X25519},
		// TLS proves that the other end holds the key in its certificate. In
		// place of an authority, handshake looks that key up among the members.
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func (m *Mesh) handshake(ctx context.Context, conn *tls.Conn) (*Link, error) {
	limited, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := conn.HandshakeContext(limited); err != nil {
		conn.NetConn().Close()
		return nil, err
	}
	state := conn.ConnectionState()
	key := state.PeerCertificates[0].PublicKey
	member := slices.IndexFunc(m.members, func(m Member) bool { return m.Key.Equal(key) })
	if member < 0 {
		conn.NetConn().Close()
		return nil, errors.New("the other end is not a member")
	}
	return newLink(ctx, conn, member, state.NegotiatedProtocol), nil
}
