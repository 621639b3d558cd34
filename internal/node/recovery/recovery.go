// Package recovery takes one operator through the recovery of a halted log. The
// operators share a folder, which they need not trust:
//
//	holding-N.json      what validator N has of the log, signed
//	store-N.json        where validator N could replay from
//	plan.json           the block to go on from, drafted by whoever comes first
//	endorsement-N.json  validator N's signature of the plan
//
// [order.Recovery] says what a recovery is, and checks every step.
package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/store"
)

const (
	planFile     = "plan.json"
	pollInterval = 500 * time.Millisecond
	// maxFileBytes leaves room for a block and the handovers of many epochs.
	maxFileBytes = 256 << 20
)

// ErrLoss means that going on would give up blocks that may have been decided.
var ErrLoss = errors.New("blocks would be lost")

// ErrUnconfirmed means that no loss shows, and that the operator has yet to say that the log did end at the plan's block.
var ErrUnconfirmed = errors.New("nothing on a disk can show that the log went no further")

var errTooManyLeftOut = errors.New("too many validators are left out: over two thirds must take part")

// A Run is one operator's part in one recovery. Its node must be stopped throughout.
type Run struct {
	Home   *home.Home
	Log    order.Config
	Folder string
	// Without are the members that will take no part. They are not waited for, and what they hold does not count.
	Without []int
	// LastBlock is the operator's word that the log ended there. Marks can show that it went further, but never
	// that it did not: those that are left may be of validators that had been down, or be copies.
	LastBlock int64
	// AcceptLoss allows giving up blocks that nobody has any more.
	AcceptLoss bool
	// Planned says that the operators stopped the log on purpose. See [order.Recovery.Planned].
	Planned bool

	// Waiting is told what is waited for, whenever that changes.
	Waiting func(what string)

	applied    int64 // the highest block of which the store has anything
	waitingFor string
}

// Do returns once this validator may be started again. It may be interrupted and repeated.
func (r *Run) Do(ctx context.Context) (plan order.Recovery, err error) {
	if err := r.lookAtStore(ctx); err != nil {
		return plan, err
	}
	agreed, err := r.Plan(ctx)
	if err != nil {
		return agreed.Recovery, err
	}
	if err := r.checkSomeStore(agreed.draft); err != nil {
		return agreed.Recovery, err
	}
	if err := r.checkNothingLost(agreed.draft); err != nil && !r.AcceptLoss {
		if r.applied > agreed.Height {
			err = fmt.Errorf("%w\nThis validator's own store has results up to block %d. If you go on, it is kept, and no longer served", err, r.applied)
		}
		return agreed.Recovery, err
	}
	if err := r.doubtWebhooks(agreed); err != nil {
		return agreed.Recovery, err
	}
	if err := r.Finish(ctx, agreed); err != nil || r.AcceptLoss || agreed.Planned {
		return agreed.Recovery, err
	}
	return agreed.Recovery, r.spareWebhooks(agreed.Time)
}

// doubtWebhooks keeps the webhooks from being spared, unless this node is known to hold every block that they posted from.
// The operator's word cannot show that. It comes before [Run.Finish], which makes any mark the newest.
func (r *Run) doubtWebhooks(p Plan) error {
	holdsItsBlocks := slices.ContainsFunc(p.Posted, func(h order.Holding) bool { return h.Member == r.Log.Self && h.Signed <= h.Height+1 })
	if mark, err := r.Home.Mark(); err != nil || p.Planned || holdsItsBlocks && mark.IsNewest() {
		return err
	}
	return webhook.DoubtCursors(r.Home.WebhooksFile())
}

// spareWebhooks passes on the operator's word that the recovery of this time has lost nothing.
func (r *Run) spareWebhooks(at time.Time) error {
	mark, err := r.Home.Mark()
	if err != nil {
		return err
	}
	var previous time.Time
	for _, known := range mark.Recoveries() {
		if !known.Planned && known.Time.Before(at) {
			previous = known.Time
		}
	}
	return webhook.Spare(r.Home.WebhooksFile(), previous, at)
}

// A Plan is the recovery that a folder holds.
type Plan struct {
	order.Recovery
	Posted []order.Holding

	draft order.Draft // this validator's own
}

// Plan waits for the others' holdings, and finds the block to go on from. It commits the validator to nothing.
func (r *Run) Plan(ctx context.Context) (p Plan, err error) {
	if p.Posted, p.draft, err = r.gather(ctx); err != nil {
		return p, err
	}
	p.draft.Planned = r.Planned && !p.draft.Replaces
	p.Recovery, err = r.agree(p.draft.Recovery)
	return p, err
}

