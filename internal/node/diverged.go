package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// A node has diverged if a block comes to another root than its peers signed, or than its own store has. That is a
// fault of this program, and every node may have it. So the node keeps its store, and its next life only stands by.
// It applies no block and signs no share. It serves the results that were sealed, and still votes on the log.
//
// If its peers go on sealing, it fetches a snapshot from them, which replaces its checkpoint once it has arrived whole.
// If they do not, the operators rebuild the state together: see package upgrade.
type divergence struct {
	cause         error  // nil unless this life stands by
	leastSnapshot uint64 // not 0 in the life after that, which applies no block either

	sealed     uint64        // the last that its store has
	newestSeal atomic.Uint64 // the highest that a peer has shown
	isServing  atomic.Bool
}

// errOutrun ends a life that stands by.
var errOutrun = errors.New("the other validators have gone on")

// standBy is [node.run] for a node that has diverged.
func (n *node) standBy(parent context.Context) (err error) {
	d := &n.divergence
	d.sealed, err = n.store.LastSealed()
	if err := cmp.Or(err, n.checkNotGivenUp()); err != nil { // A store of another history does not replay either.
		return err
	}
	n.exchangeSeals(parent, math.MaxInt)
	if err := n.retrace(parent); err != nil {
		n.logger.Error("it cannot tell who may read its results, so it serves no private ones", "error", err)
	} else {
		d.isServing.Store(true)
	}

	parts, ctx := errgroup.WithContext(parent)
	parts.Go(func() error { return n.readAll(ctx) }) // A disk that has forgotten a file can cause it too.
	parts.Go(func() error { return n.awaitOutrun(ctx) })
	parts.Go(func() error { return n.saveCheckpoints(ctx) }) // None comes, but it watches the disk.
	parts.Go(func() error { return n.watchForForks(ctx) })
	parts.Go(func() error { return n.watchForRecoveries(ctx) })
	parts.Go(func() error { n.accessLog.Run(ctx, n.logger); return nil })
	parts.Go(func() error { return n.serveHalted(ctx, d.cause, n.newAPI()) })
	parts.Go(func() error {
		defer n.backingUp.Lock() // for good, since the databases are about to be closed
		return n.serveHaltedCommands(ctx, d.cause, n.backUp)
	})
	if err := parts.Wait(); parent.Err() == nil || !errors.Is(err, parent.Err()) {
		return err
	}
	return nil
}

// retrace has the hall learn what has changed since its checkpoint, such as who may read.
func (n *node) retrace(ctx context.Context) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // This node is known to have met a fault of this program.
			err = fmt.Errorf("%v", cause)
		}
	}()
	read := func(height uint64) (order.Block, error) { return n.log.Block(ctx, height) }
	_, err = n.replica.Retrace(read, store.Level{Height: min(n.divergence.sealed, n.log.Head())})
	return err
}

// awaitOutrun ends the life once a block has been sealed that the log did not have when the life began.
func (n *node) awaitOutrun(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep(ctx, rescueInterval) {
		if n.divergence.newestSeal.Load() > n.hadBlocks {
			n.logger.Warn("this node has diverged, and the others are working; it will get their state", "reason", n.divergence.cause)
			return errOutrun
		}
	}
	return ctx.Err()
}

// heardThrough returns the height up to which the hall has had all that was acknowledged.
// Nothing is acknowledged without a seal, so a node that stands by has missed nothing until it is shown a new one.
func (n *node) heardThrough() uint64 {
	d := &n.divergence
	if d.isServing.Load() && d.newestSeal.Load() <= d.sealed {
		return n.log.Head()
	}
	return n.replica.Height()
}

// checkSeal implements [order.Config.CheckSeal].
func (n *node) checkSeal(height uint64, flooded []byte) error {
	err := n.replica.CheckSeal(height, flooded)
	if err == nil {
		n.divergence.noteSeal(height)
	}
	return err
}

func (n *node) noteProof(proof seal.Proof) {
	if n.divergence.cause != nil && n.replica.IsGenuine(proof) {
		n.divergence.noteSeal(proof.Height)
	}
}

func (d *divergence) noteSeal(height uint64) {
	for newest := d.newestSeal.Load(); height > newest && !d.newestSeal.CompareAndSwap(newest, height); {
		newest = d.newestSeal.Load()
	}
}
