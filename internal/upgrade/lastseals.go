package upgrade

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/tallyhall/tallyhall/internal/node/recovery"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// A node serves a seal as soon as it has one, and stores it only once the log has brought it. So when a network
// stops, clients may hold seals that no store has. But over half of the validators had each such root, and a root has
// only one signature. So the operators show each other their roots, with shares, and make those seals again.
type lastSeals struct {
	agreement
	*end
	store *store.Store

	logged map[uint64]map[record.Validator][]byte // the shares on the log, by height
	shown  map[record.Validator]roots
}

// roots are what one validator's store has after its checkpoint. They are not signed, since a false share seals nothing.
type roots struct {
	Checkpoint uint64               `json:"checkpoint"`
	Roots      map[uint64]shownRoot `json:"roots"`
	Last       store.Level          `json:"last"` // of the log's last block
}

type shownRoot struct {
	Root  record.Digest `json:"root"`
	Share []byte        `json:"share,omitempty"` // none if the validator has signed another root for that height
}

// complete writes those seals to the store. It fails if the store lacks a block that was sealed.
func (l *lastSeals) complete(ctx context.Context) error {
	l.readLog()
	if err := cmp.Or(l.show(), l.await(ctx)); err != nil {
		return err
	}
	stored, err := l.store.LastSealed()
	if err != nil {
		return err
	}
	for height := stored + 1; height <= l.last.Height; height++ {
		holder, signature, isSealed := l.sealAt(height)
		switch own := l.shown[l.Home.Settings.Self].Roots[height]; {
		case !isSealed && l.isForgotten(height):
			l.forgotten = true
			return l.lose(fmt.Sprintf("block %d may have been sealed, and no store has it as it was then", height))
		case !isSealed:
		case height == l.last.Height:
			return l.keepLast(height, holder)
		case own.Root != l.shown[holder].Roots[height].Root:
			return fmt.Errorf("block %d was sealed, and this store does not have it as it was then. %s", height, copyData(fmt.Sprint("validator ", holder)))
		default:
			if err := l.store.Write(store.Block{Seals: map[uint64][]byte{height: signature[:]}}); err != nil {
				return err
			}
			continue
		}
		if l.isShown(height) { // Heights are sealed in order.
			break
		}
	}
	return nil
}

func (l *lastSeals) readLog() {
	l.logged = map[uint64]map[record.Validator][]byte{}
	keys := l.agreement.epoch.Keys()
	for _, height := range slices.Sorted(maps.Keys(l.blocks)) {
		block := l.blocks[height]
		for _, entry := range block.Entries {
			batch, err := record.Open(entry, l.Home.Network.In(block.History), keys)
			if err != nil {
				continue // Anyone can put anything on the log.
			}
			for _, share := range batch.Shares {
				if l.logged[share.Height] == nil {
					l.logged[share.Height] = map[record.Validator][]byte{}
				}
				if l.logged[share.Height][batch.From] == nil {
					l.logged[share.Height][batch.From] = share.Signature
				}
			}
		}
	}
}

func (l *lastSeals) show() error {
	secret, err := l.secret()
	if err != nil {
		return err
	}
	self, own := l.Home.Settings.Self, roots{Checkpoint: l.checkpoint, Roots: map[uint64]shownRoot{}}
	for height := l.checkpoint + 1; height <= l.last.Height; height++ {
		level, err := l.store.Level(height)
		if errors.Is(err, store.ErrNoLevel) {
			continue
		} else if err != nil {
			return err
		}
		shown := shownRoot{Root: seal.NewTree(level.Leaves).Root()}
		share := secret.Sign(l.Home.Network, height, shown.Root).Signature
		if logged := l.logged[height][self]; logged == nil || bytes.Equal(logged, share) {
			shown.Share = share
		}
		if own.Roots[height] = shown; height == l.last.Height {
			own.Last = level
		}
	}
	l.shown = map[record.Validator]roots{self: own}
	return l.stop.Post(fileOf("roots", self), own)
}

