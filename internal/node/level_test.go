package node

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// A steppingLog sends a node's nonce with each block, and returns it with the next.
type steppingLog struct {
	level
	members int
	polls   atomic.Int32

	mu         sync.Mutex
	next, away chan struct{}
	halted     bool
}

const testStep = 300 * time.Millisecond

func newSteppingLog(t *testing.T, members int) *steppingLog {
	return newLogWithStep(t, members, testStep)
}

func newLogWithStep(t *testing.T, members int, step time.Duration) *steppingLog {
	s := &steppingLog{members: members}
	go func() {
		for sleep(t.Context(), step); t.Context().Err() == nil; sleep(t.Context(), step) {
			s.mu.Lock()
			if !s.halted {
				if s.away != nil {
					close(s.away)
				}
				s.away, s.next = s.next, nil
			}
			s.mu.Unlock()
		}
	}()
	return s
}

func (s *steppingLog) halt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.halted = true
}

func (s *steppingLog) fence() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

// read returns how long a reader waits for the level to pass a moment, if the members answer at once or not at all.
func (s *steppingLog) read(moment time.Time, answering bool) (time.Duration, error) {
	came := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	err := s.await(ctx, moment, s.members, s.fence, func(time.Duration) bool {
		if s.polls.Add(1); answering {
			s.advance(came)
		}
		return answering
	})
	return time.Since(came), err
}

func TestReadersOfALargeNetworkPollNobodyWhileTheLogMoves(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSteppingLog(t, 400)
		if waited, err := s.read(time.Now(), true); waited > 0 || err != nil || s.polls.Swap(0) != 1 {
			t.Fatalf("the first reader waited for %v, and not for a poll: %v", waited, err)
		}
		for i := range 100 {
			time.Sleep(201 * time.Millisecond)
			if waited, err := s.read(time.Now().Add(-3*time.Second), true); waited > 0 || err != nil {
				t.Fatalf("a reader that came long ago waited for %v: %v", waited, err)
			}
			if i%10 > 0 {
				continue
			}
			if waited, err := s.read(time.Now(), true); waited < testStep || waited > 2*testStep || err != nil {
				t.Fatalf("a new reader waited for %v, where its own nonce takes one or two steps: %v", waited, err)
			}
		}
		if polls := s.polls.Load(); polls > 0 {
			t.Errorf("it polled %d times", polls)
		}
	})
}

func TestReadersPollNobodyWhileNoncesComeBackFromAfar(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newLogWithStep(t, 400, 1200*time.Millisecond)
		var readers sync.WaitGroup
		for i := range 200 {
			if i == 50 {
				s.polls.Store(0)
			}
			readers.Go(func() { _, _ = s.read(time.Now(), true) }) // The polls tell.
			time.Sleep(100 * time.Millisecond)
		}
		if readers.Wait(); s.polls.Load() > 0 {
			t.Errorf("they polled %d times", s.polls.Load())
		}
	})
}

func TestReadersOfALargeNetworkPollThroughAHaltAndAreRefusedAlone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSteppingLog(t, 400)
		_, _ = s.read(time.Now(), true)
		time.Sleep(time.Second)
		s.halt()
		for range 3 {
			time.Sleep(time.Millisecond)
			if waited, err := s.read(time.Now(), true); waited > staleLevel || err != nil {
				t.Fatalf("a reader waited for %v: %v", waited, err)
			}
		}
		time.Sleep(time.Millisecond)
		if _, err := s.read(time.Now(), false); err == nil {
			t.Error("a node that hears nobody served a reader")
		}
	})
}

func TestReadersOfASmallNetworkSendNoNonce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := newSteppingLog(t, mostPolled)
		for range 3 {
			if waited, err := s.read(time.Now(), true); waited > 0 || err != nil || len(s.fences) > 0 {
				t.Fatalf("a reader waited for %v, with %d nonces away: %v", waited, len(s.fences), err)
			}
		}
	})
}
