package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/recovery"
	"github.com/tallyhall/tallyhall/internal/upgrade"
)

func init() { register(groupRun, recoverCommand) }

func recoverCommand() *cobra.Command {
	var dir string
	var diverged bool
	var run recovery.Run
	cmd := dirFlag(&cobra.Command{
		Use:   "recover FOLDER --dir DIR",
		Short: "With the other operators, restart a network that lost a third of its data, or whose nodes have diverged",
		Long: `Recover restarts the log from the newest block that any operator still has. It needs
the signatures of over two thirds of the validators, and works when only one has its data.

Stop your node, and run it with a new FOLDER that all the operators share. It waits for
the others, and shows who is missing. It then shows the newest block and its time, and
stops. If that is when the log halted, run it again with --last-block. When it has
finished, start your node again.

If the nodes have halted because their states differ, give --diverged in place of --last-block.
It rebuilds the state from the last checkpoint, the acknowledged requests and the sealed
results. It also takes the data of rules 5, and upgrades that. See docs/reference/recovery.md.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			if diverged {
				return recoverDiverged(cmd, &upgrade.Run{Home: h, Folder: args[0], Without: run.Without, Divergence: &upgrade.Divergence{AcceptLoss: run.AcceptLoss}})
			}
			lock, err := h.LockToChange()
			if err != nil {
				return err
			}
			defer lock.Close()
			if err := h.CheckFormat(); err != nil {
				return err
			}
			if run.Log, err = node.LogConfig(h); err != nil {
				return err
			}
			run.Home, run.Folder = h, args[0]
			run.Waiting = func(what string) { fmt.Fprintf(cmd.ErrOrStderr(), "Waiting for %s.\n", what) }
			plan, err := run.Do(cmd.Context())
			if errors.Is(err, recovery.ErrLoss) {
				return fmt.Errorf("%w\nResults that were given as final may be in them. Look for a newer disk or backup first; if there is none, give --accept-loss", err)
			} else if errors.Is(err, recovery.ErrUnconfirmed) {
				return fmt.Errorf("%w\nCheck that against your monitoring and the applications. %s\nIf the log halted then, run this again with --last-block %d.\n"+
					"If it ran on, results that were given as final would be lost: look for a newer disk, and only if there is none give --accept-loss", err, mayBeLost(plan.Height), plan.Height)
			} else if err != nil {
				return err
			}
			return printerOf(cmd).print(plan, func() {
				fmt.Fprintf(cmd.OutOrStdout(), "Recovered: the log goes on after block %d. Start the node.\n%s\n", plan.Height, mayBeLost(plan.Height))
				for _, kept := range custody.Kept(h) {
					fmt.Fprintf(cmd.OutOrStdout(), "%s may have the only copy of results that were given up. The node never deletes it, and no backup holds it: copy it elsewhere.\n", kept)
				}
			})
		},
	}, &dir)
	// --without lets a recovery go on while some are away. It names nobody by default, since their disks may have the newest
	// blocks: give it once you cannot reach them. Not measured; see journal/recovery.md.
	cmd.Flags().IntSliceVar(&run.Without, "without", nil, "numbers of validators that will take no part, and whose data is given up")
	// --last-block confirms where the log halted, so that no later block is given up unnoticed. It has no default, since only a person
	// knows: give it once you have checked the block's time. Not measured; see journal/recovery.md.
	cmd.Flags().Int64Var(&run.LastBlock, "last-block", 0, "the height at which you know that the log halted")
	// --accept-loss restarts a log whose last blocks are gone. It is off since sealed results may go with them: give it
	// only when no newer disk can be found. Not measured; see journal/recovery.md.
	cmd.Flags().BoolVar(&run.AcceptLoss, "accept-loss", false, "go on even though blocks that were decided are on no disk any more")
	// --diverged rebuilds the state, and has every open question heard again. It is off since a replay of the log keeps
	// more: give it when the nodes halt on different states. Not measured; see journal/divergence.md.
	cmd.Flags().BoolVar(&diverged, "diverged", false, "go on from what was sealed, since a replay of the log comes to another state")
	cmd.MarkFlagsMutuallyExclusive("diverged", "last-block")
	cmd.Flags().Bool("json", false, "print the recovery as JSON")
	return cmd
}

func recoverDiverged(cmd *cobra.Command, run *upgrade.Run) error {
	run.Say = func(format string, args ...any) { explain.Printf(cmd.ErrOrStderr(), format, args...) }
	certificate, report, err := run.Do(cmd.Context())
	p, retraced := printerOf(cmd), run.Divergence.Retraced
	if errors.Is(err, upgrade.ErrCurrent) {
		return p.print(map[string]bool{"current": true}, func() { fmt.Fprintln(p.out, "This validator has finished that recovery already.") })
	} else if errors.Is(err, recovery.ErrLoss) {
		return fmt.Errorf("%w\nSee \"After a divergence\" in docs/reference/recovery.md. If nothing there helps, give --accept-loss", err)
	} else if err != nil {
		return err
	}
	oldData, linked := upgrade.OldData(run.Home), upgrade.OldLinkedData(run.Home)
	return p.print(map[string]any{"height": certificate.Height(), "old_data": oldData, "old_linked_data": linked, "report": report, "retraced": retraced}, func() {
		if report != nil {
			describeBook(p.out, report)
		}
		for _, appeal := range retraced.Unheard {
			explain.Printf(p.out, "Tell %s that question %s is heard afresh, so it must appeal again if it still wants to.", appeal.App, appeal.Question)
		}
		fmt.Fprintf(p.out, "Recovered: the log goes on after block %d. Start the node with this program.\n"+
			"The old data is whole in %s. Keep it for the developers.\n", certificate.Height(), oldData)
		listNames(p.out, "It has links to these folders on other disks", linked)
	})
}

// mayBeLost is true of every recovery: a block that only the lost disks had leaves no trace on the others.
func mayBeLost(last int64) string {
	return fmt.Sprintf("Validators that lost their data may have served events of block %d. Applications should read events again from their last result.", last+1)
}
