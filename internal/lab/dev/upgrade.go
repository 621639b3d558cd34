package dev

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

const (
	// ordersFile lists the emergency orders that an upgrade has given, until they are undone.
	ordersFile = "upgrade-orders.json"

	stopTries = 5
	lookEvery = 100 * time.Millisecond
)

// An order is one that every operator gives.
type order struct {
	Action record.OrderAction `json:"action"`
	Target string             `json:"target"`
}

// operators do for a cluster of an earlier release what docs/UPGRADING.md says.
type operators struct {
	Options
	*cluster.Cluster
	given []order
}

// upgradeIfDue may be interrupted, and run again.
func upgradeIfDue(ctx context.Context, options Options) error {
	c, err := cluster.Open(options.Dir)
	switch {
	case err != nil && options.UpgradeFrom != "":
		return fmt.Errorf("%s holds no network to upgrade: %w", options.Dir, err)
	case err != nil || !slices.ContainsFunc(c.Nodes, func(n *cluster.Node) bool { return upgrade.Needed(n.Home) == nil }):
		return nil
	case options.UpgradeFrom == "":
		return fmt.Errorf("%s holds a network of an earlier release; to carry it over, give --upgrade-from and that release's program", c.Dir)
	case slices.ContainsFunc(c.Nodes, func(n *cluster.Node) bool { return n.Home.Holder() != 0 }):
		return fmt.Errorf("the network in %s is running; stop it first", c.Dir)
	}
	o := &operators{Options: options, Cluster: c}
	if o.given, err = givenOrders(c); err != nil {
		return err
	}
	if !slices.ContainsFunc(c.Nodes, func(n *cluster.Node) bool { return n.Home.Settings.Upgrade.Rules == home.Version }) {
		if err := cmp.Or(os.RemoveAll(o.folder()), o.stopQuietly(ctx), o.reopenAPIs()); err != nil {
			return err
		}
	}
	o.say("Upgrading %d validators.", len(c.Nodes))
	return everyone(ctx, c, func(ctx context.Context, n *cluster.Node) error {
		if _, _, err := o.runOf(n).Do(ctx); err != nil && !errors.Is(err, upgrade.ErrCurrent) {
			return fmt.Errorf("upgrade validator %d: %w", n.Index, err)
		}
		return nil
	})
}

func (o *operators) folder() string { return filepath.Join(o.Cluster.Dir, "upgrade") }

func (o *operators) say(format string, args ...any) {
	fmt.Fprintf(cmp.Or(o.Progress, io.Discard), format+"\n", args...)
}

func (o *operators) runOf(n *cluster.Node) *upgrade.Run {
	return &upgrade.Run{Home: n.Home, Folder: o.folder(), Say: func(string, ...any) {}}
}

// stopQuietly runs the old program to its next checkpoint, until a dry run finds that nothing has followed that.
// It quarantines a policy only if one such run was not enough for its hearings.
func (o *operators) stopQuietly(ctx context.Context) error {
	for try := 0; ; try++ {
		report, err := o.dryRun(ctx)
		switch {
		case err != nil || report.NotQuiet == "":
			return err
		case try == stopTries:
			return errors.New(report.NotQuiet)
		case try == 0:
			report.BeingHeard = nil
		}
		o.say("Running the old program until its next checkpoint, which takes about a minute, since %s.", report.NotQuiet)
		if err := o.runToCheckpoint(ctx, report); err != nil {
			return err
		}
	}
}

// dryRun returns the report of the first node that did not stop quietly, or else of the last.
func (o *operators) dryRun(ctx context.Context) (last *upgrade.Report, _ error) {
	for _, n := range o.Nodes {
		report, err := o.runOf(n).Try(ctx)
		switch {
		case errors.Is(err, upgrade.ErrNotQuiet), errors.Is(err, upgrade.ErrCurrent): // It has no checkpoint, or no data at all.
			return &upgrade.Report{NotQuiet: fmt.Sprintf("validator %d has no checkpoint", n.Index)}, nil
		case err != nil || report.NotQuiet != "":
			return report, err
		case last != nil && report.LastSeal != last.LastSeal:
			report.NotQuiet = "the validators stopped at different seals"
			return report, nil
		}
		last = report
	}
	return last, nil
}

// runToCheckpoint has the old program run its own world too. It is given links to
// the validators' directories, so that nobody takes its dev.json for the upgraded network's.
func (o *operators) runToCheckpoint(ctx context.Context, report *upgrade.Report) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit+3*o.Genesis.CheckpointEvery)
	defer cancel()
	stage := filepath.Join(o.folder(), "old")
	defer os.RemoveAll(stage)
	if err := cmp.Or(o.closeAPIs(), o.LinkFrom(stage)); err != nil {
		return err
	}
	old := &cluster.Node{Home: &home.Home{Dir: stage}, Command: []string{o.UpgradeFrom, "dev", "--dir", stage, "--port", "0", "--pages", o.Pages}}
	if err := old.Start(); err != nil {
		return fmt.Errorf("run the old program: %w", errors.Unwrap(err))
	}
	defer old.Stop()
	defer o.killNodes()
	await := func(done func() bool) error {
		for !done() {
			select {
			case <-time.After(lookEvery):
			case <-old.Exited():
				return fmt.Errorf("the old program exited:\n%s", old.LastWords())
			case <-ctx.Done():
				return fmt.Errorf("wait for the old program: %w", context.Cause(ctx))
			}
		}
		return nil
	}
	if o.mustClose() { // An earlier try may have closed it, and the old program would then wait to publish its examples.
		if err := await(func() bool {
			return give(ctx, o.Cluster, o.UpgradeFrom, order{record.Reopen, record.WholeNetwork}) == nil
		}); err != nil {
			return err
		}
	}
	if err := await(func() bool { return !changedAt(filepath.Join(stage, File)).IsZero() }); err != nil {
		return err
	}
	if err := o.quieten(ctx, report); err != nil {
		return err
	}
	since := time.Now()
	return await(func() bool {
		return !slices.ContainsFunc(o.Nodes, func(n *cluster.Node) bool {
			return !hasCheckpointSince(n, since)
		})
	})
}

