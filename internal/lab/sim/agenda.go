package sim

import "time"

// An agenda holds what is to happen, soonest first, and in the order of
// scheduling where times are equal. A run takes tens of millions of events
// from its agendas, too many to box each for container/heap.
type agenda[E any] struct {
	heap      []appointment[E]
	scheduled uint64
}

type appointment[E any] struct {
	at    time.Duration
	order uint64
	event E
}

func (a *agenda[E]) before(i, j int) bool {
	x, y := &a.heap[i], &a.heap[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

func (a *agenda[E]) add(at time.Duration, event E) {
	a.scheduled++
	a.heap = append(a.heap, appointment[E]{at, a.scheduled, event})
	for i := len(a.heap) - 1; i > 0 && a.before(i, (i-1)/2); i = (i - 1) / 2 {
		a.heap[i], a.heap[(i-1)/2] = a.heap[(i-1)/2], a.heap[i]
	}
}

// next returns the time of the first event, or never.
func (a *agenda[E]) next() time.Duration {
	if len(a.heap) == 0 {
		return never
	}
	return a.heap[0].at
}

func (a *agenda[E]) take() E {
	first, last := a.heap[0].event, len(a.heap)-1
	a.heap[0], a.heap[last] = a.heap[last], appointment[E]{}
	a.heap = a.heap[:last]
	for i := 0; ; {
		child := 2*i + 1
		if child+1 < last && a.before(child+1, child) {
			child++
		}
		if child >= last || !a.before(child, i) {
			return first
		}
		a.heap[i], a.heap[child] = a.heap[child], a.heap[i]
		i = child
	}
}
