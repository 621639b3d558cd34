package kernel

import (
	"github.com/tallyhall/tallyhall/internal/certificate"
)

// A timer is a docket's Due. It is stale if the docket now has another.
type timer struct {
	due      certificate.Clock
	contract string
}

func (k *Kernel) setTimer(contract string, due certificate.Clock) {
	d := k.loadDocket(contract)
	if d.Due != due {
		d.Due = due
		k.arm(contract, d)
	}
}

// timers are a heap, soonest first.
type timers []timer

func (t timers) Len() int      { return len(t) }
func (t timers) Swap(i, j int) { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(x any)   { *t = append(*t, x.(timer)) }

func (t timers) Less(i, j int) bool {
	return t[i].due < t[j].due || t[i].due == t[j].due && t[i].contract < t[j].contract
}

func (t *timers) Pop() any {
	last := (*t)[len(*t)-1]
	*t = (*t)[:len(*t)-1]
	return last
}
