package order

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// leastRecovery is less than operators need to find the log halted, and agree on a recovery.
const leastRecovery = time.Minute

// A recoverySync keeps a starting node from taking any block or epoch until it knows of every recovery.
//
// What a recovery gave up is truly signed, so whoever showed it first would be believed.
// A node's sign state lists the recoveries, but it may be lost, or a newcomer's, or the node may have
// been off for one. Such a node first asks everyone for their epochs and their newest header.
// It follows each answer in a chain apart, and keeps only the recoveries.
//
// The sync ends once the members of one epoch who have answered, and whose own sync is over, are more
// than can be liars. Any other may have missed the same recovery. But a network that was all off must start,
// so it also ends once over two thirds have answered: some honest one of those took part in each.
type recoverySync struct {
	*Comet
	done chan struct{}
	lost bool // the sign state, so this node may have taken part and forgotten

	mu      sync.Mutex
	rosters map[string]*roster // by digest: this node's latest, and those that answers have proved
	answers map[mesh.Key]answer
}

type answer struct {
	recoveriesSynced bool
	at               time.Time
}

// recoveriesSynced is the position on the answer of a node whose own recovery sync is over.
var recoveriesSynced = position{height: 1}

func newRecoverySync(c *Comet, m signState) *recoverySync {
	latest := c.chain.latest()
	b := &recoverySync{Comet: c, done: make(chan struct{}), lost: m.Lost, rosters: map[string]*roster{string(latest.digest): latest}, answers: map[mesh.Key]answer{}}
	if !m.Lost {
		b.answers[mesh.Key(c.public())] = answer{}
	}
	newcomer := !c.servesIn(c.chain.at(1)) && m.Last.Height == 0 && len(m.Recoveries) == 0
	voted := cmp.Or(m.Time, c.cfg.Genesis)
	if wasOff := c.cfg.Clock().Sub(voted).Abs() > leastRecovery; !m.Lost && !newcomer && !wasOff { // A clock that is behind cannot tell.
		close(b.done)
	}
	b.tryEnd()
	return b
}

// standing returns the position for this node's answer, if that may count toward another's recovery sync.
func (b *recoverySync) standing() (_ position, counts bool) {
	if b.over() {
		return recoveriesSynced, true
	}
	return position{}, !b.lost
}

func (b *recoverySync) over() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// await reports whether the recovery sync ended before stop was closed.
func (b *recoverySync) await(stop <-chan struct{}) bool {
	select {
	case <-b.done:
		return true
	case <-stop:
		return false
	}
}

// unheard returns the addresses that are still worth asking.
func (b *recoverySync) unheard() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	addrs := slices.Clone(b.cfg.Contacts)
	for _, r := range b.rosters {
		for _, member := range r.turns {
			m := r.members[member]
			if a := b.answers[mesh.Key(m.Key)]; !m.Key.Equal(b.public()) && !a.recoveriesSynced && time.Since(a.at) > inquiryLifetime {
				addrs = append(addrs, m.Addr)
			}
		}
	}
	return addrs
}

// attendance parts the other members into those who have yet to answer, and those who have.
func (b *recoverySync) attendance(r *roster) (absent, present []int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, member := range r.turns {
		switch _, heard := b.answers[mesh.Key(r.members[member].Key)]; {
		case member == b.cfg.Self:
		case heard:
			present = append(present, member)
		default:
			absent = append(absent, member)
		}
	}
	return absent, present
}

// hearOf counts a member who has said, by a [relayedPing], that it knows of no other recoveries.
func (b *recoverySync) hearOf(member mesh.Key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.onAnswer(member, b.answers[member])
}

// hear takes one frame of an answer, which has so far shown the chain told.
func (b *recoverySync) hear(from mesh.Key, told *chain, f frame) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if f.kind() == kindHandover {
		if err = b.hearHandover(told, f.body()); !errors.Is(err, ErrUnfollowable) {
			return err
		} // Or else that is the answer. If it is true, the node will stop and say why.
	} else if len(f.body()) > 0 {
		header, err := decodeHeader(f.body())
		if err == nil {
			err = told.vouch(header)
		}
		if err == nil {
			err = b.chain.heed(header.Header)
		}
		if err != nil {
			return err
		}
	}
	b.onAnswer(from, answer{f.at() == recoveriesSynced, time.Now()})
	return err
}

func (b *recoverySync) hearHandover(told *chain, data []byte) error {
	h, err := decodeHandover(data)
	if err != nil {
		return err
	}
	next := b.rosters[string(told.latest().digestAfter(h.header.Height, h.document()))]
	if next == nil {
		if next, err = told.check(h); err != nil {
			return err
		}
		if err := b.chain.heed(h.header.Header); err != nil { // Its members may be newcomers, who cannot show that.
			return err
		}
		b.rosters[string(next.digest)] = next
	}
	told.push(next)
	return nil
}

func (b *recoverySync) onAnswer(from mesh.Key, a answer) {
	for _, r := range b.rosters {
		if r.hasKey(from[:]) {
			b.answers[from] = a
		}
	}
	b.tryEnd()
}

func (b *recoverySync) tryEnd() {
	for _, r := range b.rosters {
		var heard, sure int
		for _, member := range r.turns {
			a, ok := b.answers[mesh.Key(r.members[member].Key)]
			if ok {
				heard++
			}
			if a.recoveriesSynced {
				sure++
			}
		}
		if alone := r.size() == 1 && b.servesIn(r); !b.over() && (alone || heard >= r.supermajority() || sure > r.size()-r.supermajority()) {
			close(b.done)
		}
	}
}
