package order

import (
	"context"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// An unanswered question ends a link after this long. TCP itself would take
// far longer to notice that a partition has healed.
const answerPatience = 2 * time.Second

type routeState int

const (
	routeIdle routeState = iota
	routeDialing
	routeLinked
)

// A route is the way to one member. Its link is opened when first needed.
type route struct {
	wake   chan struct{}
	called time.Time // when a roll call last tried it; for the roll call alone

	mu       sync.Mutex
	state    routeState
	outbox   [][]byte
	bytes    int
	asked    time.Time // of the oldest unanswered question, or zero
	answered time.Time
	polled   time.Time  // when [Comet.Frontier] last asked
	stand    stand      // the last answer
	asOf     time.Time  // when its question left, after all that was queued before
	answerer *mesh.Link // on which it came
}

// send queues a frame, or drops it if too much is queued. The nil route leads
// to this node itself, which needs no telling.
func (r *route) send(f frame) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes < maxGuestBytes {
		r.outbox, r.bytes = append(r.outbox, f), r.bytes+len(f)
	}
	signal(r.wake)
}

// ask says where this node stands if it is making a roll call, and nowhere otherwise.
func (r *route) ask(from position) {
	if r == nil {
		return
	}
	r.mu.Lock()
	if r.asked.IsZero() {
		r.asked = time.Now()
	}
	r.mu.Unlock()
	r.send(newFrame(kindAsk, from, nil))
}

func (r *route) owesAnswer() bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.asked.IsZero()
}

// askAfresh also forgets the last answer, so that a roll call asks again if this question is lost.
func (r *route) askAfresh(from position) {
	if r == nil {
		return
	}
	r.mu.Lock()
	r.answered = time.Time{}
	r.mu.Unlock()
	r.ask(from)
}

// questions holds when each of those on one link left, oldest first. Its route's lock guards it.
type questions []time.Time

func (r *route) takeOutbox(unanswered *questions) (frames [][]byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	frames, r.outbox, r.bytes = r.outbox, nil, 0
	for _, f := range frames {
		if frame(f).kind() == kindAsk {
			*unanswered = append(*unanswered, time.Now())
		}
	}
	return frames
}

func (r *route) run(ctx context.Context, dial func() (*mesh.Link, error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.wake:
		}
		r.setState(routeDialing)
		if link, err := dial(); err == nil {
			r.setState(routeLinked)
			unanswered := new(questions)
			go r.readAnswers(link, unanswered)
			r.deliver(link, unanswered)
			link.Close()
		} else {
			r.takeOutbox(new(questions))
		}
		r.setState(routeIdle)
		sleep(ctx, 50*time.Millisecond)
	}
}

func (r *route) setState(s routeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state = s
}

// deliver empties the outbox into link until the link fails or goes silent.
func (r *route) deliver(link *mesh.Link, unanswered *questions) {
	opened := time.Now()
	for link.Write(r.takeOutbox(unanswered)...) == nil {
		select {
		case <-link.Done():
			return
		case <-r.wake:
		}
		r.mu.Lock()
		silent := !r.asked.IsZero() && min(time.Since(r.asked), time.Since(opened)) > link.Stretch(answerPatience)
		r.mu.Unlock()
		if silent {
			signal(r.wake)
			return
		}
	}
}

func (r *route) readAnswers(link *mesh.Link, unanswered *questions) {
	defer link.Close()
	for {
		f, err := readFrame(link, standLimits, 0)
		if err != nil {
			return
		}
		r.mu.Lock()
		r.asked, r.answered, r.stand, r.answerer = time.Time{}, time.Now(), standIn(f), link
		if len(*unanswered) > 0 {
			r.asOf, *unanswered = (*unanswered)[0], (*unanswered)[1:]
		}
		r.mu.Unlock()
	}
}
