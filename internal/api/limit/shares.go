// Package limit bounds what clients can make a node hold and do, so that no client or crowd of strangers shuts out the others.
// It counts slots and bytes, and knows nothing of HTTP.
package limit

import (
	"sync"
)

// Shares divides a pool of slots, or of bytes, among clients. A client's limit shrinks
// with the room that is left, so one can take four fifths and no more, a
// second four fifths of the rest, and a newcomer finds room until the very end.
// The limit is generous because a proxy, or a whole office, is one address.
type Shares struct {
	mu   sync.Mutex
	free int
	held map[string]int
}

// NewShares returns a pool of a size, all of it free.
func NewShares(size int) *Shares { return &Shares{free: size, held: map[string]int{}} }

// Take gives a client n of the pool. Release may be called twice.
func (s *Shares) Take(client string, n int) (release func(), ok bool) {
	return s.takeCounting(client, n, 0)
}

// takeCounting is [Shares.Take] for a caller that could free so much more. It must free what it is given.
func (s *Shares) takeCounting(client string, n, more int) (release func(), ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if left := s.free + more; n > left || s.held[client] >= 4*left {
		return nil, false
	}
	s.free -= n
	s.held[client] += n
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.free += n
		if s.held[client] -= n; s.held[client] == 0 {
			delete(s.held, client)
		}
	}), true
}

func (s *Shares) heldBy(client string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[client]
}
