package kernel_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// closedHearing returns a world with one question, all of whose seats may reveal the same vote.
func closedHearing(validators int) *world {
	w := newWorld(members(validators, false), 5, nil, certificate.Limits{Window: window, Patience: patience})
	must(w.block(time.Second, func() { w.ask("low", "gale") }))
	must(w.block(time.Second, func() {
		w.seal()
		w.k.Seat(w.k.Hearing(1), validators, 0)
		for v := range record.Validator(validators) {
			w.commit(1, v, voteFor(policies["low"].template, 31))
		}
		w.k.Close(w.k.Hearing(1), nil, 0, 0)
	}))
	return w
}

func revealsOf(validators ...record.Validator) *kernel.Votes {
	var batches []record.Verified
	for _, v := range validators {
		batches = append(batches, record.Verified{Batch: &record.Batch{From: v, Records: record.Records{Reveals: []record.Reveal{{Hearing: 1, Salt: saltOf(v)}}}}})
	}
	return kernel.ReadVotes(batches)
}

func TestOnlyTheVotesOfTheBlockThatWinsCount(t *testing.T) {
	for name, take := range map[string]func(*kernel.Kernel) (revealed int){
		"none is taken": func(*kernel.Kernel) int { return 0 },
		"the winner was not rehearsed": func(k *kernel.Kernel) int {
			k.Take(revealsOf(2))
			return 1
		},
		"it was, and repeats a reveal": func(k *kernel.Kernel) int {
			k.TakeRehearsed(revealsOf(3, 3, 3, 3, 3, 3, 3, 4))
			return 2
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := closedHearing(7)
			before := w.snapshot()
			w.k.Rehearse(revealsOf(0, 1, 2, 3, 4, 5, 6), kernel.InTurn)
			if !bytes.Equal(w.snapshot(), before) {
				t.Error("a rehearsal shows in the snapshot")
			}
			must(w.block(time.Second, func() {
				want, h := take(w.k), w.k.Hearing(1)
				if tally := h.Waiting()[0].Tally(); tally.Revealed != want || tally.State.Decided() {
					t.Errorf("with %d revealed, the count has %d and is %v", want, tally.Revealed, tally.State)
				}
			}))
			must(w.block(time.Second, func() {
				w.k.TakeRehearsed(revealsOf(0, 1, 2, 3, 4, 5, 6))
				w.k.Decide(w.k.Hearing(1))
			}))
			if status := w.k.Question(w.asked[0]).Status; status != certificate.Accepted {
				t.Errorf("once all have revealed, it is %v", status)
			}
		})
	}
}
