// Package twin checks that a restored hall equals one that never stopped.
//
// A node's state has three sources that a checkpoint does not hold: caches, work that was done ahead of a block, and whatever is
// worked out again on restoring. So one hall has all of those, as a running node does, and its twin has none. Both take the same blocks.
package twin

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract/contracttest"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Twin follows another hall. Its templates remember nothing, it rehearses nothing, and it reads nothing ahead.
type Twin struct {
	first, second *hall.Hall
	host          hall.Host
	seal          Seals
}

// Seals returns the seed of a height's seal.
type Seals = func(height uint64) (_ record.Digest, known bool)

// reckoner serves only twins.
var reckoner = new(ballot.Reckoner)

// Of returns the twin of a hall, given its host and its [Snapshot] of this moment. The hall must keep its own shelf.
func Of(first *hall.Hall, snapshot []byte, host hall.Host, seal Seals) (*Twin, error) {
	host.Parse, host.Spread, host.Reckoner = contracttest.ParseForgetful, nil, reckoner
	t := &Twin{first: first, host: host, seal: seal}
	return t, t.restore(snapshot)
}

// Snapshot returns all that a checkpoint holds of a hall.
func Snapshot(h *hall.Hall) []byte { return bytes.Join(slices.Collect(h.Freeze()), nil) }

// restore also checks what one validator would be told to do if it restarted now, which is in no block's effects.
func (t *Twin) restore(snapshot []byte) (err error) {
	if t.second, err = hall.Restore(t.first.Config(), t.host, snapshot); err != nil {
		return err
	}
	height := t.first.Now().Height
	v := record.Validator(height % uint64(len(t.first.Roster().Members)))
	if err := sameLines(dutyLines(t.first.Duties(v)), dutyLines(t.second.Duties(v))); err != nil {
		return fmt.Errorf("at height %d, a hall that was restored has other duties for validator %d: %w", height, v, err)
	}
	return nil
}

// Apply takes the block that the first hall has just applied with some effects, before those are archived.
// It checks that its own are the same, and that each record which has ended verifies as it will be sealed.
func (t *Twin) Apply(block hall.Block, effects hall.Effects) error {
	block.Votes = nil
	own := t.second.Apply(block)
	if err := sameLines(linesOf(t.first, effects), linesOf(t.second, own)); err != nil {
		return fmt.Errorf("at height %d, a hall that was restored had another effect: %w", block.Height, err)
	}
	for _, q := range effects.Ended {
		if err := t.verify(q); err != nil {
			return fmt.Errorf("at height %d, the record of %s does not verify: %w", block.Height, q.ID, err)
		}
	}
	return nil
}

func (t *Twin) verify(ended *certificate.Question) error {
	sealed, _ := certificate.Encode(ended)
	q, err := certificate.Decode(sealed)
	if err != nil {
		return err
	}
	return certificate.Verify(q, certificate.Context{Case: t.second.Case(q), Roster: t.second.RosterOf, Seal: t.seal})
}

// Compare checks that the two halls have the same whole state.
func (t *Twin) Compare() error { return t.compareTo(Snapshot(t.second)) }

func (t *Twin) compareTo(own []byte) error {
	if err := sameBytes(Snapshot(t.first), own); err != nil {
		return fmt.Errorf("by height %d, a hall that was restored went another way: %w", t.first.Now().Height, err)
	}
	return nil
}

// Restart is [Twin.Compare], and then restores the twin from its own checkpoint.
func (t *Twin) Restart() error {
	own := Snapshot(t.second)
	if err := t.compareTo(own); err != nil {
		return err
	}
	return t.restore(own)
}

// ReadAhead has a hall read what its next block will need, as a node does while that is voted on.
func ReadAhead(h *hall.Hall, block hall.Block, workers kernel.Workers) {
	if block.Change != nil {
		return
	}
	keep := h.ReadShelf(block, workers)
	h.Books().ReadAhead(block.Batches)
	keep()
}
