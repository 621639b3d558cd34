package kernel

// A spare list holds things that are done with, so that others can have their memory.
type spare[T any] []*T

const mostSpare = 1 << 12

// take returns one as it was given, or else a zero one.
func (s *spare[T]) take() (thing *T) {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	thing, (*s)[last], *s = (*s)[last], nil, (*s)[:last]
	return thing
}

func (s *spare[T]) give(thing *T) {
	if len(*s) < mostSpare {
		*s = append(*s, thing)
	}
}

// recycleHearings takes back all that the hearings had which left in the last block. Nobody may keep one for longer.
func (k *Kernel) recycleHearings() {
	clear(k.spareHearings) // Those that were not needed still refer to their questions and votes.
	k.spareHearings = k.spareHearings[:0]
	for _, h := range k.left {
		k.slabs.release(h)
		k.slots.release(h.slot)
		if !h.touched {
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
