package legacy

import (
	"fmt"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A checkpoint of format 5 or 6 is the sum of all ids, a summary, the books with their templates and tallies, and the kernel with its questions.
type (
	summary5 struct {
		_                     struct{} `cbor:",toarray"`
		Link, Noticed, Shares skipped
		Ended, LogBytes       uint64
		Epoch                 []byte
		First                 uint64
		Due, Lobby, Register  skipped
	}
	// A tally has newer counters than its contract's row on the shelf.
	tally struct {
		_                    struct{} `cbor:",toarray"`
		ID                   string
		Positions, Questions uint64
		Asked, Counted       skipped
	}
	openQuestion5 struct {
		_                                   struct{} `cbor:",toarray"`
		Record                              question5
		Size, Waits, Turn, Disputed, Passed skipped
		Read, SurelyRead                    uint16

		HeadStart, KeptWaiting, Queued, Extended, LackedPages, MissedPages, TryDue, Stay skipped
	}
)

func (open *openQuestion5) plain() (*stream.Question, error) {
	q, err := open.Record.plain()
	if err == nil {
		q.Read, q.SurelyRead = open.Read, open.SurelyRead
	}
	return q, err
}

func (open *openQuestion5) setRecord(q question5) { open.Record = q }

// An openRecord is a stored question of format 5 or 6. In a checkpoint its record comes apart from the rest.
type openRecord interface {
	storedQuestion
	setRecord(question5)
}

func (c *Checkpoint) read5(content *sequence) {
	var s summary5
	content.next(new(skipped))
	content.next(&s)
	c.Head = stream.Head{Ended: s.Ended, LogBytes: s.LogBytes, Epoch: s.Epoch, EpochFirst: s.First}
	b := c.readBooks(content)
	if b.Shelved > 0 {
		content.err = fmt.Errorf("it holds %d rows of a shelf", b.Shelved)
	}
	for range b.Recent {
		var t tally
		content.next(&t)
		c.tallies[t.ID] = t
	}
	hearings := map[record.Digest]*hearing5{} // Each comes only after the first record that names it.
	for range c.readKernel(content).Questions {
		var q openRecord = new(openQuestion5)
		if c.format == Format6 {
			q = new(openQuestion6)
		}
		var head head5
		content.next(q)
		content.next(&head)
		for _, digest := range head.Parts {
			if hearings[digest] == nil {
				hearings[digest] = new(hearing5)
				content.next(hearings[digest])
			}
		}
		if content.err == nil {
			content.err = head.join(hearings)
		}
		q.setRecord(head.Question.is)
		c.hold(content, q)
	}
}

func (s *streaming) giveLookBack(name, value []byte) {
	b := decode[struct {
		_        struct{} `cbor:",toarray"`
		Contract string
		Claim    record.Submission
		Editions []int
	}](s, value)
	s.give(&stream.LookBack{Name: string(name[:len(name)-1]), Contract: b.Contract, Claim: b.Claim, Editions: b.Editions})
}
