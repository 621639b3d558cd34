package api

import (
	"container/list"
	"sync"
	"time"
)

// A room is [shares] of connections or of requests, which are taken before anyone has proved who it is.
// Addresses are cheap, so strangers can fill it. A newcomer then takes the seat of the oldest
// stranger at the address that has most, if that has more strangers than its own.
type room struct {
	shares *shares

	mu        sync.Mutex
	strangers map[string]*list.List // their seats, oldest first, by client
	evictable int                   // all of those
}

// A seat is one client's place in a room.
type seat struct {
	room           *room
	client         string
	since          time.Time
	release, evict func()
	listed         *list.Element // nil unless it is a stranger's
}

func newRoom(size int) *room {
	return &room{shares: newShares(size), strangers: map[string]*list.List{}}
}

// enter returns a seat, or nil. Evict must not wait.
func (r *room) enter(client string, evict func()) *seat {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.strangers[client]
	if own == nil {
		own = list.New()
	}
	release, ok := r.shares.take(client, 1)
	if !ok {
		victim := r.oldestOfMost(own.Len())
		if victim == nil {
			return nil
		}
		if release, ok = r.shares.takeCounting(client, 1, r.evictable-own.Len()); !ok {
			return nil
		}
		victim.vacate()
	}
	s := &seat{room: r, client: client, since: time.Now(), release: release, evict: evict}
	s.listed, r.strangers[client] = own.PushBack(s), own
	r.evictable++
	return s
}

// makeWay evicts a stranger for a client that waits outside, if that one has sat so long, and its address has more than the client.
func (r *room) makeWay(client string, after time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if victim := r.oldestOfMost(r.shares.heldBy(client)); victim != nil && time.Since(victim.since) >= after {
		victim.vacate()
	}
}

// oldestOfMost returns nil unless some address has more than so many strangers.
func (r *room) oldestOfMost(than int) (oldest *seat) {
	for _, seats := range r.strangers {
		if seats.Len() > than {
			oldest, than = seats.Front().Value.(*seat), seats.Len()
		}
	}
	return oldest
}

// keep spares a seat from now on, since an enrolled application has proved that it sits there.
func (s *seat) keep() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.unlist()
}

// leave may be called twice.
func (s *seat) leave() {
	s.keep()
	s.release()
}

func (s *seat) vacate() {
	s.unlist()
	s.release()
	s.evict()
}

func (s *seat) unlist() {
	if s.listed == nil {
		return
	}
	seats := s.room.strangers[s.client]
	seats.Remove(s.listed)
	s.listed = nil
	s.room.evictable--
	if seats.Len() == 0 {
		delete(s.room.strangers, s.client)
	}
}
