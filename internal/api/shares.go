package api

import (
	"sync"
)

// shares divides a pool of slots, or of bytes, among clients. A client's limit shrinks
// with the room that is left, so one can take four fifths and no more, a
// second four fifths of the rest, and a newcomer finds room until the very end.
// The limit is generous because a proxy, or a whole office, is one address.
type shares struct {
	mu   sync.Mutex
	free int
	held map[string]int
}

func newShares(size int) *shares { return &shares{free: size, held: map[string]int{}} }

// take gives a client n of the pool. Release may be called twice.
func (s *shares) take(client string, n int) (release func(), ok bool) {
	return s.takeCounting(client, n, 0)
}

// takeCounting is take for a caller that could free so much more. It must free what it is given.
func (s *shares) takeCounting(client string, n, more int) (release func(), ok bool) {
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

func (s *shares) heldBy(client string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held[client]
}

// pools keep three quarters of something for enrolled applications. Addresses
// are cheap, so strangers could otherwise take all of it.
type pools struct{ enrolled, strangers *shares }

func newPools(size int) pools { return pools{newShares(size - size/4), newShares(size / 4)} }

func (p pools) take(v *visit, n int) (release func(), ok bool) {
	if v.enrolled() {
		return p.enrolled.take(v.client(), n)
	}
	return p.strangers.take(v.client(), n)
}
