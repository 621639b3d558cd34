package kernel

import (
	"slices"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/throttle"
)

// When a long window ends, its docket and its question must be read from a disk that has long forgotten them, and be decoded.
// That takes several times as long as settling does. So it is done ahead, on many goroutines, while the block is voted on.
//
// Invariant: what was read ahead is what the shelf has. A question or a docket must be loaded before its row can change,
// and loading it drops the copy. So no decision depends on what was read ahead, or on whether anything was.

// A DueShelf is what the next block will probably read from the shelf.
type DueShelf struct {
	due        []dueDocket
	byContract map[string]*dueDocket
	asked      []askedDocket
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

// A CaseOf is [Books.TryCase], for several goroutines at once.
type CaseOf func(*certificate.Question) (*contract.Case, error)

// ReadDue reads for the next block, given its clock. It changes nothing, and may run beside whatever else only reads.
func (k *Kernel) ReadDue(clock certificate.Clock, caseOf CaseOf, workers Workers) *DueShelf {
	if k.state.ShelvedDockets == 0 {
		return nil
	}
	read, likely := new(DueShelf), k.likelySettled(clock)
	owners := k.ownersDueOnShelf(clock)
	for i, owner := range owners {
		timers, _ := k.dueOnShelf(owner, clock, min(likely, (2*likely-len(read.due))/min(len(owners)-i, 2))) // Each leaves some for the rest.
		for _, t := range timers {
			read.due = append(read.due, dueDocket{contract: t.contract()})
		}
	}
	for _, id := range k.state.Undated {
		if q := k.questions[id]; q != nil && q.state.Record.Limits.Window > nearTime && q.folder.docket == nil && !q.folder.knowsShelf {
			read.asked = append(read.asked, askedDocket{folder: q.folder})
		}
	}
	read.byContract = make(map[string]*dueDocket, len(read.due))
	for i := range read.due {
		read.byContract[read.due[i].contract] = &read.due[i]
	}
	var left atomic.Int64 // of the questions behind the heads
	left.Store(int64(likely))
	workers(len(read.due)+len(read.asked), func(job int) {
		if job < len(read.due) {
			k.readDocket(&read.due[job], clock, caseOf, &left)
			return
		}
		asked := &read.asked[job-len(read.due)]
		asked.docket = k.View.peekDocket(asked.folder)
	})
	return read
}

// likelySettled guesses the most questions that the next block will have time to settle.
func (k *Kernel) likelySettled(clock certificate.Clock) int {
	next, elapsed := k.state.Settling, clock-k.state.Now.Clock
	return (max(work(next.Begin(throttle.Log{Elapsed: elapsed, Tick: elapsed})), 0) + k.pace.wereFound).questions()
}

func (k *Kernel) readDocket(d *dueDocket, clock certificate.Clock, caseOf CaseOf, left *atomic.Int64) {
	d.docket = shelving.Decode[docket](k.host.Shelf.Get(docketKey(d.contract)))
	for position := d.docket.Head; position <= d.docket.Last; position++ {
		place := duePlace{position: position, placed: k.placedAt(d.contract, position)}
		if place.address == nil {
			return
		}
		if place.until <= clock {
			if position > d.docket.Head && left.Add(-1) < 0 {
				return
			}
			place.question = k.read(place.address)
		}
		d.places = append(d.places, place)
		if place.until == 0 || place.until > clock {
			return
		}
		q := place.question
		if asked, err := caseOf(&q.state.Record); err == nil { // Otherwise the block will meet the same error.
			q.asked = asked
			q.found = q.ruled(q.state.Record.Outcome()).Answer
		}
	}
}

// Expect keeps for the next block what [Kernel.ReadDue] has read since the last. It may run beside whatever only reads, since none of that sees it.
func (k *Kernel) Expect(read *DueShelf) { k.expected = read }

// takeExpected begins a block.
func (k *Kernel) takeExpected() {
	read := k.expected
	if read == nil {
		return
	}
	k.readAhead, k.expected = *read, nil
	for _, asked := range read.asked {
		asked.folder.onShelf, asked.folder.knowsShelf = asked.docket, true
	}
}

// peekDocket is the View's, but may spare the disk.
func (k *Kernel) peekDocket(f *folder) *docket {
	if f.docket != nil || k.state.ShelvedDockets == 0 {
		return f.docket
	} else if f.knowsShelf {
		return f.onShelf
	} else if d := k.readAhead.byContract[f.contract]; d != nil && d.docket != nil {
		return d.docket
	}
	return k.View.peekDocket(f)
}

// forgetDocket must hear of each docket that is loaded or shelved.
func (k *Kernel) forgetDocket(f *folder) {
	f.onShelf, f.knowsShelf = nil, false
	if d := k.readAhead.byContract[f.contract]; d != nil {
		d.docket = nil
	}
}

// placeAhead returns what was read of a position, or nil.
func (k *Kernel) placeAhead(contract string, position uint64) *duePlace {
	d := k.readAhead.byContract[contract]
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
	if place := k.placeAhead(q.state.Record.Contract, q.state.Record.Position); place != nil {
		place.address, place.question = nil, nil
	}
}

// peekHead is [View.peekAt] for settling. In place of a question on the shelf that only waits for its window, it returns when that ends.
func (k *Kernel) peekHead(f *folder, position uint64) (_ *Question, until certificate.Clock) {
	if q := f.at(position); q != nil || k.state.Census.Shelved == 0 {
		return q, 0
	}
	place := k.placeAhead(f.contract, position)
	if place == nil {
		place = &duePlace{placed: k.placedAt(f.contract, position)}
	}
	switch {
	case place.address == nil:
		return nil, 0
	case place.until > k.state.Now.Clock:
		return nil, place.until
	case place.question != nil:
		return place.question, 0
	}
	return k.read(place.address), 0
}
