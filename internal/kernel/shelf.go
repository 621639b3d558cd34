package kernel

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// The kernel's tables on the shelf. A question, a hearing or a docket is either there or in memory.
// Questions are most of it. They are kept in the order of asking, so the disk seldom has to move
// them, and in a table that sorts last, where it expects large values.
const (
	questionTable = "qq" // address → question
	idTable       = "ki" // id → the height in its address
	placeTable    = "kp" // contract, position, and the address if that is 0 → address
	docketTable   = "kd" // contract → docket
	timerTable    = "kt" // due, contract → nothing
	hearingTable  = "qh" // id → parked hearing
	lineTable     = "kl" // line, until, id → id
)

// A question stays in memory unless its window, or its way to the head of its docket, is longer than this.
const (
	nearTime   = 20 * time.Second
	nearPlaces = 4096
)

func (q *Question) stub() Stub {
	return Stub{q.is.Record.ID, q.is.Record.Asked.Height, q.is.Record.Position}
}

// address puts the newest questions first.
func (s Stub) address() []byte { return append(record.Number(^s.Asked), s.ID[:]...) }

func questionKey(address []byte) []byte { return append([]byte(questionTable), address...) }
func idKey(id record.QuestionID) []byte { return append([]byte(idTable), id[:]...) }
func hearingKey(id record.HearingID) []byte {
	return append([]byte(hearingTable), record.Number(id)...)
}

func placesOf(contract string) []byte { return append([]byte(placeTable+contract), 0) }

func (s Stub) placeKey(contract string) []byte {
	key := binary.BigEndian.AppendUint64(placesOf(contract), s.Position)
	if s.Position == 0 {
		key = append(key, s.address()...)
	}
	return key
}

// peek returns an open question, or nil. It must be loaded before it is changed.
func (k *View) peek(id record.QuestionID) *Question {
	if q := k.questions[id]; q != nil || k.is.Census.Shelved == 0 {
		return q
	}
	if height := k.host.Shelf.Get(idKey(id)); height != nil {
		return k.read(slices.Concat(height, id[:]))
	}
	return nil
}

func (k *View) peekAt(p place) *Question {
	if q := k.placed[p]; q != nil || k.is.Census.Shelved == 0 {
		return q
	}
	if address := k.host.Shelf.Get(Stub{Position: p.position}.placeKey(p.contract)); address != nil {
		return k.read(address)
	}
	return nil
}

func (k *View) read(address []byte) *Question {
	return &Question{is: *shelving.Decode[questionState](k.host.Shelf.Get(questionKey(address)))}
}

// load brings a question into memory, unless it is there.
func (k *Kernel) load(q *Question) {
	r := &q.is.Record
	if k.questions[r.ID] == q {
		return
	}
	k.host.Shelf.Delete(questionKey(q.stub().address()))
	k.host.Shelf.Delete(idKey(r.ID))
	k.host.Shelf.Delete(q.stub().placeKey(r.Contract))
	k.is.Census.Shelved--
	k.host.Books.Load(r, q.is.Size)
	k.remember(q)
}

func (k *Kernel) remember(q *Question) {
	q.asked, k.questions[q.is.Record.ID] = k.host.Books.Case(&q.is.Record), q
	if q.is.Record.Position > 0 {
		k.placed[q.place()] = q
	}
}

func (k *Kernel) forget(q *Question) {
	delete(k.questions, q.is.Record.ID)
	delete(k.placed, q.place())
	k.host.Books.Unload(&q.is.Record, q.is.Size)
}

// rest puts a question on the shelf, unless it will soon be needed.
func (k *Kernel) rest(q *Question) {
	r := &q.is.Record
	if q.hearing != nil || r.Status.Ended() ||
		q.is.Waits == 0 && r.Limits.Window <= nearTime && r.Position-k.peekDocket(r.Contract).Head <= nearPlaces {
		return
	}
	address := q.stub().address()
	k.host.Shelf.Put(questionKey(address), record.Encode(&q.is))
	k.host.Shelf.Put(idKey(r.ID), address[:8])
	k.host.Shelf.Put(q.stub().placeKey(r.Contract), address)
	k.stirred = append(k.stirred, r.Contract)
	k.is.Census.Shelved++
	k.forget(q)
}

