package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/statements"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// ErrRemoved means that the network has gone on without this directory's keys.
// Starting the node again will not help.
var ErrRemoved = errors.New("this validator has been removed from the network, or its keys have been replaced")

// A post is this validator's place in one epoch.
type post struct {
	*replica.Epoch
	held  bool        // false while a newcomer replays the time before it came
	share seal.Secret // zero until its operator has finished the resharing
	fresh bool        // the share has yet to sign the heights that were unsealed when it came
}

// keepPost follows the replica into each epoch. It comes before the outbox hears
// of a block, so that no old share leaves in a batch of the new epoch.
func (n *node) keepPost() error {
	e, h := n.replica.Epoch(), n.home
	if e != n.post.Epoch {
		n.post = post{Epoch: e, held: h.ServesIn(e.Epoch)}
		if !n.post.held && e.Number >= h.First.Number {
			return ErrRemoved
		}
		n.outbox.Begin(e.First)
		if e.Number > 0 {
			n.logger.Info("in a new epoch", "epoch", e.Number, "from", e.First, "validators", e.Size())
		}
		if err := h.SaveEpochs(n.documents()); err != nil {
			return fmt.Errorf("note the new epoch: %w", err)
		}
	}
	if !n.post.held || n.post.share != (seal.Secret{}) {
		return nil
	}
	share, err := h.ReadShare(e.Seal.Members[h.Settings.Self])
	if warned := n.shareless.Swap(err != nil); err != nil {
		if !warned {
			n.logger.Warn("no share of the seal's key; if this is the latest epoch, finish the change with tallyhall change join", "epoch", e.Number, "reason", err)
		}
		return nil
	}
	n.post.share, n.post.fresh = share, true
	return h.ForgetShares(e.Number, share.Public())
}

// repeatChanges hands in again the changes that this validator has seen begin, if a recovery has given them up.
// It holds the log to those, and has destroyed its shares from before, so nothing else could be sealed.
func (n *node) repeatChanges(ctx context.Context) error {
	_, seen, err := n.home.Epochs()
	for err == nil && ctx.Err() == nil {
		next := len(n.documents())
		if next >= len(seen) {
			break
		}
		if n.working.Load() != nil { // or else the log may merely be behind
			_ = n.log.Change(seen[next]) // It fails only if the log has, or has moved on.
		}
		sleep(ctx, time.Second)
	}
	return err
}

// leave destroys the shares of a validator that has been removed, and hands on its statements.
func (n *node) leave(ctx context.Context) error {
	if err := n.home.ForgetShares(math.MaxUint64, seal.PublicKey{}); err != nil {
		return fmt.Errorf("%w; delete %s, since its shares of the seal's key could not be destroyed: %v", ErrRemoved, n.home.Dir, err)
	}
	if err := n.bequeath(ctx); err != nil {
		return fmt.Errorf("this validator has left, and may have the last copy of some statements; start its node again to hand them on: %w", err)
	}
	return fmt.Errorf("%w; its shares of the seal's key are destroyed, so delete their backups too", ErrRemoved)
}

// bequeath goes by the keepers that the replica last knew, which may have stopped short of the boundary.
// Whoever gets a text that it is not named to keep passes it on.
func (n *node) bequeath(ctx context.Context) error {
	documents := n.documents()
	latest, err := epoch.Read(documents[len(documents)-1])
	if err != nil {
		return err
	}
	rules := api.Rules(n.home.Network, backend{n})
	heirs := func(owner string, id record.QuestionID) statements.Roster {
		return statements.NewRoster(accounts.KeepersAfter(owner, rules.Keepers(owner), len(latest.Validators), latest.Has).Of(id), latest.Members())
	}
	dial := func(ctx context.Context, to record.Validator) (statements.Link, error) {
		return n.log.CallAsLeaver(ctx, int(to))
	}
	return statements.Bequeath(ctx, n.home.StatementsDir(), rules, heirs, dial, n.logger)
}

// documents returns those of the epochs that the log has taken, from epoch 1.
func (n *node) documents() (documents [][]byte) {
	for _, e := range n.log.Epochs()[1:] {
		documents = append(documents, e.Document)
	}
	return documents
}