// Check says why this validator could not endorse a plan, or returns nil. It commits the validator to nothing.
func (r *Run) Check(ctx context.Context, p Plan) error {
	_, err := r.endorse(ctx, p.Recovery, p.Posted)
	return err
}

// Finish endorses a plan, and carries it out once the others have.
func (r *Run) Finish(ctx context.Context, p Plan) error {
	plan, holdings := p.Recovery, p.Posted
	own, err := r.endorse(ctx, plan, holdings)
	if err != nil {
		return err
	}
	if err := r.Post(fmt.Sprintf("endorsement-%d.json", r.Log.Self), own); err != nil {
		return err
	}
	// A store that outlasted its log may hold results of blocks that are given up.
	if r.applied > plan.Height {
		if err := custody.SetStoreAside(r.Home); err != nil { // If the recovery is broken off, it is taken back.
			return err
		}
	}
	for {
		missing, err := order.Recover(r.Log, plan, holdings, ReadAll[order.Endorsement](r.Folder, "endorsement-*.json"), r.Without)
		if err == nil {
			return custody.KeepDamaged(r.Home)
		} else if !errors.Is(err, order.ErrTooFew) {
			return err
		}
		if err := r.Wait(ctx, "endorsements", missing); err != nil {
			return err
		}
	}
}

// lookAtStore finds out how far the node's results reach. Data that is known to be damaged does not count.
func (r *Run) lookAtStore(ctx context.Context) error {
	if err := custody.Settle(ctx, r.Home, slog.Default()); err != nil {
		return err
	}
	results, err := store.Open(vfs.Default, r.Home.StoreDir())
	if err != nil {
		return err
	}
	applied, err := results.LastApplied()
	r.applied = int64(applied)
	if err := errors.Join(err, results.Close()); err != nil {
		return err
	}
	return r.postFooting(ctx)
}

// gather posts what this member holds, and waits until all the others have. It returns
// all that is posted, since a block proves itself, and the draft that follows from that.
func (r *Run) gather(ctx context.Context) (holdings []order.Holding, draft order.Draft, _ error) {
	own, err := r.survey()
	if err != nil {
		return nil, draft, err
	}
	for {
		holdings = slices.DeleteFunc(ReadAll[order.Holding](r.Folder, "holding-*.json"), func(h order.Holding) bool {
			return h.Member == own.Member || r.givesUp(h)
		})
		holdings = append(holdings, own)
		if draft, err = order.Plan(r.Log, holdings); err != nil {
			return nil, draft, err
		}
		missing := slices.DeleteFunc(slices.Clone(draft.Members), func(member int) bool {
			return slices.Contains(r.Without, member) || slices.ContainsFunc(draft.Holdings, func(h order.Holding) bool { return h.Member == member })
		})
		if len(missing) == 0 {
			return holdings, draft, nil
		}
		if err := r.Wait(ctx, "holdings", missing); err != nil {
			return nil, draft, err
		}
	}
}

// givesUp reports whether a holding does not count. In a planned stop, one who drops out after
// the plan was made may alone have had its block, and the others may be bound to that by now.
func (r *Run) givesUp(h order.Holding) bool {
	if !slices.Contains(r.Without, h.Member) {
		return false
	}
	plan, err := Read[order.Recovery](filepath.Join(r.Folder, planFile))
	return !r.Planned || err != nil || plan.Height != h.Height
}

// survey posts what this member holds.
func (r *Run) survey() (order.Holding, error) {
	own, err := order.Survey(r.Log, r.applied, r.Planned)
	if err != nil {
		return own, err
	}
	return own, r.Post(fmt.Sprintf("holding-%d.json", r.Log.Self), own)
}

// agree returns the folder's plan, and makes it this one if there is none.
func (r *Run) agree(plan order.Recovery) (order.Recovery, error) {
	if err := r.PostFirst(planFile, plan); err != nil {
		return plan, err
	}
	agreed, err := Read[order.Recovery](filepath.Join(r.Folder, planFile))
	if err == nil && agreed.Height != plan.Height {
		err = fmt.Errorf("the folder's plan starts from block %d, but the newest that is held is block %d; start again in a new folder", agreed.Height, plan.Height)
	}
	if err == nil && agreed.Planned != plan.Planned {
		err = errors.New("one folder cannot serve a recovery and an upgrade; start again in a new folder")
	}
	agreed.BlockTime = plan.BlockTime
	return agreed, err
}

