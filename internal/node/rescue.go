package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/snapshot"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
	"github.com/tallyhall/tallyhall/internal/seal"
)

const rescueInterval = 250 * time.Millisecond

// errRescued ends a life of the node, so that the next can begin from a snapshot.
var errRescued = errors.New("the node has a snapshot to start from")

// leastSnapshot returns the height from which a snapshot would get this node
// moving again, or 0 if it needs none.
func (n *node) leastSnapshot() uint64 {
	if n.log.Stranded() {
		return n.log.Head() + 1
	}
	if n.divergence.leastSnapshot > 0 {
		return max(n.divergence.leastSnapshot, n.log.Base())
	}
	if base := n.log.Base(); base > n.replica.Now().Height+1 {
		return base // the store is older than the log beside it
	}
	if n.isBeforeItsRules() {
		return 1
	}
	return 0
}

// isBeforeItsRules reports whether the node has no state, in a network whose log began under
// earlier rules. This program would make other results of those blocks, so it needs a snapshot.
func (n *node) isBeforeItsRules() bool {
	return n.home.Genesis.Version < home.Version && n.replica.Now().Height == 0
}

// rescue fetches a snapshot if ever one is needed. The node runs on meanwhile,
// so a peer that raises a false alarm interrupts nothing.
func (n *node) rescue(ctx context.Context) error {
	for {
		select {
		case <-time.After(rescueInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		if n.leastSnapshot() == 0 {
			continue
		}
		n.logger.Warn("the next block has been pruned, or does not replay; asking for a snapshot", "height", n.replica.Now().Height)
		epochs := n.log.Epochs()
		asker, err := n.newFetcher(epochs[len(epochs)-1].Members)
		if err != nil {
			return err
		}
		asker.AtWork = func() { n.peerAtWork.Store(true) }
		fetched, err := asker.Fetch(ctx, func() uint64 {
			if len(n.log.Epochs()) > len(epochs) {
				return 0 // Start over with the new members. The history so far is kept.
			}
			return n.leastSnapshot()
		})
		if err != nil {
			return err
		}
		if least := n.leastSnapshot(); fetched != nil && least > 0 && fetched.Checkpoint.Height >= least {
			n.fetched = fetched
			return errRescued
		}
	}
}

// mendRecords asks for the vote records that a snapshot came without, ever less often while none come.
func (n *node) mendRecords(ctx context.Context) error {
	const leastRest, restForReaders, longestRest = time.Second, 5 * time.Second, 10 * time.Minute
	var first uint64
	for rest := leastRest; ctx.Err() == nil; sleep(ctx, rest) {
		lacking, err := n.store.NextLacking(0)
		if err != nil {
			return err
		}
		if rest = min(2*rest, longestRest); lacking != first {
			first, rest = lacking, leastRest
		}
		if lacking == 0 || n.leastSnapshot() > 0 { // Until a snapshot is whole, its store does not tell the log's date.
			continue
		}
		sealed, err := n.store.LastSealed()
		if err != nil {
			return err
		} else if hole := n.store.Hole(); hole.Exists() { // Nobody has been asked about what is yet to come.
			sealed = hole.After.Height
		}
		epochs := n.log.Epochs()
		asker, err := n.newAsker(epochs[len(epochs)-1].Members, n.recordsSought())
		var isHopeless bool
		if err == nil {
			isHopeless, err = n.mend(ctx, asker)
		}
		switch {
		case err != nil:
			return err
		case isHopeless:
			n.forgone.Store(sealed)
		case lacking > n.forgone.Load():
			rest = min(rest, restForReaders)
		}
	}
	return ctx.Err()
}

// mend asks the archive first. While that fails, it gives up on nothing, since a pack there may have the only copy.
func (n *node) mend(ctx context.Context, asker *snapshot.Asker) (isHopeless bool, _ error) {
	n.oldRecords.Lock()
	defer n.oldRecords.Unlock()
	var unsearched error
	if n.archive != nil {
		unsearched = asker.MendFromPacks(ctx, n.searchArchive(), n.forgone.Load()+1)
	}
	if unsearched != nil {
		asker.AlsoSince = n.coldUntil()
	}
	err := asker.Mend(ctx)
	return unsearched == nil && asker.Hopeless(), err
}

// newFetcher returns an asker for history that the node has never had.
func (n *node) newFetcher(members []order.Member) (*snapshot.Asker, error) {
	_, keep := n.home.Settings.Retention()
	asker, err := n.newAsker(members, keep)
	asker.Began, asker.AlsoSince = time.Now(), n.coldUntil()
	return asker, err
}

func (n *node) newAsker(members []order.Member, keepRecords time.Duration) (*snapshot.Asker, error) {
	h := n.home
	donors := slices.DeleteFunc(rand.Perm(len(members)), func(v int) bool { return len(members[v].Key) == 0 })
	validators := len(donors)
	donors = slices.DeleteFunc(donors, func(v int) bool { return v == int(h.Settings.Self) })
	if n.hooks.Donors != nil {
		n.hooks.Donors(donors)
	}
	verifier, err := seal.NewVerifier(h.Network, h.Genesis.Seal.Key)
	return &snapshot.Asker{
		Network: h.Network, Verifier: verifier, Store: n.store, CheckAnchor: n.log.CheckAnchor, Logger: n.logger,
		Donors: donors, Liars: ballot.Liars(validators), Turn: snapshot.FirstTurn, Trickle: snapshot.Trickle, KeepRecords: keepRecords, Recovered: n.log.Recovered, GivenUp: n.wasGivenUp,
		Call: func(ctx context.Context, donor int) (snapshot.Link, error) { return n.call(ctx, donor, callSnapshot) },
	}, err
}

// install must wait until the log is closed. Each of its two writes is all or
// nothing, and a crash between them leaves a log that is stranded as before.
func (n *node) install(s *snapshot.Snapshot, log order.Config) error {
	n.logger.Info("installing a snapshot", "height", s.Checkpoint.Height)
	if err := n.store.AdoptCheckpoint(s.Checkpoint.Height, s.Checkpoint.Pieces()...); err != nil {
		return err
	}
	return order.Join(log, s.Checkpoint.Height, s.Anchor)
}

// donate serves a snapshot to a peer that called.
func (n *node) donate(peer *mesh.Link) {
	donor := n.donor.Load()
	if donor == nil {
		return
	}
	var link snapshot.Link = peer
	if n.hooks.Donate != nil {
		link = n.hooks.Donate(link)
	}
	err := donor.Serve(peer.Context(), peer.Member, link)
	n.logger.Debug("a peer asked for a snapshot", "member", peer.Member, "error", err)
}
