// Package format4 reads what version 2 of the rules stored: a checkpoint with its shelf, vote records, and the log's entries.
//
// Its types are the layouts of that release, and never change. A struct that was encoded by name lists only the fields that are wanted.
package format4

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// Number is what data/format says.
const Number = 4

// skipped stands for a field that a stream has no use for.
type skipped struct{}

func (*skipped) UnmarshalCBOR([]byte) error { return nil }

// A checkpoint is a summary, the books with their templates and contracts, and the kernel with its questions. Nothing after those is wanted.
type (
	summary struct {
		_                     struct{} `cbor:",toarray"`
		Link, Noticed, Shares skipped
		Ended, LogBytes       uint64
		Epoch                 []byte
		First                 uint64
		Due, Lobby            skipped
	}
	books struct {
		State struct {
			Accounts  map[string]*stream.Application
			Emergency struct{ Applications, Contracts map[string]uint64 }
			Reported  map[record.Validator]record.Tokens
		}
		Templates, Contracts int
	}
	row struct {
		_          struct{} `cbor:",toarray"`
		Key, Value []byte
	}
	kernel struct {
		_     struct{} `cbor:",toarray"`
		State struct {
			Now         stream.Moment
			Elapsed     stream.Elapsed
			Rosters     []stream.Roster
			Keyed       []uint64
			LastHearing record.HearingID
			Census      struct{ Pending, Accepted int }
		}
		Questions, Hearings int
	}
	openQuestion struct {
		_                                   struct{} `cbor:",toarray"`
		Record                              question
		Size, Waits, Turn, Disputed, Passed skipped
		Read, SurelyRead                    uint16

		Voices, HeadStart, KeptWaiting, Queued, Extended, LackedPages, Stay skipped
	}
)

// A Checkpoint is one that has been opened.
type Checkpoint struct {
	Head stream.Head

	shelf     shelving.Shelf
	accounts  map[string]*stream.Application
	templates []stream.Template
	contracts []row                      // those in memory
	questions map[string][]*openQuestion // likewise, by contract
	open      int                        // questions, there and on the shelf
	paid      map[version]int64
}

// A version is one of a policy's terms, from 1.
type version struct {
	policy string
	number int
}

// Open reads a checkpoint's content, which must be known to be genuine, as must its shelf.
func Open(content []byte, shelf shelving.Shelf) (*Checkpoint, error) {
	var err error
	next := func(v any) {
		if err == nil {
			content, err = record.DecodeFirst(content, v)
		}
	}
	var s summary
	var b books
	var k kernel
	next(&s)
	next(&b)
	c := &Checkpoint{
		shelf: shelf, accounts: b.State.Accounts, templates: make([]stream.Template, b.Templates), contracts: make([]row, b.Contracts),
		questions: map[string][]*openQuestion{}, paid: map[version]int64{},
	}
	for i := range c.templates {
		next(&c.templates[i])
	}
	for i := range c.contracts {
		next(&c.contracts[i])
	}
	next(&k)
	for range k.Questions {
		q := new(openQuestion)
		next(q)
		c.questions[q.Record.Contract] = append(c.questions[q.Record.Contract], q)
	}
	if err != nil {
		return nil, fmt.Errorf("the checkpoint is not in format %d: %w", Number, err)
	}
	c.open = k.State.Census.Pending + k.State.Census.Accepted
	c.Head = stream.Head{
		Now: k.State.Now, Elapsed: k.State.Elapsed, Ended: s.Ended, LogBytes: s.LogBytes,
		Epoch: s.Epoch, EpochFirst: s.First, Rosters: k.State.Rosters, Keyed: k.State.Keyed, LastHearing: k.State.LastHearing,
		Spent: b.State.Reported, Suspensions: b.State.Emergency.Applications, Quarantines: b.State.Emergency.Contracts,
	}
	return c, nil
}

// Count must be given every result before [Checkpoint.Stream]. Only they say what was paid under each version of a policy.
func (c *Checkpoint) Count(r *record.Result) {
	if r.Paid != 0 {
		c.paid[version{r.Contract, r.Bound.Version}] += r.Paid
	}
}

// Stream gives every entry to take, and stops at its error. It fails unless it has found as many open questions as the checkpoint counts.
func (c *Checkpoint) Stream(take func(stream.Entry) error) error {
	s := &streaming{Checkpoint: c, take: take}
	for _, name := range slices.Sorted(maps.Keys(c.accounts)) {
		s.give(c.accounts[name])
	}
	for i := range c.templates {
		s.give(&c.templates[i])
	}
	for _, r := range c.contracts {
		s.givePolicy(string(r.Key), r.Value)
	}
	s.scan("ac", func(id, value []byte) { s.givePolicy(string(id[:len(id)-1]), value) })
	s.scan("as", s.giveSweep)
	s.scan("an", s.giveRefusal)
	for kind, table := range noteTables {
		s.scan(table, func(key, value []byte) { s.give(&stream.Note{Kind: stream.NoteKind(kind), Key: key, Value: value}) })
	}
	if s.err == nil && s.found != c.open {
		return fmt.Errorf("the checkpoint counts %d open questions, and %d were found", c.open, s.found)
	}
	return s.err
}

var noteTables = [...]string{
	stream.RequestTaken: "ar", stream.AppealTaken: "aa", stream.Reason: "aq", stream.Erasure: "ae", stream.RevokedKey: "av", stream.Webhooks: "ak",
}

// A streaming does nothing more after its first error.
type streaming struct {
	*Checkpoint
	take  func(stream.Entry) error
	found int // open questions
	err   error
}

func (s *streaming) give(entry stream.Entry) {
	if s.err == nil {
		s.err = s.take(entry)
	}
}

func (s *streaming) scan(prefix string, visit func(key, value []byte)) {
	for key, value := range shelving.Under(s.shelf, []byte(prefix), nil) {
		if s.err != nil {
			return
		}
		visit(key, value)
	}
}

// decode returns the zero value for a row that is missing.
func decode[T any](s *streaming, value []byte) *T {
	decoded := new(T)
	if s.err == nil && value != nil {
		s.err = record.Decode(value, decoded)
	}
	return decoded
}

func (s *streaming) giveRefusal(name, value []byte) {
	r := decode[struct {
		_             struct{} `cbor:",toarray"`
		Until, Forget int64
		Code          uint8
		Field         string
	}](s, value)
	s.give(&stream.Refusal{Name: string(name[:len(name)-1]), Until: r.Until, Forget: r.Forget, Code: r.Code, Field: r.Field})
}

func (s *streaming) giveSweep(_, value []byte) {
	w := decode[struct {
		record.Submission       // which makes all of it an array
		Contract, Topic, Cursor string
		Asked, Skipped          int
		Done                    bool
	}](s, value)
	s.give(&stream.Sweep{Submission: w.Submission, Contract: w.Contract, Cursor: w.Cursor, Asked: w.Asked, Skipped: w.Skipped, Done: w.Done})
}
