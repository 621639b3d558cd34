package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/node/control"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

func init() { register(groupRun, emergencyCommand) }

const (
	recountEvery = time.Second
	logPatience  = time.Minute // for one vote or one count
)

func emergencyCommand() *cobra.Command {
	cmd := parent("emergency", "Suspend an application or quarantine a contract, with over two thirds of the operators",
		orderCommand(record.Suspend, "APP", "Refuse an application's requests, and new questions on its contracts; open ones go on"),
		orderCommand(record.Resume, "APP", "Undo a suspension"),
		orderCommand(record.Quarantine, "CONTRACT", "Refuse new questions on a contract, and hold its open ones"),
		orderCommand(record.Release, "CONTRACT", "Undo a quarantine"),
		orderCommand(record.Close, record.WholeNetwork, "Take no request from anyone, and hold every appeal window, as before an upgrade"),
		orderCommand(record.Reopen, record.WholeNetwork, "Open a network that was closed"),
		ordersCommand())
	cmd.Long = `Each operator runs the same command beside its running node, which signs that vote and puts
it on the log. The order takes effect once over two thirds have. There is no folder and no
ceremony, and nothing that was acknowledged is lost. A vote lapses after a day.`
	return cmd
}

func orderCommand(action record.OrderAction, target, short string) *cobra.Command {
	var dir string
	var noWait bool
	cmd := dirFlag(&cobra.Command{
		Use: fmt.Sprintf("%s %s --dir DIR", action, target), Short: short, Args: cobra.ExactArgs(1),
		Long: short + ".\n\nThis casts your validator's vote, and waits for the others'. If you stop it, the vote stands.",
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			order, told := control.Order{Action: action, Target: args[0]}, 0
			for {
				order, err = askNode[control.Order](cmd.Context(), dir, control.Vote, order)
				if err != nil {
					return err
				} else if order.Carried || noWait {
					return printerOf(cmd).print(order, func() { explain.Printf(cmd.OutOrStdout(), "%s", describeOrder(order)) })
				} else if order.Votes != told {
					told = order.Votes
					explain.Printf(cmd.ErrOrStderr(), "%s", describeOrder(order))
				}
				time.Sleep(recountEvery)
			}
		},
	}, &dir)
	// --no-wait suits a script, or a vote that others will join much later. It is off so that you see the order
	// take effect. Not measured; the nearest entry is journal/accounts.md.
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "end once your own vote is on the log")
	jsonFlag(cmd)
	return cmd
}

func ordersCommand() *cobra.Command {
	var dir string
	cmd := dirFlag(&cobra.Command{
		Use: "list --dir DIR", Short: "List the orders that are in force, and those that lack votes", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			orders, err := askNode[[]control.Order](cmd.Context(), dir, control.Orders, nil)
			if err != nil {
				return err
			}
			return printerOf(cmd).print(append([]control.Order{}, orders...), func() {
				if len(orders) == 0 {
					fmt.Fprintln(cmd.OutOrStdout(), "There are no orders.")
				}
				for _, order := range orders {
					explain.Printf(cmd.OutOrStdout(), "%s", describeOrder(order))
				}
			})
		},
	}, &dir)
	jsonFlag(cmd)
	return cmd
}

// askNode gives a command that waits for the log, which may have halted.
func askNode[Reply any](ctx context.Context, dir, command string, request any) (Reply, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, logPatience, fmt.Errorf("the log has not answered in %s; see the node's status", logPatience))
	defer cancel()
	reply, err := control.Call[Reply](ctx, dir, command, request)
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if _, missing := os.Stat(filepath.Join(dir, home.SettingsFile)); errors.Is(err, control.ErrNotRunning) && errors.Is(missing, os.ErrNotExist) {
		err = fmt.Errorf("%s is not a validator's directory, since it has no %s; on a practice network, give one such as .tallyhall/node0", dir, home.SettingsFile)
	}
	return reply, err
}

func describeOrder(o control.Order) string {
	if o.Carried {
		return fmt.Sprintf("%s %s: in force", o.Action, o.Target)
	}
	return fmt.Sprintf("%s %s: %d of the %d votes that it needs; none yet from %s", o.Action, o.Target, o.Votes, o.Needed, strings.Join(o.Missing, ", "))
}
