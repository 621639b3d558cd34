package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// A source is a copy of the old store, whose checkpoint and shelf have been held to their seal.
// Both old formats keep the shelf, blocks and a checkpoint's label as today's does, and format 5 its history too, so today's code opens those.
type source struct {
	*legacy.Checkpoint
	format  int
	store   *store.Store
	epoch   *epoch.Epoch
	vouched uint64         // the height whose seal covers the checkpoint
	sealed  store.Level    // the last that was
	link    record.Link    // to that
	untaken []stream.Entry // once the stop has been found quiet
}

func (r *Run) open(ctx context.Context, work workingCopy) (*source, error) {
	r.Say("Checking the checkpoint against its seal.")
	s, err := work.openOld(ctx, r.progress("results converted"))
	if err != nil {
		return nil, err
	}
	old := &source{format: work.format, store: s, epoch: r.Home.Genesis.Epoch(r.Home.Network)}
	if err := r.read(ctx, old, work.path(sourceDir)); err != nil {
		_ = s.Close() // It is only a copy.
		return nil, err
	}
	return old, nil
}

// importCheckpoint gives a store the old checkpoint in its directory, if there is one.
func importCheckpoint(s *store.Store, dir string) error {
	compressed, err := os.ReadFile(filepath.Join(dir, "checkpoint.zst"))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	decoder, _ := zstd.NewReader(nil) // It has no options to refuse.
	defer decoder.Close()
	saved, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return s.Fail(fmt.Errorf("read checkpoint.zst: %w", err))
	}
	return s.ImportCheckpoint(saved)
}

func (r *Run) read(ctx context.Context, old *source, dir string) error {
	if err := importCheckpoint(old.store, dir); err != nil {
		return err
	}
	label, content, err := replica.ReadSealed(ctx, r.Home.Network, r.Home.Genesis, old.store)
	if err != nil {
		return err
	} else if content == nil {
		return fmt.Errorf("%w: it has no checkpoint yet", ErrNotQuiet)
	}
	if old.Checkpoint, err = legacy.Open(old.format, content, old.store.Shelf); err != nil {
		return err
	}
	if old.Head.EpochFirst > 0 {
		if old.epoch, err = epoch.Read(old.Head.Epoch); err != nil {
			return err
		}
	}
	last, err := old.store.LastSealed()
	if err != nil {
		return err
	}
	if old.sealed, err = old.store.Level(last); err != nil {
		return err
	}
	old.vouched, old.link = label.Proof.Height, record.Link{Height: old.sealed.Height, Root: seal.NewTree(old.sealed.Leaves).Root()}
	if !old.NeedsResults() {
		return nil
	}

	counted := r.progress("results read")
	scanErr := old.store.After(0, func(result store.Result) bool {
		var sealed record.Statement
		err = cmp.Or(ctx.Err(), record.Decode(result.Statement, &sealed))
		if err != nil || result.Location.Seq > old.Head.Ended {
			return false
		}
		old.Count(sealed.Result)
		counted()
		return true
	})
	return cmp.Or(scanErr, err)
}

// checkQuiet refuses a stop after which the checkpoint is not the whole state. It copies the log, to where cfg has it.
func (old *source) checkQuiet(work workingCopy, cfg order.Config) error {
	if err := copyTree(work.home.LogDir(), cfg.Dir); err != nil {
		return err
	}
	what, err := old.storedAfter()
	if err == nil && what == "" {
		what, err = old.loggedAfter(work.home.Network, cfg)
	}
	if err != nil || what == "" {
		return err
	}
	return fmt.Errorf("%w: after its checkpoint of block %d, %s", ErrNotQuiet, old.Head.Now.Height, what)
}

// storedAfter names the first thing that the node has stored since the checkpoint, and that a client could have seen.
// A seal that only drew a hearing or called the roll covers nothing, and does no harm once it is complete.
func (old *source) storedAfter() (what string, _ error) {
	always := 2 // the link and the total
	if old.format >= legacy.Format5 {
		always++ // and the register
	}
	err := old.store.Notices(old.Head.Ended, old.Head.Now.Height+1, func(n store.Notices) bool {
		what = fmt.Sprintf("a question took a step in block %d", n.Height)
		return false
	})
	if err != nil || what != "" {
		return what, err
	}
	for height := old.Head.Now.Height; height < old.link.Height; {
		next, nextErr := old.store.NextSealed(height + 1)
		level, levelErr := old.store.Level(next)
		if err := cmp.Or(nextErr, levelErr); err != nil {
			return "", err
		}
		height = next
		covered := len(level.Leaves) - always
		if height == old.vouched {
			covered--
		}
		if covered > 0 {
			return fmt.Sprintf("block %d brought a request, a result or another checkpoint", height), nil
		}
	}
	last, err := old.store.LastApplied()
	if last > old.link.Height {
		what = unseen(last)
	}
	return what, err
}

func unseen(height uint64) string {
	return fmt.Sprintf("block %d called for a seal, which this node has not stored", height)
}

// loggedAfter does the same for the log, since a node that is killed loses what it had lately stored.
// Nothing is acknowledged or final without a seal, and the shares of every seal are on the log.
func (old *source) loggedAfter(network record.Network, cfg order.Config) (what string, _ error) {
	documents, err := order.Documents(cfg)
	if err != nil {
		return "", err
	} else if uint64(len(documents)) != old.epoch.Number {
		return "a change of the network was decided", nil
	}
	signers, keys := map[uint64]map[record.Validator]bool{}, old.epoch.Keys()
	head, err := order.ReadClosed(cfg, old.Head.Now.Height+1, func(b order.Block) {
		for _, entry := range b.Entries {
			e := legacy.ReadEntry(old.format, entry, network.In(b.History), keys)
			if b.Height <= old.link.Height { // All must come to the same state, and their logs may end anywhere after that.
				old.noteUntaken(e.Requests)
			}
			for _, height := range e.Heights {
				if height < old.link.Height || height >= b.Height {
					continue
				}
				if signers[height] == nil {
					signers[height] = map[record.Validator]bool{}
				}
				signers[height][e.From] = true
			}
		}
	})
	if err != nil {
		return "", err
	}
	for height := old.link.Height + 1; height <= head; height++ {
		if len(signers[height]) > ballot.Liars(old.epoch.Size()) {
			return unseen(height), nil
		}
	}
	if len(signers[old.link.Height]) < seal.Threshold(old.epoch.Size()) {
		return "this node's log does not reach its last seal", nil
	}
	return "", nil
}

// noteUntaken takes requests from after the checkpoint. In a quiet stop none changed anything, and the checkpoint lacks their refusals.
func (old *source) noteUntaken(requests []record.Request) {
	for _, r := range requests {
		if r.Until != 0 && r.Check() == nil {
			old.untaken = append(old.untaken, &stream.Untaken{App: strings.Clone(r.App), Signer: r.Signer, Request: r.Digest(), Until: r.Until})
		}
	}
}
