// Package upgrade carries a stopped network from earlier rules to those of this program.
// It alone, with the packages under it, knows old formats.
//
// No old block is replayed. The network must have stopped quietly: nothing that a client could see may have happened
// after its checkpoint. The last seal is of height S, and the log ends a few blocks later, at H.
// Each operator converts the checkpoint. Together they seal the result as the checkpoint of H, linked to S,
// and the log goes on from there by a planned recovery. So a node that was down, or loses its disk
// later, checks the converted state as it would any other.
//
// The operators share a folder, which they need not trust. Beside the files of a [recovery.Run] it has:
//
//	tail-N.json       the blocks that validator N has after its checkpoint
//	recovered-N.json  the recoveries that validator N took part in under format 1, if any
//	converted-N.json  the root that validator N has come to, signed
//	consent-N.json    the same again, once its directory is closed to the old program
//	share-N.json      its share of the seal of H
//	history-N.json    its share of the signature of the recoveries
//	upgrade.json      the [Certificate]
//
// Invariant: no honest share of H's seal exists until over two thirds have consented to one root.
// The old log then has no quorum, even with the liars, so it cannot go on past that seal. Until an
// operator consents, its directory is as the old program left it.
//
//	upgrade.go      one operator's steps
//	latecomer.go    those of one who took no part
//	diverged.go     those after a divergence, when no stop is quiet; lastseals.go finds what had been sealed by then
//	source.go       opening the old data
//	quiet.go        checking that the stop was quiet
//	history.go      from the old database of results to segments
//	convert.go      from the old checkpoint to the new
//	report.go       what the operators are told; faults.go knows the examples that were faulty, and mended.go the rules that have changed
//	agree.go        signatures and the seal
//	certificate.go  the proof of all that
//	disk.go         the working copy, and putting it in place; links.go keeps it on the right disks
//	files.go        those beside the data
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/recovery"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

var (
	// ErrCurrent means that a directory needs no upgrade.
	ErrCurrent = errors.New("the data is in this program's format already")
	// ErrNotQuiet means that the old program must run again, and be stopped at a later checkpoint.
	ErrNotQuiet = errors.New("the network did not stop quietly")
)

// A Run is one operator's part in an upgrade.
type Run struct {
	Home    *home.Home
	Folder  string
	Without []int // the validators that are down, and will join afterward

	// Divergence is nil unless the validators have come to different states. Their data may then be in this program's format.
	Divergence *Divergence

	// Say is told of each step, and of the progress of long ones.
	Say func(format string, args ...any)
}

// Needed returns nil if a directory's data is of a format that can be upgraded. Otherwise the error may be [ErrCurrent].
func Needed(h *home.Home) error {
	_, err := oldFormat(h)
	return err
}

func oldFormat(h *home.Home) (int, error) {
	format, err := home.FormatOf(h.Data())
	switch {
	case err != nil:
	case format == home.Format:
		err = ErrCurrent
	case !slices.Contains(legacy.Formats, format):
		err = fmt.Errorf("%s is in format %d, and this program upgrades only the formats %v; use the release that wrote it", h.Data(), format, legacy.Formats)
	}
	return format, err
}

