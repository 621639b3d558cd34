package hall

import (
	"iter"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// Now returns the moment of the last block applied.
func (h *Hall) Now() Moment { return h.clock.Now }

// Config returns the members and settings that are now in force.
func (h *Hall) Config() Config { return h.cfg }

// Roster returns the validators of an epoch, or nil if it has not begun.
func (h *Hall) Roster(epoch uint64) *certificate.Roster { return h.kernel.RosterOf(epoch) }

// Books returns the applications, templates and contracts. Callers only read them.
func (h *Hall) Books() *accounts.Books { return h.books }

// Shut reports whether the hall takes no new questions, for want of models or processors.
func (h *Hall) Shut() bool { return h.steering.Swamped() || h.clock.lagging() }

// Vet returns what the next block would say to a request, its signature aside.
func (h *Hall) Vet(r *record.Request) *Refusal { return h.books.Vet(r, intake{h}) }

// VetApart is [Hall.Vet] in two steps, of which the second may run beside Apply.
func (h *Hall) VetApart(r *record.Request) (finish func(locked func(look func())) *Refusal) {
	return h.books.VetApart(r, intake{h})
}

// Waste returns what a validator would owe for carrying a request that is not new, and in whose name.
func (h *Hall) Waste(r *record.Request) (debtor string, debt Clock) {
	return h.books.Waste(r, intake{h})
}

// Census counts the questions that have not ended.
func (h *Hall) Census() kernel.Census { return h.kernel.Census() }

// Open returns how many questions have not ended.
func (h *Hall) Open() int { return h.Census().Pending + h.Census().Accepted }

// Question returns a copy of a question that has not ended, or nil.
func (h *Hall) Question(id record.QuestionID) *Open { return h.kernel.Open(id) }

// Docket yields a contract's open questions that have positions, in order, from a position on.
func (h *Hall) Docket(contract string, from uint64) iter.Seq[*Open] {
	return h.kernel.OnDocket(contract, from)
}

// Questions yields the record of every open question, in no order. There may be
// millions, most of them on disk. The caller must neither change nor keep them.
func (h *Hall) Questions(yield func(*certificate.Question) bool) { h.kernel.Records(yield) }

// InMemory yields those of [Hall.Questions] that are not on disk.
func (h *Hall) InMemory(yield func(*certificate.Question) bool) { h.kernel.InMemory(yield) }

// Shelved yields the others, newest first, from a height and an id on, so that a reader can take them a piece at a time.
func (h *Hall) Shelved(height uint64, from record.QuestionID) iter.Seq[*certificate.Question] {
	return h.kernel.Shelved(height, from)
}

// ShelvedIDs yields those of their ids that begin with some bytes.
func (h *Hall) ShelvedIDs(start []byte) iter.Seq[record.QuestionID] {
	return h.kernel.ShelvedIDs(start)
}

// ShelvedOn yields stubs of those on one contract, from one on.
func (h *Hall) ShelvedOn(contract string, from Stub) iter.Seq[Stub] {
	return h.kernel.ShelvedOn(contract, from)
}

// Record is a cheaper [Hall.Question], without what the question waits for.
func (h *Hall) Record(id record.QuestionID) *certificate.Question { return h.kernel.Record(id) }

// Duties returns all that a validator still owes, for a judge that is starting.
func (h *Hall) Duties(v record.Validator) []Duty { return h.kernel.Duties(v) }

// Validators returns a copy of each validator's presence and standing, by number.
func (h *Hall) Validators() []steering.Validator { return h.steering.Validators() }

// Pulse returns how the network is doing.
func (h *Hall) Pulse() steering.Pulse { return h.steering.Pulse() }

// Hearing returns a hearing that is under way, or nil. It is good only until the next block.
func (h *Hall) Hearing(id record.HearingID) *kernel.Hearing { return h.kernel.Hearing(id) }
