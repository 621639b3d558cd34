package replica

import (
	"context"
	"slices"
	"sync"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// Watch returns a channel that receives after a question has appeared, changed
// or ended, and after its result has been sealed. Signals may merge.
func (r *Replica) Watch(id record.QuestionID) (changed <-chan struct{}, stop func()) {
	return r.waiters.questions.listen(id)
}

// WatchHistory returns a channel that receives after any result has been sealed, and a block after any notice was made.
func (r *Replica) WatchHistory() (grown <-chan struct{}, stop func()) {
	return r.waiters.history.listen(struct{}{})
}

// Receipt calls send, and waits until the hall has refused the request, or has
// taken it and sealed the receipt. A question has its date by then. Whose copy of the request it was is no matter.
func (r *Replica) Receipt(ctx context.Context, request record.Digest, send func() error) (seal.Proof, *accounts.Refusal, error) {
	replies, stop := r.waiters.requests.listen(request)
	defer stop()
	if err := send(); err != nil {
		return seal.Proof{}, nil, err
	}
	var reply reply
	select {
	case reply = <-replies:
	case <-ctx.Done():
		return seal.Proof{}, nil, context.Cause(ctx)
	}
	if reply.refusal != nil {
		return seal.Proof{}, reply.refusal, nil
	}
	for _, done := range []<-chan struct{}{reply.sealed, reply.dated} {
		if done == nil {
			continue
		}
		select {
		case <-done:
		case <-ctx.Done():
			return seal.Proof{}, nil, context.Cause(ctx)
		}
	}
	proof, err := r.prove(r.store, reply.height, reply.leaf, record.Encode(reply.taken.Receipt()))
	if err != nil {
		return seal.Proof{}, nil, err
	}
	return *proof, nil, nil
}

// waiters wakes those whom a block concerns, and nobody else.
type waiters struct {
	questions switchboard[record.QuestionID, struct{}]
	requests  switchboard[record.Digest, reply]
	heights   switchboard[uint64, struct{}] // as they are sealed
	history   switchboard[struct{}, struct{}]

	mu       sync.Mutex
	unsealed map[uint64]*unsealed // by the log, since this process started
	next     chan struct{}        // closed by the next block
	quiet    bool                 // the last block had no notices
}

type unsealed struct {
	sealed chan struct{}
	ended  []record.QuestionID
	told   bool // its seal has come, if only beside the log
}

type reply struct {
	refusal *accounts.Refusal
	taken   *accounts.Reply
	height  uint64
	leaf    int
	sealed  <-chan struct{}
	dated   <-chan struct{} // nil unless it is a question
}

func newWaiters() *waiters {
	return &waiters{next: make(chan struct{}), unsealed: map[uint64]*unsealed{}}
}

// notifySealed says that heights have their seals ahead of the log.
func (w *waiters) notifySealed(heights []uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, height := range heights {
		if w.unsealed[height] != nil { // or the log has just brought it too
			w.tellSealed(height)
		}
	}
}

// tellSealed wakes those who wait for a height's seal, once. The caller holds mu.
func (w *waiters) tellSealed(number uint64) {
	height := w.unsealed[number]
	if height != nil && height.told {
		return
	}
	w.heights.tell(number, struct{}{})
	if height == nil || len(height.ended) > 0 {
		w.history.broadcast(struct{}{})
	}
	if height == nil { // it came with the checkpoint
		w.questions.broadcast(struct{}{})
		return
	}
	height.told = true
	close(height.sealed)
	for _, id := range height.ended {
		w.questions.tell(id, struct{}{})
	}
}

// notify is given the leaf of each reply that took its request.
func (w *waiters) notify(a Applied, receipts []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range a.Block.Seals {
		w.tellSealed(s.Height)
		delete(w.unsealed, s.Height)
	}

	close(w.next)
	w.next = make(chan struct{})
	for _, id := range a.Effects.Dated {
		w.questions.tell(id, struct{}{})
	}

	if !w.quiet {
		w.history.broadcast(struct{}{})
	}
	w.quiet = len(a.Effects.Notices) == 0
	height := &unsealed{sealed: make(chan struct{})}
	for _, q := range a.Effects.Ended {
		height.ended = append(height.ended, q.ID)
	}
	if a.Sign != nil {
		w.unsealed[a.Block.Height] = height
	}
	for _, notice := range a.Effects.Notices {
		w.questions.tell(notice.Question.ID, struct{}{})
	}
	for _, id := range height.ended {
		w.questions.tell(id, struct{}{})
	}
	for i := range a.Effects.Replies {
		switch r := &a.Effects.Replies[i]; {
		case r.Refusal == nil:
			w.questions.tell(r.Question, struct{}{})
			taken := reply{taken: r, height: a.Block.Height, leaf: receipts[i], sealed: height.sealed}
			if r.Kind == record.Ask {
				taken.dated = w.next
			}
			w.requests.tell(r.Request, taken)
		case r.Refusal.Code != accounts.Unsigned: // any carrier can spoil a signature
			w.requests.tell(r.Request, reply{refusal: r.Refusal})
		}
	}
}

// A switchboard hands news to those who listen for its key. It never waits: a
// listener that has not taken the last news misses the next.
type switchboard[K comparable, News any] struct {
	mu        sync.Mutex
	listeners map[K][]chan News
}

func (s *switchboard[K, News]) listen(key K) (news <-chan News, stop func()) {
	listener := make(chan News, 1)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listeners == nil {
		s.listeners = map[K][]chan News{}
	}
	s.listeners[key] = append(s.listeners[key], listener)
	return listener, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.listeners[key] = slices.DeleteFunc(s.listeners[key], func(c chan News) bool { return c == listener })
		if len(s.listeners[key]) == 0 {
			delete(s.listeners, key)
		}
	}
}

func (s *switchboard[K, News]) tell(key K, news News) {
	s.mu.Lock()
	defer s.mu.Unlock()
	offer(s.listeners[key], news)
}

func (s *switchboard[K, News]) broadcast(news News) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, listeners := range s.listeners {
		offer(listeners, news)
	}
}

func offer[News any](listeners []chan News, news News) {
	for _, listener := range listeners {
		select {
		case listener <- news:
		default:
		}
	}
}