// Do returns once this validator may be started. It can be killed at any point, and run again.
// The report is nil if the others had upgraded without this validator.
func (r *Run) Do(ctx context.Context) (*Certificate, *Report, error) {
	lock, err := r.Home.LockToChange()
	if err != nil {
		return nil, nil, err
	}
	defer lock.Close()
	format, err := oldFormat(r.Home)
	if r.Divergence != nil {
		format, err = r.reclaim(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	var report *Report
	work := workingCopy{r.Home, workDir(r.Home), format}
	if !work.isComplete() {
		if report, err = r.prepare(ctx, work); err != nil {
			return nil, nil, errors.Join(err, removeLinked(work.dir))
		}
	}
	certificate, err := readCertificate(r.Home, r.Home.Dir)
	if err != nil {
		return nil, nil, err
	}
	return certificate, report, work.install()
}

// prepare completes the working copy. It starts afresh each time, and comes to the same.
func (r *Run) prepare(ctx context.Context, work workingCopy) (report *Report, err error) {
	mark, err := r.Home.Mark()
	if err != nil {
		return nil, err
	}
	certificate, err := readCertificate(r.Home, r.Folder)
	switch {
	case errors.Is(err, os.ErrNotExist):
		certificate, report, err = r.takePart(ctx, work)
	case err != nil:
	case r.hasConsentedInFolder() && !hasRunSince(mark, certificate):
		// It may be the only one left to come to the state. But its data may be an older copy by now.
		_, report, err = r.takePart(ctx, work)
		if errors.Is(err, ErrNotQuiet) {
			err = r.follow(ctx, certificate, work)
		}
	default:
		err = r.follow(ctx, certificate, work)
	}
	if err != nil {
		return nil, err
	}
	return report, work.complete(certificate)
}

func (r *Run) takePart(ctx context.Context, work workingCopy) (*Certificate, *Report, error) {
	if r.Divergence != nil {
		return r.takePartDiverged(ctx, work)
	}
	log, err := work.log()
	if err != nil {
		return nil, nil, err
	}
	old, err := r.open(ctx, work)
	if err != nil {
		return nil, nil, err
	}
	defer old.store.Close()
	tail, err := old.checkOwnLog(work, log)
	if err != nil {
		return nil, nil, err
	}

	stop := r.newStop(log)
	plan, err := r.plan(ctx, stop, old, tail)
	if err != nil {
		return nil, nil, err
	}
	converted, err := r.convert(ctx, old, work, uint64(plan.Height))
	if err != nil {
		return nil, nil, err
	}
	defer converted.store.Close()
	return r.goOn(ctx, stop, plan, converted, old.epoch, old.link)
}

func (r *Run) newStop(log order.Config) *recovery.Run {
	return &recovery.Run{
		Home: r.Home, Log: log, Folder: r.Folder, Without: r.Without, Planned: true,
		Waiting: func(what string) { r.Say("Waiting for %s.", what) },
	}
}

// goOn has the validators of an epoch agree on the new state, seal it as the next after a link, and restart the log.
func (r *Run) goOn(ctx context.Context, stop *recovery.Run, plan recovery.Plan, converted *conversion, e *epoch.Epoch, link record.Link) (*Certificate, *Report, error) {
	a := agreement{Run: r, stop: stop, epoch: e, level: converted.Level, from: converted.from}
	if err := a.reach(ctx); err != nil {
		return nil, nil, err
	}
	stop.Log.SignStateFile = r.Home.MarkFile() // Any stand-in has taken its place.
	if err := stop.Finish(ctx, plan); err != nil {
		return nil, nil, err
	}
	if err := order.KeepOnlyLast(stop.Log, plan.Recovery, plan.Posted); err != nil {
		return nil, nil, err
	}
	certificate, err := a.certify(ctx, link)
	if err != nil {
		return nil, nil, err
	}
	if err := converted.Save(seal.Signature(certificate.Upgrade.Signature)); err != nil {
		return nil, nil, err
	}
	return certificate, converted.report, stop.PostFirst(certificateFile, certificate)
}

// plan finds the block to go on from. The logs may end anywhere before it, so each operator reads the rest in the others' tails.
func (r *Run) plan(ctx context.Context, stop *recovery.Run, old *source, tail order.Tail) (plan recovery.Plan, err error) {
	if signed, _ := oldMark(r.Home); signed.Recoveries != nil {
		if err := stop.Post(fileOf("recovered", r.Home.Settings.Self), signed.Recoveries); err != nil {
			return plan, err
		}
	}
	if err := cmp.Or(makeStandIn(r.Home), stop.Post(fileOf("tail", r.Home.Settings.Self), tail)); err != nil {
		return plan, err
	}
	if plan, err = stop.Plan(ctx); err != nil {
		return plan, err
	}
	if uint64(plan.Height) <= old.link.Height {
		return plan, old.notQuiet("no log goes on past the last seal")
	}
	tails := append(recovery.ReadAll[order.Tail](r.Folder, "tail-*.json"), tail)
	if err := old.checkQuiet(r.Home, stop.Log, uint64(plan.Height), tails); err != nil {
		return plan, err
	}
	return plan, stop.Check(ctx, plan)
}

// Try converts a copy of the data, and changes nothing. The node may be running. If it is not, the report says whether it stopped quietly.
func (r *Run) Try(ctx context.Context) (report *Report, err error) {
	format, err := oldFormat(r.Home)
	if err := cmp.Or(err, r.Home.CheckOwner()); err != nil {
		return nil, err
	}
	work := workingCopy{r.Home, trialDir(r.Home), format}
	defer func() { _ = removeLinked(work.dir) }() // The next run clears what is left.
	if r.Home.Holder() == 0 {
		return r.try(ctx, work, false)
	}
	if err := removeLinked(work.dir); err != nil {
		return nil, err
	}
	err = custody.WithinRoom(ctx, r.Home.StoreDir(), roomToCopy(r.Home.StoreDir()), func(ctx context.Context) (err error) {
		report, err = r.try(ctx, work, true)
		return err
	})
	return report, err
}

func (r *Run) try(ctx context.Context, work workingCopy, running bool) (*Report, error) {
	old, err := r.open(ctx, work)
	if err != nil && running && !errors.Is(err, syscall.ENOSPC) {
		return nil, fmt.Errorf("the node may have been writing while its data was copied, so try again: %w", err)
	} else if err != nil {
		return nil, err
	}
	defer old.store.Close()
	converted, err := r.convert(ctx, old, work, old.link.Height+1)
	if err != nil {
		return nil, err
	}
	defer converted.store.Close()
	converted.report.Running = running
	if running {
		return converted.report, nil
	}
	log, err := work.log()
	if err != nil {
		return nil, err
	}
	tail, err := old.checkOwnLog(work, log)
	if err == nil && tail[old.link.Height+1] == nil { // Another may have that block, but a trial cannot know.
		err = old.notQuiet("this node has lost the block that completed its last seal")
	}
	if errors.Is(err, ErrNotQuiet) {
		converted.report.NotQuiet, err = err.Error(), nil
	}
	return converted.report, err
}