// A Line is one of the queues in which steering keeps parked hearings.
type Line uint8

// A savedHearing is one that is out of memory, with those who wait on it.
type savedHearing struct {
	_       struct{} `cbor:",toarray"`
	State   hearingState
	Waiting []record.QuestionID
}

func (h *Hearing) saved() savedHearing {
	saved := savedHearing{State: h.is}
	for _, q := range h.waiting {
		saved.Waiting = append(saved.Waiting, q.is.Record.ID)
	}
	return saved
}

// Park is a move: it puts a hearing and its questions on the shelf, in a line that
// is in order of until. Waiting uses up no round, and the draw stays as it is. The last seats are
// let go if they have not committed, since far fewer may do once the trouble is over.
func (k *Kernel) Park(h *Hearing, line Line, until certificate.Clock, why record.Trouble) {
	if !k.movable(h) || len(h.waiting) == 0 {
		return
	}
	first := h.is.Parked.IsZero()
	if first {
		h.is.Parked = k.is.Now
	}
	h.is.Trouble = why
	k.leave(h)
	for n := h.Seats() - 1; n >= 0 && h.is.Record.Seats[n].Committed == 0; n-- {
		h.is.Record.Seats, h.is.Steps = h.is.Record.Seats[:n], h.is.Steps[:n]
	}
	k.host.Shelf.Put(hearingKey(h.ID()), record.Encode(h.saved()))
	k.enqueue(h.ID(), line, until)
	k.is.Census.Parked += len(h.waiting)
	for _, q := range h.waiting {
		if first {
			k.notify(Parked, q, q.is.Record.Stage())
		}
		q.hearing = nil
		k.rest(q)
	}
	h.waiting = nil
}

func (l Line) prefix() []byte { return append([]byte(lineTable), byte(l)) }

func (k *Kernel) enqueue(id record.HearingID, line Line, until certificate.Clock) {
	k.host.Shelf.Put(slices.Concat(line.prefix(), record.Number(uint64(until)), record.Number(id)), record.Number(id))
}

// postponement moves a hearing back in its line, while its application has no room for its questions.
const postponement = 2 * time.Second

// Resume is a move: it brings back the first hearings of a line, up to a number and
// as far as a time, and calls again each seat that still owes them something.
func (k *Kernel) Resume(line Line, upTo certificate.Clock, most int) (resumed int) {
	if k.is.Census.Parked == 0 || most <= 0 {
		return 0
	}
	var keys [][]byte
	for key := range shelving.Under(k.host.Shelf, line.prefix(), nil) {
		if len(keys) == most || certificate.Clock(binary.BigEndian.Uint64(key)) > upTo {
			break
		}
		keys = append(keys, bytes.Clone(key))
	}
	for _, key := range keys {
		if k.spent.resuming.over() {
			break
		}
		until, id := certificate.Clock(binary.BigEndian.Uint64(key)), record.HearingID(binary.BigEndian.Uint64(key[8:]))
		k.host.Shelf.Delete(append(line.prefix(), key...))
		saved := k.parked(id)
		if k.host.Books.Full(&k.peek(saved.Waiting[0]).is.Record) {
			k.enqueue(id, line, max(until, k.is.Now.Clock)+postponement)
			continue
		}
		k.resume(saved)
		k.host.Shelf.Delete(hearingKey(id))
		resumed++
	}
	return resumed
}

func (k *View) parked(id record.HearingID) *savedHearing {
	return shelving.Decode[savedHearing](k.host.Shelf.Get(hearingKey(id)))
}

func (k *Kernel) resume(saved *savedHearing) {
	h := &Hearing{is: saved.State}
	h.is.Resumed = k.is.Now.Height
	for _, id := range saved.Waiting {
		q := k.peek(id)
		k.load(q)
		k.spent.resuming.takeUp(q)
		h.attach(q)
	}
	k.is.Census.Parked -= len(h.waiting)
	k.enter(h, k.host.Books.Case(h.is.Origin.Asker))
	for i := range h.is.Record.Seats {
		if kind, owes := h.owed(i); owes {
			h.is.Record.Seats[i].Trouble, h.is.Steps[i].Since = record.Well, k.is.Now.Clock
			k.assign(h, i, kind)
		}
	}
	k.touch(h)
}