// endorse waits for the plan's date, which a clock that is ahead, or a liar, may have put a few minutes off.
func (r *Run) endorse(ctx context.Context, plan order.Recovery, holdings []order.Holding) (order.Endorsement, error) {
	for {
		own, err := order.Endorse(r.Log, plan, holdings)
		if err == nil {
			return own, nil
		} else if !errors.Is(err, order.ErrNotDue) {
			return own, fmt.Errorf("%w; start again in a new folder", err)
		}
		if err := r.pause(ctx, "the plan's date, "+plan.Time.UTC().Format(time.RFC3339)); err != nil {
			return own, err
		}
	}
}

// checkNothingLost needs a witness of where the log ended, which is a validator that
// remembers its last vote, and then the operator's word that this witness is not out of date.
func (r *Run) checkNothingLost(plan order.Draft) error {
	var further []string // each is one validator's word, which may be a lie
	var witnesses int
	for _, h := range plan.Holdings {
		if h.Signed > plan.Height+1 {
			further = append(further, fmt.Sprintf("height %d by validator %d", h.Signed, h.Member))
		}
		if !h.SignedAt.IsZero() {
			witnesses++
		}
	}
	newest := fmt.Sprintf("the newest block that anyone holds is %d, made at %s, which is %s ago",
		plan.Height, plan.BlockTime.UTC().Format(time.RFC3339), time.Since(plan.BlockTime).Round(time.Second))
	switch {
	case len(further) > 0:
		return fmt.Errorf("%w: %s, but the log is said to have come to %s", ErrLoss, newest, strings.Join(further, ", "))
	case plan.Changed > plan.Height:
		return fmt.Errorf("%w: %s, but a change was decided at height %d", ErrLoss, newest, plan.Changed)
	case witnesses == 0:
		return fmt.Errorf("%w, if there were any more: %s, and no validator remembers how far the log had come", ErrLoss, newest)
	case r.LastBlock > plan.Height:
		return fmt.Errorf("%w: %s, but you say that the log had come to height %d", ErrLoss, newest, r.LastBlock)
	case r.LastBlock < plan.Height:
		return fmt.Errorf("%w: %s. Of the %d validators that take part, %d remember their last vote, and those may have been down, or restored from a copy",
			ErrUnconfirmed, newest, len(plan.Holdings), witnesses)
	}
	return nil
}

// Wait pauses for something that these members have yet to post. It fails if all of them are left out.
func (r *Run) Wait(ctx context.Context, what string, members []int) error {
	members = slices.DeleteFunc(slices.Clone(members), func(member int) bool { return slices.Contains(r.Without, member) })
	if len(members) == 0 {
		return errTooManyLeftOut
	}
	return r.pause(ctx, fmt.Sprintf("the %s of validators %v", what, members))
}

func (r *Run) pause(ctx context.Context, awaited string) error {
	if awaited != r.waitingFor {
		r.waitingFor = awaited
		r.Waiting(awaited)
	}
	select {
	case <-ctx.Done():
		return fmt.Errorf("still waiting for %s: %w", awaited, ctx.Err())
	case <-time.After(pollInterval):
		return nil
	}
}

// Post puts a file in the folder, whole.
func (r *Run) Post(name string, value any) error {
	file, err := json.Marshal(value)
	if err = errors.Join(err, os.MkdirAll(r.Folder, 0o755)); err != nil {
		return err
	}
	return durable.Replace(filepath.Join(r.Folder, name), file, 0o644)
}

// PostFirst is Post for a file that any member may write. The first to come stands.
func (r *Run) PostFirst(name string, value any) error {
	draft := fmt.Sprintf("draft-%d.json", r.Log.Self)
	if err := r.Post(draft, value); err != nil {
		return err
	}
	// A link appears whole, and never replaces another's.
	err := os.Link(filepath.Join(r.Folder, draft), filepath.Join(r.Folder, name))
	if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return errors.Join(err, os.Remove(filepath.Join(r.Folder, draft)))
}

// Read returns a file that anyone may have posted.
func Read[T any](path string) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, err
	}
	defer file.Close()
	err = json.NewDecoder(io.LimitReader(file, maxFileBytes)).Decode(&value)
	return value, err
}

// ReadAll passes over what cannot be read: its writer is then shown as missing.
func ReadAll[T any](folder, pattern string) (values []T) {
	names, _ := fs.Glob(os.DirFS(folder), pattern) // The patterns are sound.
	for _, name := range names {
		if value, err := Read[T](filepath.Join(folder, name)); err == nil {
			values = append(values, value)
		}
	}
	return values
}
