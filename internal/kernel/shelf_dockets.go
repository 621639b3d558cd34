package kernel

import (
	"bytes"
	"encoding/binary"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A docket follows its head to the shelf, and its timer with it. So a million
// contracts that are all waiting take no memory, and no time at a checkpoint.

func docketKey(contract string) []byte { return []byte(docketTable + contract) }

func timerKey(due certificate.Clock, contract string) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(timerTable), uint64(due)), contract...)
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
		k.host.Shelf.Delete(timerKey(d.Due, f.contract))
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

func (k *Kernel) timerIsDue() bool {
	first, ok := k.timers.Min()
	return ok && first.due <= k.state.Now.Clock
}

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
		k.timers.ReplaceOrInsert(f.timer())
	}
}

// loadDue loads the dockets whose timers are due, as many as a block can settle.
func (k *Kernel) loadDue() {
	if k.state.ShelvedDockets == 0 {
		return
	}
	for _, contract := range k.dueNow() {
		if d := k.readAhead.byContract[contract]; d == nil || d.docket != nil {
			k.loadDocket(k.openFolder(contract))
		}
	}
}

func (k *View) dueOnShelf(clock certificate.Clock) (contracts []string) {
	end := timerKey(clock+1, "")
	for key := range k.host.Shelf.From([]byte(timerTable)) {
		if len(contracts) == mostTakenUp || bytes.Compare(key, end) >= 0 {
			break
		}
		contracts = append(contracts, string(key[len(end):]))
	}
	return contracts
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
			k.timers.ReplaceOrInsert(f.timer())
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
	if due := f.docket.Due; due > 0 {
		k.host.Shelf.Put(timerKey(due, f.contract), []byte{1})
	}
	k.dropDocket(f)
	k.state.ShelvedDockets++
	k.host.Books.Rest(f.contract)
}
