package seal

import (
	"errors"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/tallyhall/tallyhall/internal/record"
)

// holders are those whose shares make seals.
type holders struct {
	Group
	size   int
	points []bls.G2Affine
}

// Rekey says that the key has been reshared. Heights that are waiting begin
// again with the new group, and get the seals that they would have had. Leaving
// them to the old one could stop all seals for good: some of it has gone, and a
// third may be faulty besides.
func (c *Collector) Rekey(group Group) (err error) {
	if group.Key != c.key.Bytes() {
		return errors.New("the new shares are of another key")
	}
	next := &holders{group, group.Size(), make([]bls.G2Affine, len(group.Members))}
	for v, key := range group.Members {
		if !group.Holds(record.Validator(v)) {
			continue
		}
		if next.points[v], err = key.point(); err != nil {
			return fmt.Errorf("validator %d: %w", v, err)
		}
	}
	for _, w := range c.state.Waiting {
		*w = waiting{Height: w.Height, Root: w.Root}
	}
	c.group, c.state.Blamed = next, map[record.Validator]uint64{} // a number may have a new owner
	return nil
}
