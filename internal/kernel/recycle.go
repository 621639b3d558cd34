package kernel

import (
	"sync"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/prefetch"
)

// A spare list holds things that are done with, so that others can have their memory.
type spare[T any] []*T

const mostSpare = 1 << 12

// take returns one as it was given, or else a zero one. Whoever gives one clears it first.
func (s *spare[T]) take() (thing *T) {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	thing, (*s)[last], *s = (*s)[last], nil, (*s)[:last]
	if last > 0 {
		prefetch.Value((*s)[last-1])
	}
	return thing
}

func (s *spare[T]) give(thing *T) {
	if len(*s) < mostSpare {
		*s = append(*s, thing)
	}
}

// recycleHearings takes back all that the hearings had which left in the last block. Nobody may keep one for longer.
func (k *Kernel) recycleHearings() {
	for i, h := range k.left {
		ahead(k.left, i).fetchSelf()
		k.slabs.release(h)
		h.unrevealed = nil
		k.slots.release(h.slot)
		h.releaseVotesRoom()
		if long := h.long.emptied(); !h.touched {
			*h = Hearing{}
			h.long = long
			k.spareHearings.give(h)
		}
	}
	clear(k.left)
	k.left = k.left[:0]
}

// recycleCounter takes back a counter, unless its question has kept it.
func (k *Kernel) recycleCounter(q *Question, c *counter) {
	if q.counter != c {
		c.reset()
		k.spareCounters.give(c)
	}
}

// usualVotes is as many distinct ones as most hearings have.
const usualVotes = 6

// A votesRoom holds what a usual hearing's votes say. Most of those in memory have yet to get a vote, and need none.
type votesRoom struct {
	gists [usualVotes]gist
	said  [usualVotes]certificate.Said
}

var votesRooms = sync.Pool{New: func() any { return new(votesRoom) }}

// roomForVotes may be called in a rehearsal, since no reader looks at the room but through the hearing's lists.
func (h *Hearing) roomForVotes() *votesRoom {
	if h.votesRoom == nil {
		h.votesRoom = votesRooms.Get().(*votesRoom)
	}
	return h.votesRoom
}

func (h *Hearing) releaseVotesRoom() {
	if room := h.votesRoom; room != nil {
		h.state.Record.Adopt(new(certificate.VoteList))
		h.gists, h.votesRoom = nil, nil
		votesRooms.Put(room)
	}
}
