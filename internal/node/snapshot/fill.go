package snapshot

import (
	"context"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// Fill gives the next donor a turn to fill the store's hole. Its error says why the turn ended before that was done.
// Its owner calls it until there is no hole, and nothing else may fill that meanwhile.
func (a *Asker) Fill(ctx context.Context) error {
	hole := a.Store.Hole()
	if !hole.Exists() {
		return nil
	} else if a.recorded == nil {
		a.begin()
	}
	donor := a.Donors[a.fills%len(a.Donors)]
	a.fills++
	_, err := a.turnOf(ctx, donor, want{After: hole.After.Height, Through: hole.Last.Height})
	a.givenBy[donor] = a.given
	if _, lackErr := a.nextLacking(hole.After.Height + 1); lackErr != nil {
		return lackErr
	}
	return err
}

// fill stores the next height of the hole. A seal shows only that a height is of some history of this network, so it
// refuses one that a recovery gave up, and the last must be the very one that the store leapt to.
func (t *transfer) fill(b store.Block, root record.Digest) error {
	if b.Level.Height < t.want.Through {
		return t.Store.Fill(b)
	}
	last, err := t.Store.Level(t.want.Through)
	if err != nil {
		return err
	} else if seal.NewTree(last.Leaves).Root() != root {
		return fmt.Errorf("%w: its history does not lead to this node's", errLie)
	}
	return t.Store.Fill(b)
}
