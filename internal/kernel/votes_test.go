package kernel_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestASeatsFirstCommitmentCountsWhateverItsLength(t *testing.T) {
	template := policies["low"].template
	short := voteFor(template, 31)
	long := template.PackVote(contract.Vote{Voices: []contract.Voice{contract.Saying(answerFor(template, 31.123)), contract.Saying(answerFor(template, 32.123))}})
	if isShort := func(v record.Vote) bool { return record.CommitTo(record.Voter{}, v, record.Salt{}).IsShort() }; !isShort(short) || isShort(long) {
		t.Fatalf("votes of %d and %d bytes are not one of each kind", len(short), len(long))
	}
	first, second := []record.Vote{short, long}, []record.Vote{long, short}
	running := newWorld(members(7, false), 5, nil, certificate.Limits{Window: window, Patience: patience})
	must(running.block(time.Second, func() { running.ask("low", "gale") }))
	for _, votes := range [][]record.Vote{first, second} {
		must(running.block(time.Second, func() {
			running.seal()
			running.k.Seat(running.k.Hearing(1), 7, 0)
			for seat, vote := range votes {
				running.commit(1, running.k.Hearing(1).Seat(seat).Validator, vote)
			}
			running.k.Close(running.k.Hearing(1), nil, 0, 0)
		}))
	}
	for name, w := range map[string]*world{"running": running, "restored": running.fork(running.snapshot())} {
		must(w.block(time.Second, func() {
			h := w.k.Hearing(1)
			for seat, want := range first {
				v := h.Seat(seat).Validator
				w.reveal(1, v)
				if !bytes.Equal(h.Vote(seat), want) || h.Recorded(seat).Commitment != record.CommitTo(h.Voter(v), want, saltOf(v)).Commitment() {
					t.Errorf("in a %s kernel, a seat that first committed to %x has %x, as %+v", name, want, h.Vote(seat), h.Recorded(seat))
				}
			}
		}))
	}
}
