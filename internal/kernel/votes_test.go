package kernel_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
)

// A seat that could commit again could wait for the others' reveals, and copy one.
func TestOnlyASeatsFirstCommitmentCounts(t *testing.T) {
	w, h := hushedHearing(func(certificate.Clock) kernel.Hush { return kernel.Hush{} })
	v, template := h.Seat(0).Validator, policies["low"].template
	for _, next := range []struct {
		stage kernel.Stage
		reach func()
	}{
		{kernel.Committed, func() { w.commit(1, v, voteFor(template, 31)) }},
		{kernel.Closed, func() { w.k.Close(h, nil, 0, 0) }},
		{kernel.Revealed, func() { w.reveal(1, v) }},
	} {
		must(w.block(time.Second, next.reach))
		before := h.Recorded(0)
		must(w.block(time.Second, func() { w.commit(1, v, voteFor(template, 53)) }))
		if after := h.Recorded(0); after != before || h.Seat(0).Stage != next.stage {
			t.Fatalf("at stage %d, a second commitment made %+v into %+v, at stage %d", next.stage, before, after, h.Seat(0).Stage)
		}
	}
}
