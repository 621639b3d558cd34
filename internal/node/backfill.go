package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/node/snapshot"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// lacksHistory reports whether the node has yet to fetch what its snapshot leapt over. It votes meanwhile. But it is not
// ready, and is no donor and no source of a backup, or operators who replace their disks in turn could erase the last copy.
func (n *node) lacksHistory() bool { return n.store.Hole().Exists() }

// backfill fetches that history whenever some is lacking. It waits for the rest of the snapshot, which is more urgent.
func (n *node) backfill(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep(ctx, rescueInterval) {
		hole := n.store.Hole()
		if !hole.Exists() || n.leastSnapshot() > 0 {
			continue
		} else if n.wasGivenUp(hole.After.Height, hole.After.Total) {
			return fmt.Errorf("this node's store had come to block %d, and %w", hole.After.Height, order.ErrGivenUp)
		} else if err := n.fillHole(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// fillHole takes what it can from the archive, and the rest from peers. It returns early if the members change.
func (n *node) fillHole(ctx context.Context) error {
	const leastRest, longestRest = 50 * time.Millisecond, 2 * time.Second // between turns that bring nothing
	epochs := n.log.Epochs()
	members := epochs[len(epochs)-1].Members
	asker, err := n.newFetcher(members)
	if err != nil {
		return err
	}
	var nextLook time.Time
	for rest := leastRest; n.lacksHistory(); {
		if ctx.Err() != nil || n.store.Err() != nil || n.leastSnapshot() > 0 || len(n.log.Epochs()) > len(epochs) {
			return n.store.Err()
		}
		before := n.store.Hole()
		if began := time.Now(); n.archive != nil && began.After(nextLook) {
			n.takePacks(ctx, asker, members)
			nextLook = time.Now().Add(min(time.Since(began), time.Minute)) // so that a silent archive leaves the peers half of the time
		}
		n.oldRecords.Lock()
		err := asker.Fill(ctx)
		n.oldRecords.Unlock()
		if n.store.Hole() != before {
			rest = leastRest
			continue
		}
		n.logger.Debug("no old results yet", "after", before.After.Height, "reason", err)
		sleep(ctx, rest)
		rest = min(2*rest, longestRest)
	}
	n.logger.Info("it has all the history again")
	return nil
}

// takePacks fills the hole from the archive. Trusted packs that are older than the node's keep stay there. All others are copied to the disk.
func (n *node) takePacks(ctx context.Context, asker *snapshot.Asker, members []order.Member) {
	n.oldRecords.Lock()
	adoptErr := n.adoptPacks(ctx, members)
	n.oldRecords.Unlock()
	var err error
	var before store.Hole
	// It stops in time for the next packs to be adopted, if they can be.
	for search, began := n.searchArchive(), time.Now(); err == nil && n.store.Hole() != before && time.Since(began) < time.Minute; {
		before = n.store.Hole()
		n.oldRecords.Lock() // for one pack at a time, so that old ones can leave the disk meanwhile
		err = asker.FillFromPacks(ctx, search)
		n.oldRecords.Unlock()
	}
	err = cmp.Or(adoptErr, err)
	if wasFailing := n.adoptionFailing.Swap(err != nil); err != nil && !wasFailing && ctx.Err() == nil {
		n.logger.Warn("the archive cannot give some old results; asking the peers for them", "error", err)
	}
}

// searchArchive goes by the marks of every key that has ever been a validator's, this one's first.
func (n *node) searchArchive() *archive.Search {
	keys := []ed25519.PublicKey{n.home.Keys.Signing.Public().(ed25519.PublicKey)}
	listed := map[string]bool{"": true, string(keys[0]): true}
	for _, e := range n.log.Epochs() {
		for _, m := range e.Members {
			if !listed[string(m.Key)] {
				listed[string(m.Key)], keys = true, append(keys, m.Key)
			}
		}
	}
	return n.archive.Search(keys)
}

func (n *node) adoptPacks(ctx context.Context, members []order.Member) error {
	packs, err := n.trustedPacks(ctx, members)
	hole := n.store.Hole()
	checkpoint, _ := n.store.Shelf.Saved()
	isUseless := func(p *archive.Pack) bool {
		return p.After >= hole.Last.Height || p.Last >= checkpoint || n.wasGivenUp(p.Last, p.Total) || n.mover().IsKept(p, time.UnixMilli(hole.Last.Total.Unix))
	}
	if i := slices.IndexFunc(packs, isUseless); i >= 0 {
		packs = packs[:i]
	}
	// What the disk has above its floor would be read back and dropped early, so the packs must bring more than that.
	if err == nil && len(packs) > 0 && packs[len(packs)-1].Last > 2*hole.After.Height-n.store.Floor() {
		floor := n.store.Floor()
		err = n.mover().Adopt(ctx, packs)
		if n.store.Floor() > floor {
			n.logger.Info("old results have been checked in the archive", "height", n.store.Floor())
		}
	}
	return err
}

// trustedPacks returns those above the floor that this validator has marked, and then those that more others have than could all be liars.
func (n *node) trustedPacks(ctx context.Context, members []order.Member) ([]*archive.Pack, error) {
	after := n.store.Floor()
	packs, err := n.archive.Vouched(ctx, after, []ed25519.PublicKey{n.home.Keys.Signing.Public().(ed25519.PublicKey)}, 1)
	if err != nil {
		return nil, err
	} else if len(packs) > 0 {
		after = packs[len(packs)-1].Last
	}
	var keys []ed25519.PublicKey
	for _, m := range members {
		if len(m.Key) > 0 {
			keys = append(keys, m.Key)
		}
	}
	more, err := n.archive.Vouched(ctx, after, keys, ballot.Liars(len(keys))+1)
	return append(packs, more...), err
}

// wasGivenUp reports whether a sealed height is older than a recovery that went on from below it.
func (n *node) wasGivenUp(height uint64, total record.Total) bool {
	return custody.IsGivenUp(replica.Reach{Applied: height, At: time.UnixMilli(total.Unix)}, n.log.Recoveries())
}
