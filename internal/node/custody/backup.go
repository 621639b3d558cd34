package custody

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/store"
)

// ErrRebuilding is why there is no backup of data that is being replaced.
var ErrRebuilding = errors.New("its data was damaged, and has not been rebuilt yet")

// ErrMayBeBehind is why data that nothing shows to be current replaces no backup.
var ErrMayBeBehind = errors.New("nothing was saved, since the node has yet to catch up, and the earlier backup may hold more\nBack it up once it has caught up, or give another file")

// NotWhole refuses a backup, for a reason.
func NotWhole(reason error) error {
	return fmt.Errorf("nothing was saved, since this data would not restore: %w\nBack it up once the node is running and has caught up. For the keys and settings alone, give --no-data and another file", reason)
}

// Earlier is the file that a backup is to replace. An old image of a whole disk has a mark
// that agrees with its data, so only that file can show that the validator has had more.
type Earlier struct {
	Exists bool
	home.Contents
	// Held is nil unless the backup goes to a [home.Folder]. These files have been checked and copied before.
	Held home.Stamps
}

// EarlierAt looks at the file that a backup is to replace. It fails unless that is missing, is empty, or is this validator's own backup.
func EarlierAt(h *home.Home, path string) (Earlier, error) {
	info, err := os.Stat(path)
	if _, unlinked := os.Lstat(path); errors.Is(unlinked, os.ErrNotExist) || err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		return Earlier{}, nil
	} else if err != nil {
		return Earlier{}, err
	} else if !info.Mode().IsRegular() {
		return Earlier{}, errors.New("it is not a plain file")
	}
	file, err := os.Open(path)
	if err != nil {
		return Earlier{}, err
	}
	defer file.Close()
	contents, err := h.Recognise(file)
	return Earlier{Exists: true, Contents: contents}, err
}

// backUpAlone is [BackUp] for a validator that cannot ask its peers whether it is behind.
func backUpAlone(ctx context.Context, h *home.Home, earlier Earlier, w io.Writer) error {
	mark, err := h.Mark()
	if err != nil {
		return err
	}
	had, sure := mark.HadBlocks()
	if earlier.Exists && !sure {
		return ErrMayBeBehind
	}
	end, err := checkWhole(ctx, h, h, had, earlier.Held)
	if err != nil {
		return err
	} else if end.Before(earlier.End) {
		return fmt.Errorf("this data, of block %d, is older than that in the earlier backup, of block %d: %w", end.Height, earlier.End.Height, ErrMayBeBehind)
	}
	return h.ArchiveThrough(w, h.Data(), end, earlier.Held)
}

// BackUpClosed is [BackUp] for a validator whose own databases are closed.
func BackUpClosed(ctx context.Context, h *home.Home, earlier Earlier, w io.Writer) error {
	if Copies(h) > 0 || len(marked(h)) > 0 {
		return NotWhole(ErrRebuilding)
	}
	return backUpAlone(ctx, h, earlier, w)
}

// BackUpHalted is for a node that will rebuild nothing more. What it has set aside is no bar, unless that has more than its store.
func BackUpHalted(ctx context.Context, h *home.Home, earlier Earlier, w io.Writer) error {
	inUse, _ := reachOf(h.StoreDir()) // BackUp says why it cannot be read.
	for _, a := range asides(h) {
		if !a.isStore {
			continue
		}
		if reach, err := reachOf(a.dir); err == nil && hasMore(reach, inUse) {
			return fmt.Errorf("nothing was saved, since %s has more than the store in use; copy all of %s instead", a.dir, h.Dir)
		}
	}
	return backUpAlone(ctx, h, earlier, w)
}

// BackUp writes a backup of a validator, with the data of a directory that is still.
// It writes nothing unless a network could be recovered from that data alone, and it
// has the blocks that the validator had before, which an earlier backup may hold.
func BackUp(ctx context.Context, h, still *home.Home, had uint64, held home.Stamps, w io.Writer) error {
	end, err := checkWhole(ctx, h, still, had, held)
	if err != nil {
		return err
	}
	return h.ArchiveThrough(w, still.Data(), end, held)
}

// checkWhole returns where the log ends.
func checkWhole(ctx context.Context, h, still *home.Home, had uint64, held home.Stamps) (end order.End, _ error) {
	if err := still.MatchFormat(); err != nil {
		return end, err
	}
	base, end, err := order.Examine(ctx, still.LogDir())
	if err == nil {
		err = checkStore(ctx, h, still, base, end.Height, had, held)
	}
	if err != nil {
		return end, NotWhole(err)
	}
	return end, nil
}

// checkStore takes the first and the last block of the log.
func checkStore(ctx context.Context, h, still *home.Home, base, head, had uint64, held home.Stamps) error {
	changes, err := held.Changed(still, still.StoreDir())
	if err != nil {
		return err
	}
	return store.Examine(still.StoreDir(), func(s *store.Store) error {
		switch reach, err := replica.ReachOf(s); {
		case err != nil:
			return err
		case s.Hole().Exists():
			return errors.New("it has yet to fetch some old results")
		case head == 0:
			return errors.New("its log has no block")
		case head < had:
			return fmt.Errorf("its log ends at block %d, and this validator had come to block %d", head, had)
		case base > reach.Checkpoint+1:
			return fmt.Errorf("its store would go on from block %d, and its log begins at block %d", reach.Checkpoint+1, base)
		case head < reach.Applied:
			return fmt.Errorf("its store has come to block %d, and its log ends at block %d", reach.Applied, head)
		case reach.Checkpoint == 0 && h.Genesis.Version < home.Version:
			return errors.New("it has no checkpoint, and its log began under earlier rules")
		case len(held) > 0:
			return replica.CheckChanges(ctx, h, s, changes)
		}
		return replica.CheckStore(ctx, h, s)
	})
}