// await also makes sure that all start from one checkpoint, since they would otherwise come to different states.
func (l *lastSeals) await(ctx context.Context) error {
	missing := slices.DeleteFunc(l.members(), func(v int) bool { return slices.Contains(l.Without, v) || v == int(l.Home.Settings.Self) })
	for {
		var behind error
		missing = slices.DeleteFunc(missing, func(member int) bool {
			v := record.Validator(member)
			theirs, err := recovery.Read[roots](filepath.Join(l.Folder, fileOf("roots", v)))
			if err != nil || theirs.Checkpoint < l.checkpoint { // It will come again.
				return false
			} else if theirs.Checkpoint > l.checkpoint {
				behind = fmt.Errorf("validator %d says that it has a later checkpoint. %s", v, copyData("that validator"))
			}
			l.shown[v] = theirs
			return true
		})
		if behind != nil || len(missing) == 0 {
			return behind
		}
		if err := l.stop.Wait(ctx, "files roots-N.json", missing); err != nil {
			return err
		}
	}
}

func (l *lastSeals) isShown(height uint64) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(l.shown)), func(r roots) bool { return r.Roots[height].Root != record.Digest{} })
}

// sealAt returns the seal of a height, if the shares that are shown or on the log make one, and a validator that has its root.
func (l *lastSeals) sealAt(height uint64) (holder record.Validator, _ seal.Signature, ok bool) {
	tried := map[record.Digest]bool{{}: true}
	for _, holder := range slices.Sorted(maps.Keys(l.shown)) {
		root := l.shown[holder].Roots[height].Root
		if tried[root] {
			continue
		}
		tried[root] = true
		collector, _ := seal.NewCollector(l.Home.Network, l.agreement.epoch.Seal) // The epoch has been checked.
		collector.Expect(height, root)
		for _, v := range l.agreement.epoch.Members() {
			if theirs := l.shown[v].Roots[height]; theirs.Share != nil && theirs.Root == root {
				collector.Add(v, record.Share{Height: height, Signature: theirs.Share})
			}
		}
		for _, v := range l.forgetful(height) {
			collector.Add(v, record.Share{Height: height, Signature: l.logged[height][v]})
		}
		if seals, _, _ := collector.Combine(height); len(seals) > 0 { // An error says that too many signed other roots.
			return holder, seals[0].Signature, true
		}
	}
	return 0, seal.Signature{}, false
}

// forgetful returns those that signed a root for a height on the log, and do not show that root.
func (l *lastSeals) forgetful(height uint64) []record.Validator {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.logged[height])), func(v record.Validator) bool { return l.shown[v].Roots[height].Share != nil })
}

// isForgotten reports whether enough have signed what nobody shows. A node that is killed loses its newest blocks, and counts on replaying them.
func (l *lastSeals) isForgotten(height uint64) bool {
	return len(l.forgetful(height)) >= seal.Threshold(l.agreement.epoch.Size())
}

// keepLast is for a seal of the log's last block. The new state needs that height for its own seal, so only the block's requests can be kept.
func (l *lastSeals) keepLast(height uint64, holder record.Validator) error {
	level := l.shown[holder].Last
	if len(level.Leaves) < 2 || seal.NewTree(level.Leaves).Root() != l.shown[holder].Roots[height].Root || level.Leaves[1] != seal.Leaf(record.Encode(level.Summary())) {
		return fmt.Errorf("validator %d shows other leaves than those of its root for block %d; go on without it", holder, height)
	}
	l.last.Leaves, l.givenUp = level.Leaves, height
	ended, err := l.store.EndedBy(height - 1)
	if err != nil || level.Total.Ended == ended {
		return err
	}
	return l.lose(fmt.Sprintf("the log ends with block %d, whose results may have been served", height))
}

func (l *lastSeals) lose(what string) error {
	if l.givenUp = l.last.Height; !l.Divergence.AcceptLoss {
		return fmt.Errorf("%w: %s", recovery.ErrLoss, what)
	}
	return nil
}
