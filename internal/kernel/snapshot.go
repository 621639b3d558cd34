package kernel

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A preamble starts a snapshot. The questions and then the hearings follow it.
type preamble struct {
	_                   struct{} `cbor:",toarray"`
	State               state
	Questions, Hearings int
}

// Freeze returns all that is in memory, in pieces. Every node gets the same bytes at the
// same height. It only copies what later blocks could change: the encoding, which
// takes far longer, is done as the pieces are read, and may run beside the kernel.
func (k *Kernel) Freeze() iter.Seq[[]byte] {
	live := k.Hearings()
	first := preamble{State: k.is, Questions: len(k.questions), Hearings: len(live)}
	first.State.Keyed, first.State.Turns = slices.Clone(k.is.Keyed), slices.Clone(k.is.Turns)
	first.State.Lines = maps.Clone(k.is.Lines)
	first.State.Dockets = make(map[string]*docket, len(k.is.Dockets))
	for contract, d := range k.is.Dockets {
		first.State.Dockets[contract] = new(*d)
	}
	questions := make([]*questionState, 0, len(k.questions))
	for _, q := range k.questions {
		frozen := q.is
		frozen.Record.Appeals = slices.Clone(frozen.Record.Appeals)
		questions = append(questions, &frozen)
	}
	hearings := make([]frozenHearing, len(live))
	for i, h := range live {
		hearings[i] = h.freeze()
	}
	return func(yield func([]byte) bool) {
		slices.SortFunc(questions, func(a, b *questionState) int { return bytes.Compare(a.Record.ID[:], b.Record.ID[:]) })
		more := yield(record.Encode(&first)) && record.EncodeEach(questions, yield)
		var saved [savedTogether]savedHearing
		for group := range slices.Chunk(hearings, savedTogether) {
			var each []*savedHearing
			for i := range group {
				each = append(each, group[i].save(&saved[i]))
			}
			more = more && record.EncodeEach(each, yield)
		}
	}
}

// Restore returns the kernel that a snapshot starts with, and what follows it. The
// snapshot must be known to be genuine, and the host's books and shelf must be as they were.
func Restore(host Host, snapshot []byte) (_ *Kernel, rest []byte, err error) {
	var first preamble
	rest, err = record.DecodeFirst(snapshot, &first)
	if err != nil {
		return nil, nil, err
	}
	for i, r := range first.State.Rosters {
		first.State.Rosters[i] = certificate.NewRoster(r.Members, r.Committee)
	}
	k := New(host, first.State.Rosters[0])
	k.is = first.State
	for contract, d := range k.is.Dockets {
		if d.Due > 0 {
			k.timers.ReplaceOrInsert(timer{d.Due, contract})
		}
	}
	for range first.Questions {
		q := new(Question)
		rest, err = record.DecodeFirst(rest, &q.is)
		if err != nil {
			return nil, nil, err
		}
		k.remember(q)
	}
	for range first.Hearings {
		var saved savedHearing
		rest, err = record.DecodeFirst(rest, &saved)
		if err != nil {
			return nil, nil, err
		}
		h := &Hearing{is: saved.State}
		k.enter(h, host.Books.Case(h.is.Origin.Asker))
		for _, id := range saved.Waiting {
			k.attach(h, k.questions[id])
		}
	}
	return k, rest, nil
}

// A savedHearing is one in a snapshot, with those in memory who wait on it.
type savedHearing struct {
	_       struct{} `cbor:",toarray"`
	State   hearingState
	Waiting []record.QuestionID
}

// A savedStep is a seat's [step] and [extra], on the shelf or in a snapshot.
type savedStep struct {
	_                        struct{} `cbor:",toarray"`
	Since, Took              certificate.Clock
	Hidden, Naming           []byte
	Articles                 []string
	Spare, Explain, Recalled bool
	TextOnly                 bool
	Read                     record.Sources
}

// savedTogether is how many hearings are in their saved form at once, which is the larger.
const savedTogether = 256

// A frozenHearing is a copy of all that is saved of one.
type frozenHearing struct {
	is      hearingState
	steps   []step
	extras  map[int]extra
	waiting []record.QuestionID
}

func (h *Hearing) freeze() frozenHearing {
	f := frozenHearing{is: h.is, steps: slices.Clone(h.steps), extras: maps.Clone(h.extras)}
	f.is.Record.Seats, f.is.Hush = slices.Clone(h.is.Record.Seats), h.hush
	f.is.Bill.Reports = slices.Clone(h.is.Bill.Reports)
	for _, q := range h.waiting {
		f.waiting = append(f.waiting, q.is.Record.ID)
	}
	return f
}

// save fills in a saved form, whose memory it uses again.
func (f *frozenHearing) save(into *savedHearing) *savedHearing {
	steps, h := into.State.Steps[:0], Hearing{steps: f.steps, extras: f.extras}
	into.State, into.Waiting = f.is, f.waiting
	for i, s := range f.steps {
		more := h.extras[i]
		steps = append(steps, savedStep{
			Since: s.since, Took: s.took, Hidden: h.hidden(i), Naming: more.naming, Articles: more.articles,
			Spare: s.spare, Explain: s.explain, Recalled: s.recalled, TextOnly: s.textOnly, Read: s.read,
		})
		into.State.Steps = steps
	}
	return into
}

// unpack lays out the seats of a hearing that has been decoded.
func (k *Kernel) unpack(h *Hearing) {
	saved := h.is.Steps
	h.hush, h.is.Hush, h.is.Steps = h.is.Hush, Hush{}, nil
	k.slabs.reserve(h, len(saved))
	h.drawTo(len(saved))
	for i, s := range saved {
		h.steps = append(h.steps, step{since: s.Since, took: s.Took, spare: s.Spare, explain: s.Explain, recalled: s.Recalled, textOnly: s.TextOnly, read: s.Read})
		isShort := h.steps[i].hidden.set(s.Hidden)
		if isShort {
			s.Hidden = nil
		}
		h.setExtra(i, extra{s.Hidden, s.Naming, s.Articles})
	}
	h.is.Record.Unpack(h.template)
	h.noteVotes()
}
