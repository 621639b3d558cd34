package limit

import (
	"container/list"
	"sync"
	"time"
)

// A Quota is [Shares] of connections or of requests, which are taken before anyone has proved who it is.
// Addresses are cheap, so strangers can fill it. A newcomer then takes the seat of the oldest
// stranger at the address that has most, if that has more strangers than its own. Failing that, it takes one that is idle.
//
// Invariant: at most mostLeaving strangers have been evicted for newcomers and have not left. One that
// waits for the hall cannot be interrupted, so a stalled node would otherwise hold every request that it was sent.
type Quota struct {
	shares      *Shares
	mostLeaving int

	mu        sync.Mutex
	strangers seating
	evictable int // all of those
	idle      seating
	leaving   int
}

// A Seat is one client's place in a [Quota].
type Seat struct {
	quota          *Quota
	client         string
	since          time.Time
	release, evict func()
	listed         *list.Element // nil unless it is a stranger's
	idle           *list.Element // nil while it is in use
	evicted        bool          // and it has not left
}

// NewQuota returns a quota of so many seats, from which at most mostLeaving evicted strangers have yet to leave.
func NewQuota(size, mostLeaving int) *Quota {
	return &Quota{shares: NewShares(size), mostLeaving: mostLeaving, strangers: seating{}, idle: seating{}}
}

// Enter returns a seat, or nil. Evict must not wait.
func (r *Quota) Enter(client string, evict func()) *Seat {
	r.mu.Lock()
	defer r.mu.Unlock()
	release, ok := r.shares.Take(client, 1)
	if !ok {
		release, ok = r.replaceStranger(client)
	}
	if !ok {
		release, ok = r.replaceIdle(client)
	}
	if !ok {
		return nil
	}
	s := &Seat{quota: r, client: client, since: time.Now(), release: release, evict: evict}
	s.listed = r.strangers.add(s)
	r.evictable++
	return s
}

func (r *Quota) replaceStranger(client string) (release func(), ok bool) {
	if r.leaving >= r.mostLeaving {
		return nil, false
	}
	own := r.strangers.count(client)
	return r.replace(r.strangers.oldestOfMost(own), client, r.evictable-own)
}

// replaceIdle is outside the shares, since the seat is the client's own or comes from one who has more.
func (r *Quota) replaceIdle(client string) (release func(), ok bool) {
	victim, held := r.idle.oldest(client), r.shares.heldBy(client)
	if victim == nil {
		victim = r.idle.oldestOfMost(held)
	}
	return r.replace(victim, client, held+1)
}

func (r *Quota) replace(victim *Seat, client string, freeable int) (release func(), ok bool) {
	if victim == nil {
		return nil, false
	}
	release, ok = r.shares.takeCounting(client, 1, freeable)
	if ok {
		victim.vacate()
	}
	return release, ok
}

// MakeWay evicts a stranger for a client that waits outside, if that one has sat so long, and its address has more than the client.
func (r *Quota) MakeWay(client string, after time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if victim := r.strangers.oldestOfMost(r.shares.heldBy(client)); victim != nil && time.Since(victim.since) >= after {
		victim.vacate()
	}
}

// Keep spares a seat while it is in use, since an enrolled application has proved that it sits there.
func (s *Seat) Keep() {
	s.quota.mu.Lock()
	defer s.quota.mu.Unlock()
	s.unlist()
}

// SetIdle says whether a connection is between requests.
func (s *Seat) SetIdle(idle bool) {
	s.quota.mu.Lock()
	defer s.quota.mu.Unlock()
	s.wake()
	if idle && !s.evicted {
		s.idle = s.quota.idle.add(s)
	}
}

// Leave may be called twice.
func (s *Seat) Leave() {
	s.quota.mu.Lock()
	defer s.quota.mu.Unlock()
	s.free()
	if s.evicted {
		s.evicted = false
		s.quota.leaving--
	}
}

func (s *Seat) vacate() {
	s.free()
	s.evicted = true
	s.quota.leaving++
	s.evict()
}

func (s *Seat) free() {
	s.unlist()
	s.wake()
	s.release()
}

func (s *Seat) unlist() {
	if s.listed != nil {
		s.quota.strangers.remove(s.listed)
		s.listed = nil
		s.quota.evictable--
	}
}

func (s *Seat) wake() {
	if s.idle != nil {
		s.quota.idle.remove(s.idle)
		s.idle = nil
	}
}

// A seating lists seats by client, oldest first. No list is empty.
type seating map[string]*list.List

func (g seating) add(s *Seat) *list.Element {
	if g[s.client] == nil {
		g[s.client] = list.New()
	}
	return g[s.client].PushBack(s)
}

func (g seating) remove(e *list.Element) {
	client := e.Value.(*Seat).client
	g[client].Remove(e)
	if g[client].Len() == 0 {
		delete(g, client)
	}
}

func (g seating) count(client string) int {
	if g[client] == nil {
		return 0
	}
	return g[client].Len()
}

func (g seating) oldest(client string) *Seat {
	if g[client] == nil {
		return nil
	}
	return g[client].Front().Value.(*Seat)
}

// oldestOfMost returns nil unless some client has more than so many.
func (g seating) oldestOfMost(than int) (oldest *Seat) {
	for _, seats := range g {
		if seats.Len() > than {
			oldest, than = seats.Front().Value.(*Seat), seats.Len()
		}
	}
	return oldest
}
