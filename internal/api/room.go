package api

import (
	"container/list"
	"sync"
	"time"
)

// A room is [shares] of connections or of requests, which are taken before anyone has proved who it is.
// Addresses are cheap, so strangers can fill it. A newcomer then takes the seat of the oldest
// stranger at the address that has most, if that has more strangers than its own. Failing that, it takes one that is idle.
//
// Invariant: at most mostLeaving strangers have been evicted for newcomers and have not left. One that
// waits for the hall cannot be interrupted, so a stalled node would otherwise hold every request that it was sent.
type room struct {
	shares      *shares
	mostLeaving int

	mu        sync.Mutex
	strangers seating
	evictable int // all of those
	idle      seating
	leaving   int
}

// A seat is one client's place in a room.
type seat struct {
	room           *room
	client         string
	since          time.Time
	release, evict func()
	listed         *list.Element // nil unless it is a stranger's
	idle           *list.Element // nil while it is in use
	evicted        bool          // and it has not left
}

func newRoom(size int) *room {
	return &room{shares: newShares(size), mostLeaving: maxEvicted, strangers: seating{}, idle: seating{}}
}

// enter returns a seat, or nil. Evict must not wait.
func (r *room) enter(client string, evict func()) *seat {
	r.mu.Lock()
	defer r.mu.Unlock()
	release, ok := r.shares.take(client, 1)
	if !ok {
		release, ok = r.replaceStranger(client)
	}
	if !ok {
		release, ok = r.replaceIdle(client)
	}
	if !ok {
		return nil
	}
	s := &seat{room: r, client: client, since: time.Now(), release: release, evict: evict}
	s.listed = r.strangers.add(s)
	r.evictable++
	return s
}

func (r *room) replaceStranger(client string) (release func(), ok bool) {
	if r.leaving >= r.mostLeaving {
		return nil, false
	}
	own := r.strangers.count(client)
	return r.replace(r.strangers.oldestOfMost(own), client, r.evictable-own)
}

// replaceIdle is outside the shares, since the seat is the client's own or comes from one who has more.
func (r *room) replaceIdle(client string) (release func(), ok bool) {
	victim, held := r.idle.oldest(client), r.shares.heldBy(client)
	if victim == nil {
		victim = r.idle.oldestOfMost(held)
	}
	return r.replace(victim, client, held+1)
}

func (r *room) replace(victim *seat, client string, freeable int) (release func(), ok bool) {
	if victim == nil {
		return nil, false
	}
	release, ok = r.shares.takeCounting(client, 1, freeable)
	if ok {
		victim.vacate()
	}
	return release, ok
}

// makeWay evicts a stranger for a client that waits outside, if that one has sat so long, and its address has more than the client.
func (r *room) makeWay(client string, after time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if victim := r.strangers.oldestOfMost(r.shares.heldBy(client)); victim != nil && time.Since(victim.since) >= after {
		victim.vacate()
	}
}

// keep spares a seat while it is in use, since an enrolled application has proved that it sits there.
func (s *seat) keep() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.unlist()
}

// setIdle says whether a connection is between requests.
func (s *seat) setIdle(idle bool) {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.wake()
	if idle && !s.evicted {
		s.idle = s.room.idle.add(s)
	}
}

// leave may be called twice.
func (s *seat) leave() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.free()
	if s.evicted {
		s.evicted = false
		s.room.leaving--
	}
}

func (s *seat) vacate() {
	s.free()
	s.evicted = true
	s.room.leaving++
	s.evict()
}

func (s *seat) free() {
	s.unlist()
	s.wake()
	s.release()
}

func (s *seat) unlist() {
	if s.listed != nil {
		s.room.strangers.remove(s.listed)
		s.listed = nil
		s.room.evictable--
	}
}

func (s *seat) wake() {
	if s.idle != nil {
		s.room.idle.remove(s.idle)
		s.idle = nil
	}
}

// A seating lists seats by client, oldest first. No list is empty.
type seating map[string]*list.List

func (g seating) add(s *seat) *list.Element {
	if g[s.client] == nil {
		g[s.client] = list.New()
	}
	return g[s.client].PushBack(s)
}

func (g seating) remove(e *list.Element) {
	client := e.Value.(*seat).client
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

func (g seating) oldest(client string) *seat {
	if g[client] == nil {
		return nil
	}
	return g[client].Front().Value.(*seat)
}

// oldestOfMost returns nil unless some client has more than so many.
func (g seating) oldestOfMost(than int) (oldest *seat) {
	for _, seats := range g {
		if seats.Len() > than {
			oldest, than = seats.Front().Value.(*seat), seats.Len()
		}
	}
	return oldest
}
