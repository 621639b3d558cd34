package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/control"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// serveCommands takes the commands of this validator's own operator.
func (n *node) serveCommands(ctx context.Context) error {
	defer n.backingUp.Lock() // for good, since the databases are about to be closed
	return control.Serve(ctx, n.home, map[string]control.Handler{
		control.Backup:       takingBackups(n.backUp),
		control.HandIn:       control.JSON(n.handIn),
		control.Vote:         control.JSON(n.voteForOrder),
		control.Orders:       control.JSON(n.orders),
		control.ListBills:    control.JSON(n.bills),
		control.Vouch:        control.JSON(func(_ context.Context, none struct{}) (struct{}, error) { return none, n.log.Vouch() }),
		control.DroppedPacks: control.JSON(func(context.Context, struct{}) ([]*archive.Pack, error) { return n.store.DroppedPacks() }),
		control.Rules:        control.JSON(func(context.Context, struct{}) (int, error) { return epoch.Version, nil }),
	})
}

// serveHaltedCommands gives backups, and refuses all else.
func (n *node) serveHaltedCommands(ctx context.Context, reason error, backUp func(context.Context, custody.Earlier, io.Writer) error) error {
	refuse := func(context.Context, []byte, io.Writer) error { return fmt.Errorf("the node has halted: %w", reason) }
	return control.Serve(ctx, n.home, map[string]control.Handler{
		control.Backup: takingBackups(backUp),
		control.HandIn: refuse, control.Vote: refuse, control.Orders: refuse, control.Vouch: refuse, control.Rules: refuse, control.ListBills: refuse,
	})
}

func takingBackups(backUp func(context.Context, custody.Earlier, io.Writer) error) control.Handler {
	return func(ctx context.Context, request []byte, w io.Writer) error {
		var earlier custody.Earlier
		if err := json.Unmarshal(request, &earlier); err != nil {
			return err
		}
		return backUp(ctx, earlier, w)
	}
}

// backUp writes a backup from copies of the databases, which share their files and
// so take little time or room. The log's is the later, so it holds every block that the store's needs.
func (n *node) backUp(ctx context.Context, earlier custody.Earlier, w io.Writer) error {
	if !n.backingUp.TryLock() {
		return errors.New("another backup is being taken")
	}
	defer n.backingUp.Unlock()
	if n.rebuilding.Load() {
		return custody.NotWhole(custody.ErrRebuilding)
	}
	if earlier.Exists && !n.log.Voting() && !n.caughtUp() { // Its mark may be as old as its data.
		return custody.ErrMayBeBehind
	}
	mark, err := n.home.Mark() // before the copies, since the node votes on
	if err != nil {
		return err
	}
	had, _ := mark.HadBlocks()
	staged := staging(n.home)
	if err := errors.Join(os.RemoveAll(staged.Dir), custody.CheckRoomToStage(n.home)); err != nil {
		return err
	}
	defer os.RemoveAll(staged.Dir)
	if err := n.copyTo(staged); err != nil {
		return err
	}
	err = custody.BackUp(ctx, n.home, staged, had, earlier.Held, w)
	if _, damaged := errors.AsType[*durable.Damage](err); damaged {
		replace(n.suspicions, err)
	}
	return err
}

func (n *node) copyTo(staged *home.Home) error {
	n.copying.Lock()
	defer n.copying.Unlock()
	return errors.Join(staged.CheckFormat(), n.store.Backup(staged.StoreDir()), n.log.Backup(staged.LogDir()))
}

// staging is where a backup is put together.
func staging(h *home.Home) *home.Home {
	return &home.Home{Dir: filepath.Join(h.Data(), home.StagingDir)}
}

// handIn returns once the epoch in a document has begun.
func (n *node) handIn(ctx context.Context, document []byte) (number uint64, _ error) {
	next, err := epoch.Read(document)
	if err != nil {
		return 0, err
	}
	for uint64(len(n.documents()))+1 < next.Number && ctx.Err() == nil { // A restored node may be epochs behind.
		sleep(ctx, rescueInterval)
	}
	if err := (backend{n}).HandIn(ctx, next.Number, document); err != nil {
		return 0, err
	}
	if began, err := epoch.Read(n.documents()[next.Number-1]); err != nil || began.Digest != next.Digest {
		return 0, errors.New("another change has begun in its place; propose it again")
	}
	return next.Number, nil
}
