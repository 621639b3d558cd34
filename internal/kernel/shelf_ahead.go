package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// When a long window ends, its docket and its question must be read from a disk that has long forgotten them, and be decoded.
// That takes several times as long as settling does. So it is done ahead, on many goroutines, while the block is voted on.
//
// Invariant: what was read ahead is what the shelf has. A question or a docket must be loaded before its row can change,
// and loading it drops the copy. So no decision depends on what was read ahead, or on whether anything was.

// A DueShelf is what the next block will probably read from the shelf.
type DueShelf struct {
	due   []dueDocket
	asked []askedDocket
}

// A dueDocket is one whose timer is due, with the positions from its head up to the first that must wait on.
type dueDocket struct {
	contract string
	docket   *docket
	places   []duePlace
}

type duePlace struct {
	position uint64
	placed
	question *Question // with its case, if its window has passed
}

// An askedDocket is that of a new question's contract, or nil if the shelf has none. It will be needed when the question is accepted.
type askedDocket struct {
	folder *folder
	docket *docket
}

// ReadDue reads for the next block, given its clock. It changes nothing, and may run beside whatever else only reads.
func (k *Kernel) ReadDue(clock certificate.Clock, workers Workers) *DueShelf {
	if k.is.ShelvedDockets == 0 {
		return nil
	}
	read := new(DueShelf)
	for _, contract := range k.dueOnShelf(clock) {
		read.due = append(read.due, dueDocket{contract: contract})
	}
	for _, id := range k.is.Undated {
		if q := k.questions[id]; q != nil && q.is.Record.Limits.Window > nearTime && q.folder.docket == nil && !q.folder.knowsShelf {
			read.asked = append(read.asked, askedDocket{folder: q.folder})
		}
	}
	// One busy contract may have most of what is due, and the share of each is fixed, so that none waits for another.
	most := max(mostTakenUp/max(len(read.due), 1), leastReadAhead)
	workers(len(read.due)+len(read.asked), func(job int) {
		if job < len(read.due) {
			k.readDocket(&read.due[job], clock, most)
			return
		}
		asked := &read.asked[job-len(read.due)]
		asked.docket = k.View.peekDocket(asked.folder)
	})
	return read
}

// leastReadAhead is how many of one docket's questions may be read ahead, however many dockets are due.
const leastReadAhead = 256

func (k *Kernel) readDocket(d *dueDocket, clock certificate.Clock, most int) {
	d.docket = shelving.Decode[docket](k.host.Shelf.Get(docketKey(d.contract)))
	for position := d.docket.Head; position <= d.docket.Last && len(d.places) < most; position++ {
		place := duePlace{position: position, placed: k.placedAt(d.contract, position)}
		if place.address == nil {
			return
		}
		if place.until <= clock {
			place.question = k.read(place.address)
		}
		d.places = append(d.places, place)
		if place.until == 0 || place.until > clock {
			return
		}
		q := place.question
		q.asked = k.host.Books.Case(&q.is.Record)
		q.found = q.ruled(q.is.Record.Outcome()).Answer
	}
}

// Contracts returns those whose dockets are due.
func (read *DueShelf) Contracts() (ids []string) {
	for i := 0; read != nil && i < len(read.due); i++ {
		ids = append(ids, read.due[i].contract)
	}
	return ids
}

// Expect takes what [Kernel.ReadDue] has read since the last block. Only the View may be in use meanwhile.
func (k *Kernel) Expect(read *DueShelf) {
	if read == nil {
		return
	}
	k.readAhead = make(map[string]*dueDocket, len(read.due))
	for i := range read.due {
		k.readAhead[read.due[i].contract] = &read.due[i]
	}
	for _, asked := range read.asked {
		asked.folder.onShelf, asked.folder.knowsShelf = asked.docket, true
	}
}

// peekDocket is the View's, but may spare the disk.
func (k *Kernel) peekDocket(f *folder) *docket {
	if f.docket != nil || k.is.ShelvedDockets == 0 {
		return f.docket
	} else if f.knowsShelf {
		return f.onShelf
	} else if d := k.readAhead[f.contract]; d != nil && d.docket != nil {
		return d.docket
	}
	return k.View.peekDocket(f)
}

// forgetDocket must hear of each docket that is loaded or shelved.
func (k *Kernel) forgetDocket(f *folder) {
	f.onShelf, f.knowsShelf = nil, false
	if d := k.readAhead[f.contract]; d != nil {
		d.docket = nil
	}
}

// placeAhead returns what was read of a position, or nil.
func (k *Kernel) placeAhead(contract string, position uint64) *duePlace {
	d := k.readAhead[contract]
	if d == nil {
		return nil
	}
	i, found := slices.BinarySearchFunc(d.places, position, func(p duePlace, position uint64) int { return int(p.position - position) })
	if !found || d.places[i].address == nil {
		return nil
	}
	return &d.places[i]
}

// forgetPlace must hear of each question that is loaded.
func (k *Kernel) forgetPlace(q *Question) {
	if place := k.placeAhead(q.is.Record.Contract, q.is.Record.Position); place != nil {
		place.address, place.question = nil, nil
	}
}

// peekHead is [View.peekAt] for settling. In place of a question on the shelf that only waits for its window, it returns when that ends.
func (k *Kernel) peekHead(f *folder, position uint64) (_ *Question, until certificate.Clock) {
	if q := f.at(position); q != nil || k.is.Census.Shelved == 0 {
		return q, 0
	}
	place := k.placeAhead(f.contract, position)
	if place == nil {
		place = &duePlace{placed: k.placedAt(f.contract, position)}
	}
	switch {
	case place.address == nil:
		return nil, 0
	case place.until > k.is.Now.Clock:
		return nil, place.until
	case place.question != nil:
		return place.question, 0
	}
	return k.read(place.address), 0
}
