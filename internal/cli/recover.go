package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/recovery"
)

func init() { register(groupRun, recoverCommand) }

func recoverCommand() *cobra.Command {
	var dir string
	var run recovery.Run
	cmd := dirFlag(&cobra.Command{
		Use:   "recover FOLDER --dir DIR",
		Short: "With the other operators, restart a log that halted when a third or more lost their data",
		Long: `Recover restarts the log from the newest block that any operator still has. It needs
the signatures of over two thirds of the validators, and works when only one has its data.

Stop your node, and run it with a new FOLDER that all the operators share. It waits for
the others, and shows who is missing. It then shows the newest block and its time, and
stops. If that is when the log halted, run it again with --last-block. When it has
finished, start your node again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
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
	cmd.Flags().Bool("json", false, "print the recovery as JSON")
	return cmd
}

// mayBeLost is true of every recovery: a block that only the lost disks had leaves no trace on the others.
func mayBeLost(last int64) string {
	return fmt.Sprintf("Validators that lost their data may have served events of block %d. Applications should read events again from their last result.", last+1)
}
