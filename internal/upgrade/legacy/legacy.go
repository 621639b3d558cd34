// Package legacy reads what earlier releases stored: a checkpoint with its shelf, vote records, and the log's entries.
//
// Its types are the layouts of those releases, and never change. A name that ends in 5 or 6 began with that format, and the others with format 4.
// A later format shares each layout that it left alone, or only added fields to: see [layout.Decode].
// Format 1 has those without some fields, but for what format1.go says. Format 7 is mostly passed on unread: see format7.go.
// A struct that was encoded by name lists only the fields that are wanted.
package legacy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/upgrade/layout"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// The formats that it reads, as data/format says them.
const (
	Format1 = 1 // of rules 1; no release had the next two
	Format4 = 4 // of rules 2
	Format5 = 5 // of rules 3
	Format6 = 6 // of rules 4
	Format7 = 7 // of rules 5
)

// Formats lists them, oldest first.
var Formats = []int{Format1, Format4, Format5, Format6, Format7}

// skipped stands for a field that a stream has no use for.
type skipped struct{}

func (*skipped) UnmarshalCBOR([]byte) error { return nil }

// A checkpoint is a summary, the books with their templates and contracts, and the kernel with its questions. Nothing after those is wanted.
type (
	summary struct {
		_               struct{} `cbor:",toarray"`
		Link            skipped
		Noticed         skipped `since:"4"`
		Shares          skipped
		Ended, LogBytes uint64
		Epoch           []byte
		First           uint64
		Due             skipped
		Lobby           skipped `since:"4"`
	}
	books struct {
		State struct {
			Accounts  map[string]*stream.Application
			Emergency emergency
			Reported  map[record.Validator]record.Tokens
			Retired   map[string]bool
		}
		Templates       int
		Contracts       int // only in format 4
		Shelved, Recent int // from format 5 on
	}
	emergency struct {
		Applications, Contracts, Network map[string]uint64
		Votes                            []record.OrderBody
	}
	row struct {
		_          struct{} `cbor:",toarray"`
		Key, Value []byte
	}
	kernel struct {
		_     struct{} `cbor:",toarray"`
		State struct {
			Now         stream.Moment
			Elapsed     [3]uint64 // by the clock, proposers and seals; format 1 lacks the last
			Rosters     []stream.Roster
			Keyed       []uint64
			LastHearing record.HearingID
			Census      struct{ Pending, Accepted, Checks int }
		}
		Questions, Hearings int
	}
	openQuestion struct {
		_                struct{} `cbor:",toarray"`
		Record           question
		Size, Waits      skipped
		Turn             skipped `since:"4"`
		Disputed, Passed skipped
		Read, SurelyRead uint16 `since:"4"`

		Voices, HeadStart, KeptWaiting, Queued, Extended, LackedPages, Stay skipped `since:"4"`
	}
)

// A Checkpoint is one that has been opened.
type Checkpoint struct {
	Head  stream.Head
	Votes []record.OrderBody // for emergency orders that have too few yet

	// IsHearing is set if it has a claim whose hearing is under way, and not parked. Only format 7 says.
	IsHearing bool

	format    int
	shelf     shelving.Shelf
	accounts  map[string]*stream.Application
	templates []stream.Template
	contracts []row                         // those in memory
	questions map[string][]*stream.Question // likewise, by contract
	tallies   map[string]tally
	open      int // questions, there and on the shelf
	paid      map[version]int64
	results   map[string][]stream.Result // by policy
	notices   map[string]uint64          // that it needs a move, which rules 3 counted among its questions
	counts    counts1

	inMemory []placed7                   // the questions of format 7 that are not on the shelf,
	seen     map[record.HearingID][]byte // and the [stream.KeptQuestion.Seen] of such hearings
}

// A version is one of a policy's terms, from 1.
type version struct {
	policy string
	number int
}

// Open reads a checkpoint's content, which must be known to be genuine, as must its shelf.
func Open(format int, content []byte, shelf shelving.Shelf) (*Checkpoint, error) {
	c := &Checkpoint{format: format, shelf: shelf, questions: map[string][]*stream.Question{}, tallies: map[string]tally{}, paid: map[version]int64{}}
	c.counts = counts1{}
	c.results, c.notices = map[string][]stream.Result{}, map[string]uint64{}
	parts := &sequence{rest: content}
	switch {
	case format == Format7:
		c.read7(parts)
	case format >= Format5:
		c.read5(parts)
	default:
		c.read(parts)
	}
	if parts.err != nil {
		return nil, fmt.Errorf("the checkpoint is not in format %d: %w", format, parts.err)
	}
	return c, nil
}

// A sequence is one encoding after another. It does nothing more after its first error.
type sequence struct {
	rest []byte
	err  error
}

// next also returns the encoding.
func (s *sequence) next(v any) (encoded []byte) {
	whole := s.rest
	if s.err == nil {
		s.rest, s.err = record.DecodeFirst(whole, new(skipped))
	}
	if s.err == nil {
		encoded = whole[:len(whole)-len(s.rest)]
		s.err = layout.Decode(encoded, v)
	}
	return encoded
}

func (c *Checkpoint) read(content *sequence) {
	var s summary
	content.next(&s)
	c.Head = stream.Head{Ended: s.Ended, LogBytes: s.LogBytes, Epoch: s.Epoch, EpochFirst: s.First}
	c.contracts = make([]row, c.readBooks(content).Contracts)
	for i := range c.contracts {
		content.next(&c.contracts[i])
	}
	for range c.readKernel(content).Questions {
		q := new(openQuestion)
		content.next(q)
		c.hold(content, q)
	}
}

