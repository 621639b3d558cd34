package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// A Reach is how far a store has come. What it lacks is zero.
type Reach struct {
	Checkpoint uint64    // the height from which it would replay the log
	Applied    uint64    // the highest of which it has anything
	At         time.Time // of that block
}

// ReachOf takes a store at its word.
func ReachOf(s *store.Store) (reach Reach, err error) {
	if reach.Applied, err = s.LastApplied(); err != nil {
		return reach, err
	}
	if reach.Applied > 0 {
		level, err := s.Level(reach.Applied)
		if err != nil {
			return reach, err
		}
		reach.At = time.UnixMilli(level.Total.Unix)
	}
	label, err := labelOf(s)
	reach.Checkpoint = label.Height
	return reach, err
}

// labelOf returns that of a store's checkpoint, or zero.
func labelOf(s *store.Store) (Label, error) {
	saved, rows, err := s.OpenState()
	if saved == nil {
		return Label{}, err
	}
	label, err := ReadLabel(saved)
	return label, errors.Join(err, saved.Close(), rows.Close())
}

// CheckStore is [Replica.Scrub] at full speed, for a store that needs no hall.
func CheckStore(ctx context.Context, h *home.Home, s *store.Store) error {
	verifier, err := seal.NewVerifier(h.Network, h.Genesis.Seal.Key)
	if err != nil {
		return err
	}
	r := &Replica{Inspector: NewInspector(h.Network, h.Genesis), store: s, verifier: verifier}
	label, err := labelOf(s)
	if err == nil {
		err = r.checkShelf(label)
	}
	return cmp.Or(r.Scrub(ctx, context.Context.Err), err)
}
