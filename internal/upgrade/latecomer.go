package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
)

// hasRunSince reports whether this validator's key may have voted after an upgrade, as when an older backup has been restored.
func hasRunSince(mark order.Mark, certificate *Certificate) bool {
	return mark.IsLost() || mark.HasVotedSince(certificate.Height())
}

// follow readies a validator that took no part. It keeps its results, and will get the state from its peers.
func (r *Run) follow(ctx context.Context, certificate *Certificate, work workingCopy) error {
	r.Say("The others have upgraded, at block %d. This validator will get the state from them.", certificate.Height())
	applied, err := work.keepResults(ctx, certificate, r.progress("results converted"))
	if err != nil {
		return err
	}
	if err := work.checkHistory(certificate.History, applied); err != nil {
		return err
	}
	if err := r.fence(home.Upgrade{Rules: home.Version, Height: certificate.Height(), Root: certificate.root.String()}); err != nil {
		return err
	}
	log, err := work.log()
	if err != nil {
		return err
	}
	return order.HeedHistory(log, certificate.History)
}

const keepAndTell = "Its data may have the only copy of some results, so tell the other operators. " +
	"To join them, move the data directory to a safe place, and start the node with this program"

// keepResults leaves only the old results, unless the node has applied a block that the others did without.
func (w workingCopy) keepResults(ctx context.Context, certificate *Certificate, counted func()) (applied uint64, _ error) {
	old, err := w.openOld(ctx, counted)
	if err != nil {
		return 0, err
	}
	defer old.Close()
	sealed, sealedErr := old.LastSealed()
	reach, reachErr := replica.ReachOf(old)
	applied, lastOldSeal := reach.Applied, certificate.lastOldSeal
	switch err := cmp.Or(sealedErr, reachErr); {
	case err != nil:
		return 0, err
	case sealed > lastOldSeal:
		return 0, fmt.Errorf("this node has a seal of block %d, and the upgrade went on from that of block %d\n%s", sealed, lastOldSeal, keepAndTell)
	case custody.IsGivenUp(reach, certificate.Unlisted):
		return 0, fmt.Errorf("%w\n%s", order.ErrGivenUp, keepAndTell)
	case applied > lastOldSeal:
		return applied, nil
	}
	return applied, old.BackUpHistory(w.path(storeDir))
}

// checkHistory refuses data that a recovery gave up while this validator was away. It leaves the working copy's log empty.
func (w workingCopy) checkHistory(history []byte, applied uint64) error {
	log, err := w.log()
	if err != nil {
		return err
	}
	if err := copyTree(w.home.LogDir(), log.Dir); err != nil {
		return err
	}
	switch err := order.CheckHistory(log, history, applied); {
	case errors.Is(err, order.ErrGivenUp):
		return fmt.Errorf("%w\n%s", err, keepAndTell)
	case err != nil:
		return fmt.Errorf("read the old log (if it is damaged, move %s away, and run this again): %w", w.home.LogDir(), err)
	}
	return w.renew(logDir)
}