func (c *Checkpoint) readBooks(content *sequence) (b books) {
	content.next(&b)
	c.accounts, c.Head.Spent = b.State.Accounts, b.State.Reported
	c.noteOrders(b.State.Emergency)
	for range b.Templates {
		var t struct {
			Name, Owner string
			Source      []byte
		}
		content.next(&t)
		c.templates = append(c.templates, stream.Template{Name: t.Name, Owner: t.Owner, Source: t.Source, Retired: b.State.Retired[t.Name]})
	}
	return b
}

func (c *Checkpoint) noteOrders(e emergency) {
	c.Head.Suspensions, c.Head.Quarantines, c.Head.Closures, c.Votes = e.Applications, e.Contracts, e.Network["network"], e.Votes
}

func (c *Checkpoint) readKernel(content *sequence) (k kernel) {
	content.next(&k)
	h, is := &c.Head, &k.State
	h.Elapsed = stream.Elapsed{Clock: time.Duration(is.Elapsed[0]), Spanned: is.Elapsed[1], Sealed: is.Elapsed[2]}
	h.Now, h.Rosters, h.Keyed, h.LastHearing = is.Now, is.Rosters, is.Keyed, is.LastHearing
	c.open = is.Census.Pending + is.Census.Accepted
	if c.format == Format7 {
		c.open += is.Census.Checks
	}
	return k
}

// A storedQuestion is an open one, in any format.
type storedQuestion interface {
	plain() (*stream.Question, error)
}

func (open *openQuestion) plain() (*stream.Question, error) {
	q, err := open.Record.plain()
	if err == nil {
		q.Read, q.SurelyRead = open.Read, open.SurelyRead
	}
	return q, err
}

// hold keeps a question that has just been read, until its policy's turn.
func (c *Checkpoint) hold(content *sequence, stored storedQuestion) {
	q, err := stored.plain()
	content.err = cmp.Or(content.err, err)
	if content.err == nil {
		c.questions[q.Contract] = append(c.questions[q.Contract], q)
	}
}

// Count must be given every result before [Checkpoint.Stream], up to format 6. Only they say which losses a policy has had, and what each was paid.
func (c *Checkpoint) Count(r *record.Result) {
	if c.format == Format1 {
		c.counts.of(r.Contract).asked++
	}
	if c.format < Format6 && r.Asked.App == "tallyhall:watch" && r.Asked.Key == r.Contract+"/needs_move" {
		c.notices[r.Contract]++
	}
	if r.Paid > 0 || r.Final && r.Award > 0 {
		c.results[r.Contract] = append(c.results[r.Contract], stream.Result{
			Template: r.Bound.Template, Revision: r.Bound.Version - 1, Args: r.Asked.Args, Answer: r.Answer, Award: r.Award, Paid: r.Paid, Note: r.Note, AskedAt: r.AskedAt,
		})
	}
	if r.Paid != 0 {
		c.paid[version{r.Contract, r.Bound.Version}] += r.Paid
	}
}

// Stream gives every entry to take, and stops at its error. It fails unless it has found as many open questions as the checkpoint counts.
func (c *Checkpoint) Stream(take func(stream.Entry) error) error {
	s := &streaming{Checkpoint: c, take: take}
	if c.format == Format7 {
		s.stream7()
	} else {
		s.streamPlainly()
	}
	if s.err == nil && s.found != c.open {
		return fmt.Errorf("the checkpoint counts %d open questions, and %d were found", c.open, s.found)
	}
	return s.err
}

func (s *streaming) streamPlainly() {
	if s.format == Format1 {
		s.eachOpen(s.count)
	}
	for _, name := range slices.Sorted(maps.Keys(s.accounts)) {
		s.give(s.accounts[name])
	}
	for i := range s.templates {
		s.give(&s.templates[i])
	}
	for _, r := range s.contracts {
		s.givePolicy(string(r.Key), r.Value)
	}
	s.scan("ac", func(id, value []byte) { s.givePolicy(string(id[:len(id)-1]), value) })
	s.scan("as", s.giveSweep)
	if s.format >= Format5 {
		s.scan("ab", s.giveLookBack)
	}
	s.scan("an", s.giveRefusal)
	for kind, table := range noteTables {
		s.scan(table, func(key, value []byte) { s.give(&stream.Note{Kind: stream.NoteKind(kind), Key: key, Value: value}) })
	}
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
		s.err = layout.Decode(value, decoded)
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
		_                       struct{} `cbor:",toarray"`
		App, Key                string
		Args, Metadata          []byte
		Links                   []string
		Text                    []byte
		Contract, Topic, Cursor string
		Asked, Skipped          int
		Done                    bool
		Height                  uint64 `since:"6"`
	}](s, value)
	asked := record.Submission{App: w.App, Key: w.Key, Args: w.Args, Metadata: w.Metadata, Links: w.Links, Text: w.Text}
	sweep := &stream.Sweep{Submission: asked, Contract: w.Contract, Cursor: w.Cursor, Asked: w.Asked, Skipped: w.Skipped, Done: w.Done, Height: w.Height}
	if s.format >= Format6 && !w.Done {
		s.findDepartures(sweep, w.Topic)
	}
	s.give(sweep)
}

// findDepartures reads the rows of a topic. A policy that is on it has the row 1, and one that left during a sweep has a note of when.
func (s *streaming) findDepartures(sweep *stream.Sweep, topic string) {
	s.scan("at"+topic+"\x00", func(id, row []byte) {
		if string(row) == "\x01" {
			sweep.Stayed = cmp.Or(sweep.Stayed, string(id))
			return
		}
		left := decode[struct {
			_      struct{} `cbor:",toarray"`
			Height uint64
			Moves  int
		}](s, row)
		if left.Height >= sweep.Height {
			sweep.Left = append(sweep.Left, stream.Departure{Contract: string(id), Height: left.Height, Moves: left.Moves})
		}
	})
}
