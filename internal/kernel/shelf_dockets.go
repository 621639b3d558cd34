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
func (k *View) peekDocket(contract string) *docket {
	if d := k.is.Dockets[contract]; d != nil || k.is.ShelvedDockets == 0 {
		return d
	}
	return shelving.Decode[docket](k.host.Shelf.Get(docketKey(contract)))
}

// loadDocket returns a contract's docket in memory, or nil if it has none.
func (k *Kernel) loadDocket(contract string) *docket {
	d := k.peekDocket(contract)
	if d == nil || k.is.Dockets[contract] == d {
		return d
	}
	k.host.Shelf.Delete(docketKey(contract))
	k.is.Dockets[contract] = d
	k.is.ShelvedDockets--
	if d.Due > 0 {
		k.host.Shelf.Delete(timerKey(d.Due, contract))
	}
	k.arm(contract, d)
	return d
}

// A timer is a docket's Due. It is stale if the docket now has another.
type timer struct {
	due      certificate.Clock
	start    [2]uint64 // of the contract's id. A block's timers are due together, and their ids are in no cache.
	contract string
	head     *Question // probably; see [Kernel.fetchDue]
}

func newTimer(due certificate.Clock, contract string, head *Question) timer {
	var start [16]byte
	copy(start[:], contract)
	return timer{due, [2]uint64{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:])}, contract, head}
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
	return t.contract < u.contract
}

func (k *Kernel) timerIsDue() bool {
	first, ok := k.timers.Min()
	return ok && first.due <= k.is.Now.Clock
}

func (k *Kernel) setTimer(contract string, due certificate.Clock) {
	d := k.loadDocket(contract)
	if d.Due != due {
		d.Due = due
		k.arm(contract, d)
	}
}

// arm starts a docket's timer if that is due in this block. Otherwise restDockets will, here or on the shelf.
func (k *Kernel) arm(contract string, d *docket) {
	k.stirred = append(k.stirred, contract)
	if 0 < d.Due && d.Due <= k.is.Now.Clock {
		k.timers.ReplaceOrInsert(newTimer(d.Due, contract, nil))
	}
}

// loadDue loads the dockets whose timers are due, as many as a block can settle.
func (k *Kernel) loadDue() {
	if k.is.ShelvedDockets == 0 {
		return
	}
	var contracts []string
	end := timerKey(k.is.Now.Clock+1, "")
	for key := range k.host.Shelf.From([]byte(timerTable)) {
		if len(contracts) == mostTakenUp || bytes.Compare(key, end) >= 0 {
			break
		}
		contracts = append(contracts, string(key[len(end):]))
	}
	for _, contract := range contracts {
		k.loadDocket(contract)
	}
}

// restDockets ends a block. Of the dockets that it has stirred, those whose heads are not in memory go on the shelf.
func (k *Kernel) restDockets() {
	for _, contract := range k.stirred {
		d := k.is.Dockets[contract]
		if d == nil || d.rested == k.is.Now.Height {
			continue
		}
		head := k.placed[place{contract, d.Head}]
		d.rested = k.is.Now.Height
		k.noteStall(contract, d, head == nil)
		switch {
		case head == nil || !head.inMemory:
			k.shelveDocket(contract, d)
		case d.Due > 0:
			k.timers.ReplaceOrInsert(newTimer(d.Due, contract, head))
		}
	}
	k.stirred = k.stirred[:0]
}

// noteStall finds whether a docket is in quarantine, or behind a head that is parked or in a long window.
// When it comes to be, all of its questions that are not being heard go on the shelf.
func (k *Kernel) noteStall(contract string, d *docket, headless bool) {
	was := d.Stalled
	d.Stalled = headless && (d.Due == 0 || d.Due > k.is.Now.Clock+nearTime) || k.host.Books.Held(contract)
	if was || !d.Stalled {
		return
	}
	for position := d.Head; position <= min(d.Last, d.Head+nearPlaces); position++ {
		if q := k.placed[place{contract, position}]; q != nil {
			k.rest(q)
		}
	}
}

func (d *docket) nears(position uint64) bool { return !d.Stalled && position-d.Head <= nearPlaces }

func (k *Kernel) shelveDocket(contract string, d *docket) {
	k.host.Shelf.Put(docketKey(contract), record.Encode(d))
	if d.Due > 0 {
		k.host.Shelf.Put(timerKey(d.Due, contract), []byte{1})
	}
	delete(k.is.Dockets, contract)
	k.is.ShelvedDockets++
	k.host.Books.Rest(contract)
}
