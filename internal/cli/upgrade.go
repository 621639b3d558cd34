package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/upgrade"
)

func init() { register(groupRun, upgradeCommand) }

const stopAgain = "Nothing has been changed. Start the old program again at every validator, with its API closed to applications: " +
	"set api in settings.json to a spare port on 127.0.0.1. Let the network go quiet, and stop it just after its next checkpoint. Then use a new folder. See docs/UPGRADING.md"

func upgradeCommand() *cobra.Command {
	var dir string
	var dryRun bool
	var run upgrade.Run
	cmd := dirFlag(&cobra.Command{
		Use:   "upgrade [FOLDER] --dir DIR",
		Short: "With the other operators, carry a stopped network to this release's rules",
		Long: `Upgrade converts the data of an earlier release. The network keeps its id, key and heights, and
its applications, policies, results and open questions. Over two thirds of the validators must take part.

First, every operator runs "emergency close network" with the old program. Wait for a checkpoint,
and stop every node. A network of rules 1 to 3 needs the steps in docs/reference/old-releases.md.
Then run this with a new FOLDER that all the operators share. It refuses if anything happened after that checkpoint.
It can be killed and run again, and leaves the old data whole. A validator that was down runs it
later, with the same FOLDER, or one that holds a copy of another's upgrade.json.

--dry-run needs no FOLDER, and works beside a running node. docs/UPGRADING.md has every step.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if !dryRun && len(args) == 0 {
				return misused(cmd, errors.New("name the folder that the operators share, or give --dry-run"))
			}
			if run.Home, err = home.Load(dir); err != nil {
				return err
			}
			run.Say = func(format string, args ...any) { explain.Printf(cmd.ErrOrStderr(), format, args...) }
			if dryRun {
				err = tryUpgrade(cmd, &run)
			} else {
				run.Folder = args[0]
				err = doUpgrade(cmd, &run)
			}
			switch {
			case errors.Is(err, upgrade.ErrCurrent):
				return printerOf(cmd).print(map[string]bool{"current": true}, func() { fmt.Fprintf(cmd.OutOrStdout(), "There is nothing to do: %v.\n", err) })
			case errors.Is(err, upgrade.ErrNotQuiet):
				return fmt.Errorf("%w\n%s", err, stopAgain)
			}
			return err
		},
	}, &dir)
	// --dry-run shows what an upgrade would do. It is off since it upgrades nothing: give it well before the day. Not measured; see journal/upgrade.md.
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "convert a copy, list the policies that need their owners' attention, and change nothing")
	// --without lets an upgrade go on while some are away. It names nobody by default, since each must then be upgraded
	// by itself: give it once you cannot reach them. Not measured; see journal/upgrade.md.
	cmd.Flags().IntSliceVar(&run.Without, "without", nil, "numbers of validators that are down, and will join afterward")
	jsonFlag(cmd)
	return cmd
}

func doUpgrade(cmd *cobra.Command, run *upgrade.Run) error {
	certificate, report, err := run.Do(cmd.Context())
	if err != nil {
		return err
	}
	p, linked := printerOf(cmd), upgrade.OldLinkedData(run.Home)
	return p.print(map[string]any{"height": certificate.Height(), "rules": certificate.Rules, "old_data": upgrade.OldData(run.Home), "old_linked_data": linked, "report": report}, func() {
		if report != nil {
			describeBook(p.out, report)
			if report.Closed {
				fmt.Fprintln(p.out, "Once the network runs, open it: tallyhall emergency open network")
			}
			listNames(p.out, "Once the network runs, resume these applications", report.Suspended)
			listNames(p.out, "Once the network runs, release these policies", report.Quarantined)
		}
		fmt.Fprintf(p.out, "Upgraded: the log goes on after block %d, under version %d of the rules. Start the node with this program.\n"+
			"The old data is whole in %s. Remove that once the network is working.\n", certificate.Height(), certificate.Rules, upgrade.OldData(run.Home))
		listNames(p.out, "It has links to other disks, where the new data now lies beside the old. Remove these with it", linked)
	})
}

func tryUpgrade(cmd *cobra.Command, run *upgrade.Run) error {
	report, err := run.Try(cmd.Context())
	if err != nil {
		return err
	}
	p := printerOf(cmd)
	return p.print(report, func() {
		describeBook(p.out, report)
		if report.Running || report.NotQuiet != "" {
			if report.MustClose() {
				fmt.Fprintln(p.out, "Before the stop, close the network with the old program: emergency close network")
			} else if !report.Closed {
				listNames(p.out, "Before the stop, suspend these applications", report.Unsuspended)
			}
			listNames(p.out, "These policies have hearings under way, and may need a quarantine", report.BeingHeard)
			listNames(p.out, "Before you close the APIs, quarantine these policies, or their answers may become final while nobody can appeal", report.Closing)
		}
		if report.NotQuiet != "" {
			fmt.Fprintf(p.out, "An upgrade would be refused, since %s.\n", report.NotQuiet)
		} else if !report.Running {
			fmt.Fprintln(p.out, "The node stopped quietly, and can be upgraded.")
		}
		fmt.Fprintln(p.out, "This was a dry run, and nothing has been changed.")
	})
}

func describeBook(w io.Writer, r *upgrade.Report) {
	fmt.Fprintf(w, "The checkpoint of block %d has %d applications, %d templates, %d policies, and %d pending and %d accepted questions.\n",
		r.Checkpoint, r.Applications, r.Templates, r.Policies, r.Pending, r.Accepted)
	policies := map[string][]string{} // by what is wrong with them
	for _, c := range r.Concerns {
		policy := c.Policy + " of " + c.Owner
		if c.HasClaimants {
			policy += ", which has claimants"
		}
		note := func(applies bool, heading, more string) {
			if applies {
				policies[heading] = append(policies[heading], policy+more)
			}
		}
		note(c.NeedsMove != "", fmt.Sprintf("These need a move from %s, and get no answer until then: %s", c.Template, c.NeedsMove), "")
		note(c.Fault != "", fmt.Sprintf("These should be moved from %s: %s", c.Template, c.Fault), "")
		for _, notice := range c.Mended {
			note(true, notice, "")
		}
		note(c.Owed > 0, "These are owed arrears, which no result will pay", fmt.Sprint(": ", c.Owed))
		note(c.MayBeOwed, "These may be owed more, which only a question under the old rules can work out", "")
		note(c.OwedMore > 0, "These owe more by the new rules than they have paid. The next claims bring it, even repeated ones", fmt.Sprint(": ", c.OwedMore))
		note(c.PaidMore > 0, "These have paid more than they owe by the new rules. Nothing is taken back, but it counts against their earlier losses and their limit", fmt.Sprint(": ", c.PaidMore))
		note(c.MovedThePast, "A move changed the limit or the aggregate deductible of these after their cover had begun. The newest now counts for the whole time", "")
	}
	for _, heading := range slices.Sorted(maps.Keys(policies)) {
		fmt.Fprintf(w, "%s.\n  %s\n", explain.Safe(heading), strings.Join(policies[heading], "\n  "))
	}
}

func listNames(w io.Writer, what string, names []string) {
	if len(names) > 0 {
		fmt.Fprintf(w, "%s: %s\n", what, strings.Join(names, " "))
	}
}
