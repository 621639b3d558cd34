package kernel

import (
	"encoding/binary"
	"slices"

	"github.com/google/btree"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A docket follows its head to the shelf, and its timer with it. So a million
// contracts that are all waiting take no memory, and no time at a checkpoint.

func docketKey(contract string) []byte { return []byte(docketTable + contract) }

// A shelvedTimer is how the key of a timer on the shelf ends, after its owner: when it is due, and then its contract.
type shelvedTimer string

func shelvedTimerOf(f *folder) shelvedTimer {
	return shelvedTimer(append(record.Number(uint64(f.docket.Due)), f.contract...))
}

func (t shelvedTimer) due() certificate.Clock {
	return certificate.Clock(binary.BigEndian.Uint64([]byte(t[:8])))
}

func (t shelvedTimer) contract() string { return string(t[8:]) }
func (t shelvedTimer) key(owner string) []byte {
	return []byte(timerTable + owner + "\x00" + string(t))
}

// peekDocket returns a contract's docket, or nil. It must be loaded before it is changed.
func (k *View) peekDocket(f *folder) *docket {
	if d := f.docket; d != nil || k.state.ShelvedDockets == 0 {
		return d
	}
	return shelving.Decode[docket](k.host.Shelf.Get(docketKey(f.contract)))
}

// loadDocket returns a contract's docket in memory, or nil if it has none.
func (k *Kernel) loadDocket(f *folder) *docket {
	d := k.peekDocket(f)
	if d == f.docket {
		return d
	}
	k.forgetDocket(f)
	k.host.Shelf.Delete(docketKey(f.contract))
	f.setDocket(*d)
	k.state.ShelvedDockets--
	if d.Due > 0 {
		k.host.Shelf.Delete(shelvedTimerOf(f).key(d.Owner))
	}
	k.arm(f)
	return f.docket
}

// A timer is a docket's Due. It is stale if the docket now has another.
type timer struct {
	due    certificate.Clock
	start  [2]uint64 // of the contract's id. A block's timers are due together, and their ids are in no cache.
	folder *folder
}

func (f *folder) timer() timer {
	var start [16]byte
	copy(start[:], f.contract)
	return timer{f.docket.Due, [2]uint64{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:])}, f}
}

func (t timer) before(u timer) bool {
	switch {
	case t.due != u.due:
		return t.due < u.due
	case t.start[0] != u.start[0]:
		return t.start[0] < u.start[0]
	case t.start[1] != u.start[1]:
		return t.start[1] < u.start[1]
	}
	return t.folder.contract < u.folder.contract
}

// timersOf returns an owner's timers in memory.
func (k *Kernel) timersOf(owner string) *btree.BTreeG[timer] {
	const degree = 32
	if k.timers[owner] == nil {
		k.timers[owner] = btree.NewG(degree, timer.before)
	}
	return k.timers[owner]
}

func (k *Kernel) startTimer(f *folder) { k.timersOf(f.docket.Owner).ReplaceOrInsert(f.timer()) }

func (k *Kernel) setTimer(f *folder, due certificate.Clock) {
	d := k.loadDocket(f)
	if d.Due != due {
		d.Due = due
		k.arm(f)
	}
}

// arm starts a docket's timer if that is due in this block. Otherwise restDockets will, here or on the shelf.
func (k *Kernel) arm(f *folder) {
	k.stirred = append(k.stirred, f)
	if due := f.docket.Due; 0 < due && due <= k.state.Now.Clock {
		k.startTimer(f)
	}
}

// ownersDueOnShelf returns, in order, those that may have a timer there which is due by some time.
func (k *View) ownersDueOnShelf(clock certificate.Clock) (owners []string) {
	for owner, first := range k.state.FirstTimers {
		if shelvedTimer(first).due() <= clock {
			owners = append(owners, owner)
		}
	}
	slices.Sort(owners)
	return owners
}

// dueOnShelf returns the first of an owner's timers there that are due by some time, and the timer that follows them, or "".
func (k *View) dueOnShelf(owner string, clock certificate.Clock, most int) (due []shelvedTimer, next shelvedTimer) {
	first := shelvedTimer(k.state.FirstTimers[owner])
	if first == "" || first.due() > clock {
		return nil, first
	}
	for key := range shelving.Under(k.host.Shelf, shelvedTimer("").key(owner), []byte(first)) {
		if t := shelvedTimer(key); len(due) == most || t.due() > clock {
			return due, t
		}
		due = append(due, shelvedTimer(key))
	}
	return due, ""
}

// noteFirstTimer says that an owner has no earlier timer on the shelf, or none at all if it is "".
func (k *Kernel) noteFirstTimer(owner string, first shelvedTimer) {
	if first == "" {
		delete(k.state.FirstTimers, owner)
	} else {
		k.state.FirstTimers[owner] = []byte(first)
	}
}

// restDockets ends a block. Of the dockets that it has stirred, those whose heads are not in memory go on the shelf.
func (k *Kernel) restDockets() {
	for _, f := range k.stirred {
		d := f.docket
		if d == nil || d.rested == k.state.Now.Height {
			continue
		}
		head := f.at(d.Head)
		d.rested = k.state.Now.Height
		k.noteStall(f, d, head == nil)
		switch {
		case head == nil || !head.inMemory:
			k.shelveDocket(f)
		case d.Due > 0:
			k.startTimer(f)
		}
	}
	k.stirred = emptied(k.stirred)
}

// noteStall finds whether a docket is in quarantine, or behind a head that is parked or in a long window.
// When it comes to be, all of its questions that are not being heard go on the shelf.
func (k *Kernel) noteStall(f *folder, d *docket, headless bool) {
	was := d.Stalled
	d.Stalled = headless && (d.Due == 0 || d.Due > k.state.Now.Clock+nearTime) || k.host.Books.Held(f.contract)
	if was || !d.Stalled {
		return
	}
	for position := d.Head; position <= min(d.Last, d.Head+nearPlaces); position++ {
		if q := f.at(position); q != nil {
			k.rest(q)
		}
	}
}

func (d *docket) nears(position uint64) bool { return !d.Stalled && position-d.Head <= nearPlaces }

func (k *Kernel) shelveDocket(f *folder) {
	k.forgetDocket(f)
	k.host.Shelf.Put(docketKey(f.contract), record.Encode(f.docket))
	if owner := f.docket.Owner; f.docket.Due > 0 {
		t := shelvedTimerOf(f)
		k.host.Shelf.Put(t.key(owner), []byte{1})
		if first, has := k.state.FirstTimers[owner]; !has || t < shelvedTimer(first) {
			k.noteFirstTimer(owner, t)
		}
	}
	k.dropDocket(f)
	k.state.ShelvedDockets++
	k.host.Books.Rest(f.contract)
}
