package record

import (
	"math"
	"math/bits"
	"time"
)

// Tokens are what model calls took, as their providers counted them.
type Tokens struct {
	_             struct{} `cbor:",toarray"`
	Input, Output uint64
}

// maxTokens bounds a number on the log, so that no sum of a validator's reports is negative as an int64.
const maxTokens = 1 << 48

// A reveal gives each count in one byte, like a small floating-point number: exactly up to 32, and then to the nearest
// of 16 steps in each doubling, up to half a million. That is within about 3%, as often over as under. No cap goes by it.
const stepBits = 4

func roughly(count uint64) byte {
	doublings := max(bits.Len64(count)-stepBits-1, 0)
	halfStep := (uint64(1)<<doublings - 1 + count>>doublings&1) / 2 // A tie goes to the even step.
	return byte(min(uint64(doublings)<<stepBits+(count+halfStep)>>doublings, math.MaxUint8))
}

func roughCount(rough byte) uint64 {
	doublings := max(rough>>stepBits, 1) - 1
	return uint64(rough-doublings<<stepBits) << doublings
}

// Plus returns the sum.
func (t Tokens) Plus(more Tokens) Tokens {
	return Tokens{Input: t.Input + more.Input, Output: t.Output + more.Output}
}

// Over returns how much more t is than some other, of each kind, and nothing of a kind of which it is less.
func (t Tokens) Over(other Tokens) Tokens {
	return Tokens{Input: t.Input - min(t.Input, other.Input), Output: t.Output - min(t.Output, other.Output)}
}

// AtMost returns the lesser of each kind.
func (t Tokens) AtMost(limit Tokens) Tokens {
	return Tokens{Input: min(t.Input, limit.Input), Output: min(t.Output, limit.Output)}
}

// Sum adds the two kinds together.
func (t Tokens) Sum() uint64 { return t.Input + t.Output }

// Spent is a validator's word for what its model has spent for one application. It is
// a running total, so one that is lost, late or repeated does no harm.
type Spent struct {
	App    string
	Since  time.Duration // the network's clock when the total began; a restart begins another
	Tokens Tokens
}

// A Cap is the body of a request that limits what an application spends, in
// tokens of both kinds together. Days and months are those of UTC. Zero is no limit.
type Cap struct {
	Daily        uint64 `json:"daily,omitempty"`
	Monthly      uint64 `json:"monthly,omitempty"`
	PauseWatches bool   `json:"pause_watches,omitempty"` // at the cap, its watches stop checking too
}
