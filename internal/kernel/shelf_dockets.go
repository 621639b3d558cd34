package kernel

import (
	"bytes"
	"encoding/binary"
	"slices"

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
	contract string
}

func (t timer) before(u timer) bool {
	return t.due < u.due || t.due == u.due && t.contract < u.contract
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
		k.timers.ReplaceOrInsert(timer{d.Due, contract})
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
	stirred := slices.Compact(slices.Sorted(slices.Values(k.stirred)))
	for _, contract := range stirred {
		d := k.is.Dockets[contract]
		if d == nil {
			continue
		}
		k.noteStall(contract, d)
		switch {
		case k.placed[place{contract, d.Head}] == nil:
			k.shelveDocket(contract, d)
		case d.Due > 0:
			k.timers.ReplaceOrInsert(timer{d.Due, contract})
		}
	}
	k.stirred = nil
}

// noteStall finds whether a docket is in quarantine, or behind a head that is parked or in a long window.
// When it comes to be, all of its questions that are not being heard go on the shelf.
func (k *Kernel) noteStall(contract string, d *docket) {
	was, headless := d.Stalled, k.placed[place{contract, d.Head}] == nil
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
}
