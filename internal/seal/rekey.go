package seal

import (
	"errors"
	"fmt"
	"math"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tallyhall/tallyhall/internal/record"
)

// holders are those whose shares seal a run of heights.
type holders struct {
	Group
	Last uint64 // the height at which the run ends

	size   int
	points []bls.G2Affine
}

func (h *holders) decompress() (err error) {
	h.size, h.points = h.Size(), make([]bls.G2Affine, len(h.Members))
	for v, key := range h.Members {
		if !h.Holds(record.Validator(v)) {
			continue
		}
		if h.points[v], err = key.point(); err != nil {
			return fmt.Errorf("validator %d: %w", v, err)
		}
	}
	return nil
}

// Rekey says that the key has been reshared. Heights that are expected from now
// on take this group's shares, and those that are waiting keep their own.
func (c *Collector) Rekey(group Group) error {
	if group.Key != c.key.Bytes() {
		return errors.New("the new shares are of another key")
	}
	next := &holders{Group: group, Last: math.MaxUint64}
	if err := next.decompress(); err != nil {
		return err
	}
	if waiting := c.state.Waiting; len(waiting) > 0 {
		c.state.Groups[len(c.state.Groups)-1].Last = waiting[len(waiting)-1].Height
	}
	c.state.Groups = append(c.state.Groups, next)
	c.state.Blamed = map[record.Validator]uint64{} // a number may have a new owner
	c.retire()
	return nil
}

// retire drops the groups that no height awaits, so that the first of those
// left is the one for the lowest height.
func (c *Collector) retire() {
	for s := &c.state; len(s.Groups) > 1 && (len(s.Waiting) == 0 || s.Waiting[0].Height > s.Groups[0].Last); {
		s.Groups = slices.Delete(s.Groups, 0, 1)
	}
}

func (c *Collector) holdersOf(height uint64) *holders {
	return c.state.Groups[slices.IndexFunc(c.state.Groups, func(h *holders) bool { return height <= h.Last })]
}

// Settled reports whether the shares of earlier groups are needed no more.
func (c *Collector) Settled() bool { return len(c.state.Groups) == 1 }

// KeyOf returns the key of a validator's share of an unsealed height, if it has one.
func (c *Collector) KeyOf(height uint64, v record.Validator) (PublicKey, bool) {
	if group := c.holdersOf(height); group.Holds(v) {
		return group.Members[v], true
	}
	return PublicKey{}, false
}
