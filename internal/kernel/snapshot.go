package kernel

import (
	"bytes"
	"cmp"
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
	first := preamble{State: k.is, Questions: len(k.questions), Hearings: len(k.hearings)}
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
	hearings := make([]*savedHearing, 0, len(k.hearings))
	for _, h := range k.hearings {
		frozen := h.saved()
		frozen.State.Record.Seats, frozen.State.Steps = slices.Clone(h.is.Record.Seats), slices.Clone(h.is.Steps)
		hearings = append(hearings, &frozen)
	}
	return func(yield func([]byte) bool) {
		slices.SortFunc(questions, func(a, b *questionState) int { return bytes.Compare(a.Record.ID[:], b.Record.ID[:]) })
		slices.SortFunc(hearings, func(a, b *savedHearing) int { return cmp.Compare(a.State.Record.ID, b.State.Record.ID) })
		_ = yield(record.Encode(&first)) && record.EncodeEach(questions, yield) && record.EncodeEach(hearings, yield)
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
			h.attach(k.questions[id])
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

func (h *Hearing) saved() savedHearing {
	saved := savedHearing{State: h.is}
	for _, q := range h.waiting {
		saved.Waiting = append(saved.Waiting, q.is.Record.ID)
	}
	return saved
}
