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
//	converted-N.json  the root that validator N has come to, signed
//	consent-N.json    the same again, once its directory is closed to the old program
//	share-N.json      its share of the seal of H
//	upgrade.json      the [Certificate]
//
// Invariant: no honest share of H's seal exists until over two thirds have consented to one root.
// The old log then has no quorum, even with the liars, so it cannot go on past that seal. Until an
// operator consents, its directory is as the old program left it.
//
//	upgrade.go   one operator's steps
//	source.go    opening the old data, and checking that the stop was quiet
//	history.go   from the old database of results to segments
//	convert.go   from the old checkpoint to the new
//	report.go    what the operators are told; faults.go knows the examples that were faulty
//	agree.go     signatures, the seal and the certificate
//	disk.go      the working copy, and putting it in place
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/recovery"
	"github.com/tallyhall/tallyhall/internal/order"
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
	lock, err := r.Home.Lock()
	if err != nil {
		return nil, nil, fmt.Errorf("stop the node first: %w", err)
	}
	defer lock.Close()
	format, err := oldFormat(r.Home)
	if err != nil {
		return nil, nil, err
	}
	var report *Report
	work := workingCopy{r.Home, workDir(r.Home), format}
	if !work.isComplete() {
		if report, err = r.prepare(ctx, work); err != nil {
			return nil, nil, errors.Join(err, os.RemoveAll(work.dir))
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
	certificate, err := readCertificate(r.Home, r.Folder)
	switch {
	case errors.Is(err, os.ErrNotExist):
		certificate, report, err = r.takePart(ctx, work)
	case err != nil:
	case r.hasConsentedInFolder():
		certificate, report, err = r.takePart(ctx, work)
	default:
		err = r.follow(ctx, certificate, work)
	}
	if err != nil {
		return nil, err
	}
	return report, work.complete(certificate)
}

func (r *Run) takePart(ctx context.Context, work workingCopy) (*Certificate, *Report, error) {
	log, err := node.LogConfig(r.Home)
	if err != nil {
		return nil, nil, err
	}
	log.Dir = work.path(logDir)
	old, err := r.open(ctx, work)
	if err != nil {
		return nil, nil, err
	}
	defer old.store.Close()
	if err := old.checkQuiet(work, log); err != nil {
		return nil, nil, err
	}

	stop := &recovery.Run{
		Home: r.Home, Log: log, Folder: r.Folder, Without: r.Without, Planned: true, Resumed: r.hasConsentedInFolder(),
		Waiting: func(what string) { r.Say("Waiting for %s.", what) },
	}
	plan, err := stop.Plan(ctx)
	if err != nil {
		return nil, nil, err
	}
	converted, err := r.convert(ctx, old, work, uint64(plan.Height))
	if err != nil {
		return nil, nil, err
	}
	defer converted.store.Close()

	a := agreement{Run: r, stop: stop, epoch: old.epoch, level: converted.Level}
	if err := a.reach(ctx); err != nil {
		return nil, nil, err
	}
	if err := stop.Finish(ctx, plan); err != nil {
		return nil, nil, err
	}
	if err := order.KeepOnlyLast(log, plan.Recovery, plan.Posted); err != nil {
		return nil, nil, err
	}
	signature, err := a.seal(ctx)
	if err != nil {
		return nil, nil, err
	}
	certificate := newCertificate(converted.Level, old.link, signature)
	return certificate, converted.report, errors.Join(converted.Save(signature), stop.PostFirst(certificateFile, certificate))
}

// follow readies a validator that took no part. It keeps its results, and will get the state from its peers.
func (r *Run) follow(ctx context.Context, certificate *Certificate, work workingCopy) error {
	r.Say("The others have upgraded, at block %d. This validator will get the state from them.", certificate.Height())
	if err := work.keepResultsThrough(ctx, certificate.lastOldSeal, r.progress("results converted")); err != nil {
		return err
	}
	return r.fence(home.Upgrade{Rules: home.Version, Height: certificate.Height(), Root: certificate.root.String()})
}

// Try converts a copy of the data, and changes nothing. The node may be running. If it is not, the report says whether it stopped quietly.
func (r *Run) Try(ctx context.Context) (*Report, error) {
	format, err := oldFormat(r.Home)
	if err != nil {
		return nil, err
	}
	work := workingCopy{r.Home, trialDir(r.Home), format}
	defer os.RemoveAll(work.dir)
	running := r.Home.Holder() != 0
	old, err := r.open(ctx, work)
	if err != nil && running {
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
	log, err := node.LogConfig(r.Home)
	if err != nil {
		return nil, err
	}
	log.Dir = work.path(logDir)
	err = old.checkQuiet(work, log)
	if errors.Is(err, ErrNotQuiet) {
		converted.report.NotQuiet, err = err.Error(), nil
	}
	return converted.report, err
}
