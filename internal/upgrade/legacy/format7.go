package legacy

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// Format 7 is so near today's that its books, its policies' memory and its open questions are passed on as they were
// encoded. This file only finds them. Its dockets, lines, sums and hearings are left behind, as in every upgrade.

// The checkpoint is the sum of all ids, a summary, the books, the kernel with its questions and hearings, and steering.
type (
	summary7 struct {
		_                     struct{} `cbor:",toarray"`
		Link, Noticed, Shares skipped
		Ended, LogBytes       uint64
		Epoch                 []byte
		First                 uint64
		Due, Lobby, Register  skipped
		LastOf                skipped
	}
	books7 struct {
		State struct {
			Emergency emergency
		}
		Templates, Shelved, Recent int
	}
	openQuestion7 struct {
		_                         struct{} `cbor:",toarray"`
		Turn, Passed, KeptWaiting skipped
		Record                    leading[question7]
		Size                      skipped
		Waits                     record.HearingID
	}
	question7 struct {
		_                          struct{} `cbor:",toarray"`
		ID                         record.QuestionID
		Request                    skipped
		Contract                   string
		Owner, Version, Submission skipped
		Limits                     leading[stream.Limits]
		Status                     skipped
		Position                   uint64
	}
	savedHearing7 struct {
		_     struct{} `cbor:",toarray"`
		State leading[hearingState7]
	}
	hearingState7 struct {
		_      struct{} `cbor:",toarray"`
		Record leading[hearing7]
		Origin leading[origin7]
	}
	hearing7 struct {
		_  struct{} `cbor:",toarray"`
		ID record.HearingID
	}
	origin7 struct {
		_                             struct{} `cbor:",toarray"`
		Asker, Subject, Cited, Relied skipped
		Seen                          cbor.RawMessage
	}
	steering7 struct {
		Validators []struct{ Sat, Marked uint64 }
	}
)

// memoryTables7 are the kernel's tables of what a policy remembers: pages, articles, more articles, and verdicts on appeals.
var memoryTables7 = []string{"kn", "km", "kc", "ko", "kv"}

// A placed7 is an open question, with what says when to give it.
type placed7 struct {
	*stream.KeptQuestion
	contract string
	position uint64
	waits    record.HearingID
}

func (p placed7) compare(q placed7) int {
	return cmp.Or(strings.Compare(p.contract, q.contract), cmp.Compare(p.position, q.position))
}

func (c *Checkpoint) read7(content *sequence) {
	var s summary7
	content.next(new(skipped))
	content.next(&s)
	c.Head = stream.Head{Ended: s.Ended, LogBytes: s.LogBytes, Epoch: s.Epoch, EpochFirst: s.First}

	var b books7
	start := content.rest
	content.next(&b)
	for range b.Templates + b.Shelved + b.Recent {
		content.next(new(skipped))
	}
	c.Head.Kept = &stream.KeptBooks{Snapshot: start[:len(start)-len(content.rest)]}
	c.noteOrders(b.State.Emergency)

	k, hearings := c.readKernel(content), map[record.Digest][]byte{}
	for range k.Questions {
		c.readQuestion7(content, hearings)
	}
	slices.SortStableFunc(c.inMemory, placed7.compare)
	c.seen = map[record.HearingID][]byte{}
	for range k.Hearings {
		var h leading[savedHearing7]
		content.next(&h)
		c.seen[h.is.State.is.Record.is.ID] = h.is.State.is.Origin.is.Seen
	}

	var steering steering7
	content.next(&steering)
	for _, v := range steering.Validators {
		c.Head.Kept.Agreed = append(c.Head.Kept.Agreed, v.Sat-v.Marked)
	}
}

// readQuestion7 reads one that was in memory. Each hearing comes only after the first record that names it.
func (c *Checkpoint) readQuestion7(content *sequence, hearings map[record.Digest][]byte) {
	var open leading[openQuestion7]
	var head record.Head[leading[question7]]
	kept := new(stream.KeptQuestion)
	kept.State = content.next(&open)
	kept.Record = slices.Clone(content.next(&head))
	for _, digest := range head.Parts {
		if hearings[digest] == nil {
			hearings[digest] = content.next(new(skipped))
		}
		kept.Record = append(kept.Record, hearings[digest]...)
	}
	q := head.Question.is
	kept.ID = q.ID
	c.inMemory = append(c.inMemory, placed7{kept, q.Contract, q.Position, open.is.Waits})
	c.IsHearing = c.IsHearing || open.is.Waits != 0 && !q.Limits.is.Check
}

func (s *streaming) stream7() {
	var tables []string
	for section := range math.MaxUint8 + 1 {
		tables = append(tables, string([]byte{'a', byte(section)}))
	}
	for _, table := range append(tables, memoryTables7...) {
		s.scan(table, func(key, value []byte) {
			s.give(&stream.KeptRow{Key: slices.Concat([]byte(table), key), Value: slices.Clone(value)})
		})
	}
	s.scan("ac", func(id, _ []byte) { s.give(&stream.KeptPolicy{ID: string(id[:len(id)-1])}) })

	inMemory := s.inMemory
	s.scan("kp", func(_, address []byte) { // That table is in order of contract and position.
		const addressBytes = 32
		state := s.shelf.Get(slices.Concat([]byte("qq"), address[:addressBytes]))
		open := decode[leading[openQuestion7]](s, state).is
		q := open.Record.is
		shelved := placed7{&stream.KeptQuestion{ID: q.ID, State: state}, q.Contract, q.Position, open.Waits}
		for ; len(inMemory) > 0 && inMemory[0].compare(shelved) < 0; inMemory = inMemory[1:] {
			s.giveQuestion7(inMemory[0])
		}
		s.giveQuestion7(shelved)
	})
	for _, q := range inMemory {
		s.giveQuestion7(q)
	}
}

func (s *streaming) giveQuestion7(q placed7) {
	if q.Seen = s.seen[q.waits]; q.waits != 0 && q.Seen == nil {
		parked := decode[leading[savedHearing7]](s, s.shelf.Get(slices.Concat([]byte("qh"), record.Number(q.waits))))
		q.Seen = parked.is.State.is.Origin.is.Seen
	}
	s.found++
	s.give(q.KeptQuestion)
}

// readEntry7 is [ReadEntry] for a format whose batches are today's.
func readEntry7(entry []byte, network record.Network, keys []ed25519.PublicKey) Entry {
	batch, err := record.Open(entry, network, keys)
	if err != nil {
		return Entry{}
	}
	e := Entry{From: batch.From, Requests: batch.Requests, Reads: len(batch.Challenges)+len(batch.Looks) > 0, Votes: len(batch.Reveals)+len(batch.Excuses) > 0}
	for _, share := range batch.Shares {
		e.Heights = append(e.Heights, share.Height)
	}
	return e
}
