package snapshot

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/ids"
)

// What an asker spends on each thing that it is sent, roughly. They only decide which way is the quicker.
const (
	heightCost = 2 * time.Millisecond
	resultCost = 100 * time.Microsecond
	idCost     = 2 * time.Microsecond
)

// leapTo returns the height to which the asker should leap, or nil if it should have the history first. That is the last sealed
// one that the checkpoint has applied, so the checkpoint's sum of ids is of exactly the results up to there.
func (g gift) leapTo(label replica.Label, content *bufio.Reader) (*level, ids.Sum, error) {
	start, _ := content.Peek(replica.MostIDSumBytes) // A checkpoint may be shorter.
	sealed, unread := replica.ReadIDSum(bytes.NewReader(start))
	height, err := g.store.SealedBefore(min(label.Height+1, label.Proof.Height))
	if err != nil || unread != nil || g.want.Least == 0 || height <= g.want.After {
		return nil, sealed, err
	}
	if g.want.After >= g.store.Floor() { // Or else the asker would depend on this donor's archive.
		ended, err := g.endedBy(g.want.After)
		results := min(sealed.Through-min(ended, sealed.Through), sealed.Count) // A recovery leaves numbers unused.
		saving := time.Duration(height-g.want.After)*heightCost + time.Duration(results)*resultCost - time.Duration(sealed.Count)*idCost
		if err != nil || saving < g.LeastSaving {
			return nil, sealed, err
		}
	}
	base, err := g.levelAt(height)
	return base, sealed, err
}

func (g gift) sendIDs(sealed ids.Sum) error {
	var piece []byte
	err := g.store.EachID(sealed.Through, func(id record.QuestionID, v ids.Value) error {
		piece = ids.AppendEntry(piece, id, v)
		if len(piece) < chunkBytes {
			return nil
		}
		defer func() { piece = piece[:0] }()
		return g.send(piece)
	})
	if err != nil || len(piece) == 0 {
		return err
	}
	return g.send(piece)
}

// readLeap takes a checkpoint and the ids that it has the sum of, and has the store leap to there.
func (t *transfer) readLeap(label replica.Label, base *level) error {
	leaves, err := t.checkSealed(base, 1, record.Encode(base.summary()))
	switch {
	case err != nil:
		return err
	case base.Height <= t.last.Height || base.Height > label.Height || base.Height >= label.Proof.Height:
		return fmt.Errorf("%w: height %d is none to leap to", errLie, base.Height)
	}
	snapshot, err := t.readCheckpoint(label)
	if err != nil {
		return err
	}
	sealed, err := replica.ReadIDSum(bytes.NewReader(snapshot.Checkpoint.Content[0]))
	if err != nil || sealed.Through != base.Total.Ended {
		return fmt.Errorf("%w: its checkpoint has not the results up to height %d", errLie, base.Height)
	}
	arrival := t.Store.ReceiveIDs(sealed)
	defer arrival.Close()
	err = t.readPaced(arrival)
	if err == nil {
		t.alarm.Stop() // What follows does not depend on the donor.
		err = t.Store.Leap(store.Level{Height: base.Height, Total: base.Total, Notices: base.Chain, Leaves: leaves}, base.Seal, arrival)
	}
	if errors.Is(err, ids.ErrNotSealed) {
		return fmt.Errorf("%w: %w", errLie, err)
	}
	if err := cmp.Or(err, t.Store.Err()); err != nil {
		return err
	}
	t.Logger.Info("leaping over history, to fetch it once it votes", "from", t.last.Height, "to", base.Height, "ids", sealed.Count)
	t.last, t.ended = record.Link{Height: base.Height, Root: seal.NewTree(leaves).Root()}, base.Total.Ended
	t.early, t.pastHistory, t.paced = snapshot, false, false
	t.alarm.Reset(t.Turn)
	return nil
}
