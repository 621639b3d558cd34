package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"runtime"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// reminders is how often the log repeats what is wrong.
const reminders = time.Minute

// nextStep says what the operator must do about an error that no restart would
// cure, or nothing for any other. For these the node halts: it stays up, to say why
// to whoever asks, and does nothing else.
func nextStep(err error) string {
	_, forked := errors.AsType[*seal.Fork](err)
	switch {
	case forked, errors.Is(err, order.ErrForked):
		return `Tell every operator and application at once, and keep this directory as it is. See "Two histories" in docs/OPERATING.md.`
	case errors.Is(err, epoch.ErrUnknownRules):
		return "Install the release that the others run, and convert the data with tallyhall upgrade. See docs/UPGRADING.md."
	case errors.Is(err, order.ErrUnfollowable):
		return "Compare epochs.json with other operators'. If theirs differs from yours, find out who signed each before you replace it."
	case errors.Is(err, order.ErrGivenUp):
		return `Keep a copy of data/, which may have the only results of that history. See "A recovery that you missed" in docs/OPERATING.md.`
	case errors.Is(err, order.ErrDisplaced):
		return "If the other node is yours, run only one of them. If not, the key is stolen: have it replaced."
	case errors.Is(err, seal.ErrDiverged):
		return `If the other validators are working, wait: this node will get their state. If not, leave data/ as it is, and see "After a divergence" in docs/reference/recovery.md.`
	}
	return ""
}

// halted serves the reason for a halt, until ctx ends.
func (n *node) halted(ctx context.Context, reason error) error {
	go n.serveHaltedCommands(ctx, reason, func(ctx context.Context, earlier custody.Earlier, w io.Writer) error {
		return custody.BackUpHalted(ctx, n.home, earlier, w) // Its databases are closed by now.
	})
	return n.serveHalted(ctx, reason, nil)
}

// serveHalted passes reads of results on to a handler, unless that is nil.
func (n *node) serveHalted(ctx context.Context, reason error, results http.Handler) error {
	h := n.home
	status := client.NodeStatus{
		Network: h.Network.String(), PublicKey: h.Genesis.Seal.Key.String(), Validator: int(h.Settings.Self),
		Halted: reason.Error(), NextStep: nextStep(reason),
	}
	status.Fork, _ = errors.AsType[*seal.Fork](reason)
	if n.replica != nil {
		status.Height, status.Epoch = n.replica.Now().Height, n.replica.Epoch().Number
	}
	go func() {
		for ; ctx.Err() == nil; sleep(ctx, reminders) {
			n.logger.Error("halted", "reason", status.Halted, "next_step", status.NextStep)
		}
	}()
	go n.serveMetrics(ctx, http.HandlerFunc(haltedMetrics)) // If it fails, the status still says why.
	return serve(ctx, h.Settings.API, api.ConnectionLimit(), api.Halted(status, results), h.Settings.TLSCert, h.Settings.TLSKey)
}

// fail does what it can about an error that ends a life of the node.
func fail(ctx context.Context, logger *slog.Logger, err error) error {
	if damage, ok := errors.AsType[*durable.Damage](err); ok {
		err = startOver(ctx, logger, damage)
	}
	logger.Error("failed", "error", err)
	return err
}

// abort is fail for one who cannot return. A reader that has outlasted its store ends alone.
func (n *node) abort(ctx context.Context, err error) {
	if errors.Is(err, store.ErrClosed) {
		runtime.Goexit()
	}
	fmt.Fprintln(os.Stderr, "tallyhall:", fail(ctx, n.logger, err))
	os.Exit(1)
}
