package steering

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
)

// A roll says how far behind the others a validator is. Everyone signs each seal, and a seal needs half
// of them. So that is measured against the middle of the network: when all are slow, nobody is.
//
// Invariant: Seals are in order of height, and the first Called of them are old enough to judge by.
type roll struct {
	Seals  []rollCall
	Called int
}

// A rollCall is a height that every validator had to sign.
type rollCall struct {
	_            struct{} `cbor:",toarray"`
	Height       uint64
	SealedHeight uint64 // when half of them had
	SealedClock  Clock
	Due          Clock // when the rest should have; 0 until then
}

const (
	leastGrace  = 750 * time.Millisecond
	graceBlocks = 2
)

// Sealed notes that a height has its seal.
func (s *Steering) Sealed(height uint64) {
	now := s.k.Now()
	s.is.Roll.Seals = append(s.is.Roll.Seals, rollCall{Height: height, SealedHeight: now.Height, SealedClock: now.Clock})
}

// advance begins a block.
func (r *roll) advance(now certificate.Moment, grace Clock) {
	for ; r.Called < len(r.Seals); r.Called++ {
		next := &r.Seals[r.Called]
		if now.Clock < next.SealedClock+grace || now.Height < next.SealedHeight+kBlocks {
			break
		}
		next.Due = now.Clock
	}
	for r.Called > 1 && now.Clock > r.Seals[1].Due+longestStall {
		r.Seals, r.Called = r.Seals[1:], r.Called-1
	}
}

// latest returns the highest seal that every running validator has signed by now, if there is one.
func (r *roll) latest() (call rollCall) {
	if r.Called > 0 {
		call = r.Seals[r.Called-1]
	}
	return call
}

// sealed returns the highest height that has its seal.
func (r *roll) sealed() uint64 {
	if len(r.Seals) == 0 {
		return 0
	}
	return r.Seals[len(r.Seals)-1].Height
}

// current returns when it was last enough to have applied a height, or 0 if that was too long ago to know.
func (r *roll) current(height uint64, now Clock) Clock {
	if height >= r.latest().Height {
		return now
	}
	if missed := slices.IndexFunc(r.Seals, func(c rollCall) bool { return c.Height > height }); missed > 0 {
		return r.Seals[missed].Due - 1
	}
	return 0
}
