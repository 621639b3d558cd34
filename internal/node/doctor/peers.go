package doctor

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	peerTimeout = 3 * time.Second
	peersAtOnce = 64
	peersNamed  = 3
)

func checkPeers(ctx context.Context, h *home.Home) Finding {
	current, err := h.CurrentEpoch()
	if err != nil {
		return found(Failure, "remove epochs.json, and the node will write it again", "%v", err)
	}
	members := current.Validators
	troubles := make([]string, len(members))
	var calls errgroup.Group
	calls.SetLimit(peersAtOnce)
	for i, member := range members {
		if v := record.Validator(i); v != h.Settings.Self && current.Has(v) {
			calls.Go(func() error {
				if err := Greet(ctx, cmp.Or(h.Settings.Routes[v], member.Addr), member.Key); err != nil {
					troubles[i] = fmt.Sprintf("v%d: %v", i, err)
				}
				return nil
			})
		}
	}
	_ = calls.Wait() // Their errors are in troubles.
	troubles = slices.DeleteFunc(troubles, func(trouble string) bool { return trouble == "" })
	others, lost := current.Size()-1, len(troubles)
	if lost == 0 {
		return found(OK, "", "all %d others answer with their keys", others)
	}
	verdict, consequence := Warning, ""
	if 3*lost >= current.Size() {
		verdict, consequence = Failure, ", too few for the log to go on"
	}
	return found(verdict, "check that they are running, and the firewall and routes", "%d of %d others answer%s; %s",
		others-lost, others, consequence, strings.Join(troubles[:min(lost, peersNamed)], "; "))
}

// Greet has a peer prove its key, and hangs up without giving its own. As a
// member it would displace the running validator's link.
func Greet(ctx context.Context, addr string, key ed25519.PublicKey) error {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: peerTimeout}, Config: &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	if !key.Equal(conn.(*tls.Conn).ConnectionState().PeerCertificates[0].PublicKey) {
		return errors.New("another key answers at " + addr)
	}
	return nil
}

// checkAddress is for a validator that has no peers yet: can it listen where its card says?
func checkAddress(ctx context.Context, h *home.Home) Finding {
	cards, _ := filepath.Glob(filepath.Join(h.Dir, "*.card"))
	var card struct{ Addr string }
	if len(cards) == 1 {
		file, _ := os.ReadFile(cards[0])
		_ = json.Unmarshal(file, &card) // What cannot be read gives no address.
	}
	if card.Addr == "" {
		return found(Warning, "keep the card that tallyhall init made in this directory, and no other", "it has no card to take its address from")
	}
	listener, err := net.Listen("tcp", cmp.Or(h.Settings.Listen, card.Addr))
	if err != nil {
		return found(Failure, `free the port; or behind NAT, set "listen" in settings.json to an address such as 0.0.0.0:7300`, "%v", err)
	}
	defer listener.Close()
	conn, err := (&net.Dialer{Timeout: peerTimeout}).DialContext(ctx, "tcp", card.Addr)
	if err != nil {
		return found(Warning, "check the name, the firewall and any forwarding", "it can listen, but cannot reach itself: %v", err)
	}
	conn.Close()
	return found(OK, "", "it can listen for peers at %s; it has joined no network yet", card.Addr)
}
