package hall

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Snapshot encodes all that the hall knows. Every node gets the same bytes at
// the same height, whether or not it has been restored along the way.
func (h *Hall) Snapshot() []byte { return bytes.Join(slices.Collect(h.Freeze()), nil) }

// A preamble comes after the books in a snapshot, and the questions follow it.
type preamble struct {
	State     state // without those
	Questions int
}

// Freeze returns the snapshot of this moment, in pieces. It only copies what
// later blocks could change. The encoding, which takes far longer, is done as
// the pieces are read, and may run beside Apply.
func (h *Hall) Freeze() iter.Seq[[]byte] {
	rest := h.state
	rest.Questions = map[record.QuestionID]*Question{}
	first := record.Encode(preamble{rest, len(h.Questions)})
	books := h.books.Freeze()
	questions := make([]Question, 0, len(h.Questions))
	for _, q := range h.Questions {
		questions = append(questions, q.frozen())
	}
	return func(yield func([]byte) bool) {
		for piece := range books {
			if !yield(piece) {
				return
			}
		}
		_ = yield(first) && encodeSorted(questions, func(a, b *Question) int { return bytes.Compare(a.ID[:], b.ID[:]) }, yield)
	}
}

func encodeSorted[T any](items []T, compare func(a, b *T) int, yield func([]byte) bool) bool {
	sorted := make([]*T, len(items))
	for i := range items {
		sorted[i] = &items[i]
	}
	slices.SortFunc(sorted, compare)
	for _, item := range sorted {
		if !yield(record.Encode(item)) {
			return false
		}
	}
	return true
}

// frozen shares what is never written again: proposals, appeals, dissents,
// ladders, benches, and ballots that have been decided.
func (q Question) frozen() Question {
	q.Rounds = slices.Clone(q.Rounds)
	for i, live := range q.Rounds {
		r := *live
		if r.Window != nil {
			r.Window = new(*r.Window)
		}
		r.Ballots = slices.Clone(r.Ballots)
		for j, b := range r.Ballots {
			if b.Verdict == ballot.Open {
				r.Ballots[j] = new(*b)
				r.Ballots[j].Seats = slices.Clone(b.Seats)
			}
		}
		q.Rounds[i] = &r
	}
	return q
}

func decodeState(snapshot []byte) (state, error) {
	var p preamble
	rest, err := record.DecodeFirst(snapshot, &p)
	for i := 0; i < p.Questions && err == nil; i++ {
		q := new(Question)
		rest, err = record.DecodeFirst(rest, q)
		p.State.Questions[q.ID] = q
	}
	return p.State, err
}

// Restore returns the hall that made a snapshot, given the config then in force.
// The caller must know the snapshot to be genuine, for example by its sealed digest.
func Restore(network record.Network, cfg Config, host Host, snapshot []byte) (*Hall, error) {
	h, err := New(network, cfg, host)
	if err != nil {
		return nil, err
	}
	h.books, snapshot, err = accounts.Restore(cfg.accounts(), accounts.Host{Signed: h.host.Signed}, snapshot)
	if err != nil {
		return nil, err
	}
	if h.state, err = decodeState(snapshot); err != nil {
		return nil, fmt.Errorf("decoding the hall's snapshot: %w", err)
	}
	if len(h.Members) != len(cfg.Members) {
		return nil, fmt.Errorf("the snapshot has %d validators, and the network %d", len(h.Members), len(cfg.Members))
	}
	for _, q := range h.Questions {
		if err := h.relink(q); err != nil {
			return nil, fmt.Errorf("restoring question %s: %w", q.ID, err)
		}
	}
	slices.SortFunc(h.live, func(a, b *Ballot) int { return cmp.Compare(a.ID, b.ID) })
	for _, b := range h.live {
		h.ballots.add(b)
	}
	return h, nil
}

// relink rebuilds what a snapshot leaves out of a question.
func (h *Hall) relink(q *Question) (err error) {
	if q.asCase, err = h.books.Case(&q.Ask); err != nil {
		return err
	}
	q.Ask.Case, q.contract = q.asCase, h.docketOf(q)
	for _, r := range q.Rounds {
		if p := r.Proposal; p != nil {
			if p.parsed, err = q.asCase.Template().ParseAnswer(p.Answer); err != nil {
				return err
			}
			p.digest = record.ProposalDigest(q.ID, p.Answer)
		}
		for _, b := range r.Ballots {
			b.question, b.round, b.asked = q, r, q.Asked.Clock
			for _, seat := range b.Seats {
				b.seated = append(b.seated, seat.Validator)
			}
			if b.Verdict == ballot.Open {
				b.alarm = h.alarmFor(b)
				h.live = append(h.live, b)
			}
		}
	}
	return nil
}