// mustClose reports whether the old program's stop is quiet only in a closed network.
func (o *operators) mustClose() bool {
	format, _ := home.FormatOf(o.Nodes[0].Home.Data()) // The dry run has read it.
	return format >= legacy.Format7
}

// killNodes gives them no chance to stop by themselves: a busy node of rules 3 may then take its own store for damaged.
func (o *operators) killNodes() {
	var killing sync.WaitGroup
	for _, n := range o.Nodes {
		killing.Go(n.Kill)
	}
	killing.Wait()
}

// hasCheckpointSince knows the file's name in each old format.
func hasCheckpointSince(n *cluster.Node, since time.Time) bool {
	return slices.ContainsFunc([]string{"checkpoint.zst", "checkpoint.s2"}, func(name string) bool {
		return changedAt(filepath.Join(n.Home.StoreDir(), name)).After(since)
	})
}

// changedAt is zero for a file that is not there.
func changedAt(path string) (at time.Time) {
	if info, err := os.Stat(path); err == nil {
		at = info.ModTime()
	}
	return at
}

// quieten suspends every application, quarantines what the report names, and closes the network if it must. It leaves alone an order that is in force already.
func (o *operators) quieten(ctx context.Context, report *upgrade.Report) error {
	admin, err := client.New(client.Config{Nodes: o.URLs(), App: o.App.Name, Key: o.App.Key, Network: o.Network.String(), PublicKey: o.Genesis.Seal.Key.String()})
	if err != nil {
		return err
	}
	var wanted []order
	for app, err := range admin.Applications(ctx) {
		if err != nil {
			break // The first key may have been revoked. A report names them too, once there is a checkpoint.
		}
		wanted = append(wanted, order{record.Suspend, app.Name})
	}
	for _, app := range report.Unsuspended {
		wanted = append(wanted, order{record.Suspend, app})
	}
	for _, policy := range report.BeingHeard {
		wanted = append(wanted, order{record.Quarantine, policy})
	}
	if o.mustClose() {
		wanted = append(wanted, order{record.Close, record.WholeNetwork})
	}
	type listed struct {
		order
		Carried bool
	}
	var standing []listed
	if err := runJSON(ctx, &standing, o.UpgradeFrom, "emergency", "list", "--dir", o.Nodes[0].Home.Dir); err != nil {
		return err
	}
	for _, next := range wanted {
		if slices.Contains(standing, listed{next, true}) {
			continue
		}
		standing, o.given = append(standing, listed{next, true}), append(o.given, next)
		if err := home.WritePrivate(filepath.Join(o.Cluster.Dir, ordersFile), o.given); err != nil {
			return err
		}
		if err := give(ctx, o.Cluster, o.UpgradeFrom, next); err != nil {
			return err
		}
	}
	return nil
}

func givenOrders(c *cluster.Cluster) (given []order, _ error) {
	if err := home.ReadPrivate(filepath.Join(c.Dir, ordersFile), &given); !errors.Is(err, os.ErrNotExist) {
		return given, err
	}
	return nil, nil
}

// undoOrders undoes those that an upgrade gave, once the cluster is running again.
func undoOrders(ctx context.Context, c *cluster.Cluster) error {
	given, err := givenOrders(c)
	if err != nil || given == nil {
		return err
	}
	undoing := map[record.OrderAction]record.OrderAction{record.Suspend: record.Resume, record.Quarantine: record.Release, record.Close: record.Reopen}
	for _, was := range slices.Backward(given) { // A closed network takes no other order.
		if err := give(ctx, c, c.Nodes[0].Command[0], order{undoing[was.Action], was.Target}); err != nil {
			return err
		}
	}
	return os.Remove(filepath.Join(c.Dir, ordersFile))
}

func give(ctx context.Context, c *cluster.Cluster, program string, o order) error {
	return everyone(ctx, c, func(ctx context.Context, n *cluster.Node) error {
		return runJSON(ctx, new(order), program, "emergency", string(o.Action), o.Target, "--dir", n.Home.Dir)
	})
}

func runJSON(ctx context.Context, reply any, program string, args ...string) error {
	out, err := exec.CommandContext(ctx, program, append(args, "--json")...).Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		return fmt.Errorf("%s %v: %w: %s", program, args, err, failed.Stderr)
	}
	return cmp.Or(err, json.Unmarshal(out, reply))
}

func everyone(ctx context.Context, c *cluster.Cluster, do func(context.Context, *cluster.Node) error) error {
	work, ctx := errgroup.WithContext(ctx)
	for _, n := range c.Nodes {
		work.Go(func() error { return do(ctx, n) })
	}
	return work.Wait()
}
