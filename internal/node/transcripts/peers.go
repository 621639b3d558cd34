package transcripts

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A caller sends one frame of digests. It gets a frame for each, which is empty if there is no such transcript.

// A Link is a call between two validators.
type Link interface {
	Read(limit int, patience time.Duration) ([]byte, error)
	Write(frames ...[]byte) error
	Close()
}

const (
	gatherFor    = 5 * time.Second // so that one call serves many
	callPatience = 5 * time.Second
	longestCall  = 20 * time.Second
	nextKeeper   = 300 * time.Millisecond // how long a reader waits for one before it also asks another
	maxInACall   = 4096
	maxWanted    = 1 << 16
	maxTries     = 12 // each after twice as long, so for some hours
)

type want struct {
	keepers []record.Validator // the others, and its seat first
	tries   int
	due     time.Time
}

func (s *Store) others(keepers []record.Validator) (others []record.Validator) {
	for _, v := range keepers {
		if v != s.cfg.Self && !slices.Contains(others, v) {
			others = append(others, v)
		}
	}
	return others
}

// Want has the store keep a transcript, which it fetches from the other keepers if need be. It does not wait.
func (s *Store) Want(d digest, keepers []record.Validator) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted[d] == nil && len(s.wanted) < maxWanted && !s.isRecent(kept, d) {
		s.wanted[d] = &want{keepers: s.others(keepers)}
	}
}

// gather makes one try for each that is due.
func (s *Store) gather(ctx context.Context) {
	from := map[record.Validator][]digest{}
	for d, w := range s.takeDue() {
		if s.renew(d) {
			s.forget(d)
		} else if len(w.keepers) > 0 {
			v := w.keepers[w.tries%len(w.keepers)]
			from[v] = append(from[v], d)
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for v, digests := range from {
		calls.Go(func() {
			for some := range slices.Chunk(digests, maxInACall) {
				s.fetch(ctx, v, some, func(d digest, content []byte) {
					if s.write(file{kept, d, record.AsString(content)}, os.WriteFile) { // The seat has synced its own.
						s.forget(d)
					}
				})
			}
		})
	}
}

func (s *Store) takeDue() map[digest]want {
	s.mu.Lock()
	defer s.mu.Unlock()
	due, now := map[digest]want{}, time.Now()
	for d, w := range s.wanted {
		if w.due.After(now) {
			continue
		}
		due[d], w.due = *w, now.Add(gatherFor<<w.tries)
		if w.tries++; w.tries == maxTries {
			delete(s.wanted, d)
		}
	}
	return due
}

func (s *Store) forget(d digest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.wanted, d)
}

// fetch gives each sound transcript that a validator sends to found.
func (s *Store) fetch(ctx context.Context, from record.Validator, digests []digest, found func(digest, []byte)) {
	ctx, cancel := context.WithTimeout(ctx, longestCall)
	defer cancel()
	link, err := s.cfg.Call(ctx, from)
	if err != nil {
		return
	}
	defer link.Close()
	var asked []byte
	for _, d := range digests {
		asked = append(asked, d[:]...)
	}
	if link.Write(asked) != nil {
		return
	}
	for _, d := range digests {
		content, err := link.Read(record.MaxTranscript, callPatience)
		if err != nil {
			return
		} else if ifSound(content, d) != nil {
			found(d, content)
		}
	}
}

// Serve answers another validator's call.
func (s *Store) Serve(ctx context.Context, link Link) {
	asked, err := link.Read(maxInACall*len(digest{}), callPatience)
	for ; err == nil && len(asked) >= len(digest{}); asked = asked[len(digest{}):] {
		err = link.Write(s.own(ctx, digest(asked)))
	}
	if err == nil {
		_, _ = link.Read(0, callPatience) // To hang up first could lose the last frames.
	}
}

// Find returns a transcript from this validator's own or from any of its keepers, or nil.
func (s *Store) Find(ctx context.Context, d digest, keepers []record.Validator) *record.Transcript {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others := s.others(keepers)
	replies := make(chan []byte, 1+len(others))
	go func() { replies <- s.own(ctx, d) }()
	for out := 1; out > 0; {
		select {
		case content := <-replies:
			if out--; content != nil {
				return record.OpenTranscript(content, d)
			}
		case <-time.After(nextKeeper):
		case <-ctx.Done():
			return nil
		}
		if len(others) > 0 {
			go func(v record.Validator) {
				var got []byte
				s.fetch(ctx, v, []digest{d}, func(_ digest, content []byte) { got = content })
				replies <- got
			}(others[0])
			others, out = others[1:], out+1
		}
	}
	return nil
}
