package kernel

import (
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
	idTable       = "ki" // id → what comes before that in its address
	placeTable    = "kp" // contract, position, and the address if that is 0 → [placed]
	heldKeyTable  = "kk" // a hash of the idempotency key of a holder's question, its id → nothing
	docketTable   = "kd" // contract → docket
	timerTable    = "kt" // owner, due, contract → nothing
	hearingTable  = "qh" // id → parked hearing
	lineTable     = "kl" // line, order, place, hearing, first question → ticket
	rearTable     = "kr" // contract, position → the key of a listed ticket, for an appeal that is not at the front of its line
	ticketTable   = "kf" // first question → listed ticket
)

// A question stays in memory unless its window, or its way to the head of its docket, is longer than this,
// or its docket is stalled. So all that is in memory leaves it soon, and waits for nothing on the shelf that needs room.
const (
	nearTime   = 20 * time.Second
	nearPlaces = 4096
)

// address puts the newest questions first. It has the height of asking, the tag of the class, and the id.
func (s Stub) address() []byte {
	return append(append(binary.BigEndian.AppendUint64(make([]byte, 0, addressBytes+binary.MaxVarintLen64), ^s.Asked), s.class[:]...), s.ID[:]...)
}

const (
	idAt         = 8 + len(classTag{})
	addressBytes = idAt + len(record.QuestionID{})
)

func questionKey(address []byte) []byte { return append([]byte(questionTable), address...) }
func idKey(id record.QuestionID) []byte { return append([]byte(idTable), id[:]...) }
func hearingKey(id record.HearingID) []byte {
	return append([]byte(hearingTable), record.Number(id)...)
}

func heldKeyPrefix(key string) []byte {
	digest := record.Hash("key", []byte(key))
	return append([]byte(heldKeyTable), digest[:8]...)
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
	if q := k.questions[id]; q != nil || k.state.Census.Shelved == 0 {
		return q
	}
	if start := k.host.Shelf.Get(idKey(id)); start != nil {
		return k.read(slices.Concat(start, id[:]))
	}
	return nil
}

func (k *View) peekAt(f *folder, position uint64) *Question {
	if q := f.at(position); q != nil || k.state.Census.Shelved == 0 {
		return q
	}
	if address := k.placedAt(f.contract, position).address; address != nil {
		return k.read(address)
	}
	return nil
}

// A placed is what the table of places has of a question. It is zero if the shelf has none at that place.
type placed struct {
	address []byte
	until   certificate.Clock // when its last window ends, or 0 unless it is accepted and not under appeal
}

func (q *Question) appendPlaced(address []byte) []byte {
	r := &q.state.Record
	if r.Status != certificate.Accepted || r.Disputed() {
		return address
	}
	return binary.AppendUvarint(address, uint64(r.LatestWindow().Clock+r.Limits.Window))
}

func (k *View) placedAt(contract string, position uint64) placed {
	row := k.host.Shelf.Get(Stub{Position: position}.placeKey(contract))
	if row == nil {
		return placed{}
	}
	until, _ := binary.Uvarint(row[addressBytes:])
	return placed{row[:addressBytes], certificate.Clock(until)}
}

func (k *View) read(address []byte) *Question {
	return &Question{state: *shelving.Decode[questionState](k.host.Shelf.Get(questionKey(address)))}
}

// load brings a question into memory, unless it is there.
func (k *Kernel) load(q *Question) {
	r := &q.state.Record
	if q.inMemory {
		return
	}
	k.forgetPlace(q)
	stub := k.countOnShelf(q, -1)
	k.host.Shelf.Delete(questionKey(stub.address()))
	k.host.Shelf.Delete(idKey(r.ID))
	k.host.Shelf.Delete(stub.placeKey(r.Contract))
	if record.IsHolder(r.Submission.App) {
		k.host.Shelf.Delete(append(heldKeyPrefix(r.Submission.Key), r.ID[:]...))
	}
	k.host.Books.Load(r, q.state.Size)
	if q.asked == nil { // It was not read ahead.
		q.asked = k.host.Books.Case(r)
	}
	k.lodge(q)
}

func (k *Kernel) remember(q *Question) {
	q.asked = k.host.Books.Case(&q.state.Record)
	k.lodge(q)
}

// rest puts a question on the shelf, unless it will soon be needed.
func (k *Kernel) rest(q *Question) {
	r := &q.state.Record
	if q.hearing != nil || r.Status.Ended() || q.state.Waits == 0 && r.Limits.Window <= nearTime && k.peekDocket(q.folder).nears(r.Position) {
		return
	}
	k.forget(q)
	k.shelveQuestion(q)
}

func (k *Kernel) shelveQuestion(q *Question) {
	r := &q.state.Record
	stub := k.countOnShelf(q, +1)
	address := stub.address()
	k.host.Shelf.Put(questionKey(address), record.Encode(&q.state))
	k.host.Shelf.Put(idKey(r.ID), address[:idAt])
	k.host.Shelf.Put(stub.placeKey(r.Contract), q.appendPlaced(address))
	if record.IsHolder(r.Submission.App) {
		k.host.Shelf.Put(append(heldKeyPrefix(r.Submission.Key), r.ID[:]...), []byte{1})
	}
	k.stirred = append(k.stirred, q.folder)
}
