package order

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A relayedPing makes a roll call, or ends a [recoverySync], by way of other members. Votes find their way around a broken
// link, so a log that ran before a node restarted must not need that link to run again.
//
// An answer is signed, and names the caller's nonce, so whoever passes it on can only withhold it.
type relayedPing struct {
	*Comet

	asking sync.Mutex

	mu    sync.Mutex
	heard map[int]sighting // by member
}

// A sighting says that a member stood at a height, at some moment after a time.
type sighting struct {
	height int64
	after  time.Time
}

// A summons asks whether a member stands at a height. With no height, it asks whether that knows of just these recoveries.
type summons struct {
	Member     int
	Height     int64
	Recoveries [sha256.Size]byte
	Caller     mesh.Key
	Run        string // the caller's
	Nonce      string
}

// mostSummoned is at a time, since a network that is starting has handshakes enough.
const mostSummoned = 4

var (
	summonsLimits  = limits{kindAsk: 1 << 10}
	presenceLimits = limits{kindStand: ed25519.SignatureSize}
)

func (s summons) frame() frame {
	body, _ := json.Marshal(s) // It has only texts and numbers.
	return newFrame(kindAsk, position{}, body)
}

func (s summons) signed(log string) []byte {
	return fmt.Appendf(nil, "tallyhall stand %s %s", log, s.frame().body())
}

func (h *relayedPing) service() string { return h.cfg.Service("stands") }

// rollCall counts the other members who have stood at a height since the given time. It asks after some of the rest.
func (h *relayedPing) rollCall(height int64, since time.Time) (sighted int) {
	stands := h.txForwarder.rollCall(position{height: height}, since, func(stand) bool { return true })
	present := slices.Collect(maps.Keys(stands))
	h.mu.Lock()
	defer h.mu.Unlock()
	var absent []int
	for _, member := range h.chain.at(height).turns {
		switch s := h.heard[member]; {
		case member == h.cfg.Self || slices.Contains(present, member):
		case s.height == height && s.after.After(since):
			sighted++
		default:
			absent = append(absent, member)
		}
	}
	if time.Since(since) > answerPatience {
		began := time.Now()
		go h.askAfter(h.chain.at(height), summons{Height: height}, absent, present, func(member int) {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.heard[member] = sighting{height, began}
		})
	}
	return len(present) + sighted
}

// helpSync asks after some of the members who have not answered the recovery sync. Those who have tell the recoveries, and these bear them out.
func (h *relayedPing) helpSync() {
	r := h.chain.latest()
	absent, present := h.recoverySync.attendance(r)
	h.askAfter(r, summons{Recoveries: sha256.Sum256(h.chain.recoveries().list())}, absent, present, func(member int) {
		h.recoverySync.hearOf(mesh.Key(r.members[member].Key))
	})
}

// askAfter summons a few of the absent, unless that was done in the last second.
func (h *relayedPing) askAfter(r *roster, s summons, absent, present []int, onYes func(member int)) {
	if len(present) == 0 || !h.asking.TryLock() {
		return
	}
	defer h.asking.Unlock()
	var calls sync.WaitGroup
	for _, i := range mathrand.Perm(len(absent))[:min(len(absent), mostSummoned)] {
		one := s
		one.Member = absent[i]
		calls.Go(func() {
			if h.summon(r, one, present[mathrand.N(len(present))]) {
				onYes(one.Member)
			}
		})
	}
	calls.Wait()
	sleep(h.ctx, time.Second)
}

func (h *relayedPing) summon(r *roster, s summons, byWayOf int) (yes bool) {
	s.Caller, s.Run, s.Nonce = mesh.Key(h.public()), h.mesh.Run(), rand.Text()
	answer, err := h.pass(s, byWayOf, 2*answerPatience)
	return err == nil && ed25519.Verify(r.members[s.Member].Key, s.signed(h.chain.id), answer.body())
}

func (h *relayedPing) affirms(s summons) bool {
	if s.Height > 0 {
		return h.standFor(&mesh.Link{Key: s.Caller, Run: s.Run}).height == s.Height
	}
	_, counts := h.recoverySync.standing() // first, so that the recoveries cover it
	return counts && sha256.Sum256(h.chain.recoveries().list()) == s.Recoveries
}

func (h *relayedPing) pass(s summons, to int, patience time.Duration) (frame, error) {
	ctx, cancel := context.WithTimeout(h.ctx, patience)
	defer cancel()
	link, err := h.mesh.Dial(ctx, to, h.service())
	if err != nil {
		return nil, err
	}
	defer link.Close()
	if err := link.Write(s.frame()); err != nil {
		return nil, err
	}
	return readFrame(link, presenceLimits, patience)
}

// serve answers a summons of this node, or passes on one of the caller's own. It says nothing unless the answer is yes.
func (h *relayedPing) serve(link *mesh.Link) error {
	f, err := readFrame(link, summonsLimits, answerPatience)
	if err != nil {
		return err
	}
	var s summons
	if err := cmp.Or(h.conduct.charge(link, f), json.Unmarshal(f.body(), &s)); err != nil {
		return err
	}
	if !h.affirms(s) {
		return nil
	}
	if s.Member == h.cfg.Self {
		return link.Write(newFrame(kindStand, position{}, ed25519.Sign(h.cfg.Key, s.signed(h.chain.id))))
	}
	if s.Caller != link.Key || !h.conduct.account(link.Key).summonses.Allow() {
		return nil
	}
	answer, err := h.pass(s, s.Member, answerPatience)
	if err != nil {
		return nil // That is no fault of the caller's.
	}
	return link.Write(answer)
}
