package kernel

import (
	"slices"

	"github.com/google/btree"

	"github.com/tallyhall/tallyhall/internal/prefetch"
)

// The owners whose dockets are due take equal turns at a block's time for settling, and what one leaves goes to the rest.
// An owner's dockets go in the order of their timers, and one that is cut short goes behind the others that are due.
//
// Each answer that a hearing finds adds its price to its owner's turn in that block. So the throttle bounds
// only how fast a pile shrinks, and nothing piles up merely because questions are asked faster than the throttle allows.

// settleDue makes answers final, in position order, as far as their windows have passed.
func (k *Kernel) settleDue() {
	s := &k.pace.settling
	for owners := k.dueOwners(); len(owners) > 0; {
		share, unfinished := s.shareAmong(len(owners)), owners[:0]
		for _, owner := range owners {
			before := s.spent
			s.spent, s.until = before-min(k.pace.earned[owner], work(mostWork)), before+share
			delete(k.pace.earned, owner)
			if k.takeTurn(owner) {
				unfinished = append(unfinished, owner)
			}
			s.spent = max(s.spent, before)
		}
		if s.spent >= s.allowed {
			return
		}
		owners = unfinished
	}
}

// dueOwners returns, in order, those that may have a docket due.
func (k *Kernel) dueOwners() []string {
	owners := k.ownersDueOnShelf(k.state.Now.Clock)
	for owner, timers := range k.timers {
		if k.hasDueTimer(timers) {
			owners = append(owners, owner)
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// hasDueTimer drops the stale timers before the first that is due. A restored kernel has none, so they must count for nothing.
func (k *Kernel) hasDueTimer(timers *btree.BTreeG[timer]) bool {
	for {
		first, ok := timers.Min()
		if !ok || first.due > k.state.Now.Clock {
			return false
		}
		if d := first.folder.docket; d != nil && d.Due == first.due {
			return true
		}
		timers.DeleteMin()
	}
}

// takeTurn moves an owner's dockets that are due, and reports whether it ran out of time. It loads one from the shelf for each that it moves.
func (k *Kernel) takeTurn(owner string) (unfinished bool) {
	s, timers := &k.pace.settling, k.timersOf(owner)
	if s.over() {
		return true
	}
	shelved, next := k.dueOnShelf(owner, k.state.Now.Clock, (s.until - s.spent).questions())
	for moved := 0; !s.over(); moved++ {
		least := s.spent + work(gapWork)
		if len(shelved) > 0 {
			k.loadDocket(k.openFolder(shelved[0].contract()))
			shelved, least = shelved[1:], s.spent+work(leastWork)
		}
		if !k.hasDueTimer(timers) {
			break
		}
		if moved%prefetch.Group == 0 {
			k.fetchDue(timers)
		}
		first, _ := timers.DeleteMin()
		f := first.folder
		f.docket.Due, k.stirred = 0, append(k.stirred, f) // Its next head may be on the shelf.
		k.moveDocket(f, f.docket)
		s.spent = max(s.spent, least)
	}
	if len(shelved) > 0 {
		next = shelved[0]
	}
	k.noteFirstTimer(owner, next)
	return s.over()
}
