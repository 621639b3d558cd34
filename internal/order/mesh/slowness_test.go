package mesh

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// hearsLate reports whether a mesh gets a frame from a peer whose handshake, or whose frame, comes so late.
func hearsLate(t *testing.T, m *Mesh, greeting, frame time.Duration) (heard bool) {
	virtual.Bubble(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			time.Sleep(greeting)
			if link, err := m.handshake(t.Context(), tls.Server(&socket{Conn: far}, m.tlsConfig("echo"))); err == nil {
				time.Sleep(frame)
				_ = link.Write([]byte("hello")) // The reader may have gone.
			}
		}()
		link, err := m.handshake(t.Context(), tls.Client(&socket{Conn: near}, m.tlsConfig("echo")))
		if err == nil {
			_, err = link.Read(8, 2*time.Second)
		}
		heard = err == nil
		time.Sleep(time.Minute) // for the peer to end
	})
	return heard
}

func TestAStarvedProcessDoesNotTakeItsOwnDelayForSilence(t *testing.T) {
	const late = 4 * time.Second
	starved := slices.Repeat([]time.Duration{3 * nap}, 8)
	for name, c := range map[string]struct {
		naps  []time.Duration
		waits bool
	}{
		"with processors to spare": {nil, false},
		"after one pause":          {[]time.Duration{time.Minute}, false},
		"starved":                  {starved, true},
		"starved no longer":        {slices.Concat(starved, make([]time.Duration, 8)), false},
	} {
		m, err := Listen("127.0.0.1:0", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		for _, d := range c.naps {
			m.slowness.note(d)
		}
		if greeted, heard := hearsLate(t, m, late, 0), hearsLate(t, m, 0, late); greeted != c.waits || heard != c.waits {
			t.Errorf("%s, it waits for a handshake: %v, and for a frame: %v", name, greeted, heard)
		}
	}
}
