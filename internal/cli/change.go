package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

func init() { register(groupRun, changeCommand) }

func changeCommand() *cobra.Command {
	cmd := parent("change", "Change a network's validators or settings together with its other operators",
		proposeCommand(), changeJoinCommand(), changeStatusCommand(), settingsCommand(), mendCommand(), stepCommand(), closeCommand(), submitCommand())
	cmd.Long = `Change a running network through a FOLDER that all its operators can read and write.

One of them proposes the change, and each runs join, which does the rest. For a folder that
is carried by hand, step, close and submit take the same steps one at a time.
See docs/OPERATING.md.`
	return cmd
}

func proposeCommand() *cobra.Command {
	var change founding.Change
	var dir string
	var add, replace []string
	cmd := &cobra.Command{
		Use:   "propose FOLDER --dir DIR",
		Short: "Write the charter of the next epoch; the same change always gives the same",
		Long: `Write the charter of the epoch after the newest that the validator in DIR has seen, and
print its id. Each flag may be given several times.

A change that keeps the validators and their keys needs only their signatures. Any
other also gives out new shares of the seal's key.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if change.Add, err = readCards(add); err != nil {
				return err
			} else if change.Replace, err = readCards(replace); err != nil {
				return err
			}
			folder, err := founding.Propose(dir, args[0], change)
			if err != nil {
				return err
			}
			return printerOf(cmd).print(stageOf(folder, nil), func() { fmt.Fprintln(cmd.OutOrStdout(), folder.ID) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "the directory of one of the network's validators")
	flags.StringArrayVar(&add, "add", nil, "a newcomer's card")
	flags.StringSliceVar(&change.Remove, "remove", nil, "a validator that is to leave")
	flags.StringArrayVar(&replace, "replace", nil, "a new card, for the validator of the same name")
	flags.StringToStringVar(&change.Move, "move", nil, "a validator, and its new HOST:PORT")
	flags.StringToStringVar(&change.Set, "set", nil, "a setting and its new value; tallyhall change settings lists them")
	// --reshare keeps a leaked share from counting with later ones, so give it after a leak. It is off since it takes a
	// whole ceremony. Not measured; see journal/resharing.md.
	flags.BoolVar(&change.Reshare, "reshare", false, "renew the shares of the seal's key, though the validators stay the same")
	flags.StringToStringVar(&change.Admins, "admin", nil, "an application that may enrol others, and its new public key")
	flags.StringSliceVar(&change.DropAdmins, "drop-admin", nil, "an administrator that is to sign nothing more")
	jsonFlag(cmd)
	require(cmd, "dir")
	return cmd
}

func settingsCommand() *cobra.Command {
	var dir string
	cmd := dirFlag(&cobra.Command{
		Use:   "settings --dir DIR",
		Short: "List the network's settings, as of the newest epoch that the validator has seen",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			chain, _, err := h.Epochs()
			if err != nil {
				return err
			}
			values := map[string]string{}
			for name, setting := range founding.Settings(&chain.Last().Hall) {
				values[name] = fmt.Sprint(reflect.ValueOf(setting).Elem())
			}
			return printerOf(cmd).print(values, func() {
				for _, name := range slices.Sorted(maps.Keys(values)) {
					fmt.Fprintf(cmd.OutOrStdout(), "%s=%s\n", name, values[name])
				}
			})
		},
	}, &dir)
	jsonFlag(cmd)
	return cmd
}

func onChange(cmd *cobra.Command, run func(printer, *founding.Folder) error) *cobra.Command {
	return onFolder(cmd, func(p printer, folder *founding.Folder) error {
		if folder.Change == nil {
			return errors.New("this folder holds a founding; see: tallyhall found")
		}
		return run(p, folder)
	})
}

func changeStatusCommand() *cobra.Command {
	return onChange(&cobra.Command{
		Use:   "status FOLDER",
		Short: "Say all that a change would do, check its ceremony so far, and say who is awaited; anyone can",
	}, func(p printer, folder *founding.Folder) error {
		var missing map[string]string
		if folder.Round() != founding.Done {
			_, missing = folder.Gather()
		}
		if !p.json {
			describeChange(p.out, folder.Ceremony)
		}
		return stageOf(folder, missing).print(p)
	})
}

// describeChange compares the two epochs, and so cannot leave out a thing that the charter does.
func describeChange(w io.Writer, c *founding.Ceremony) {
	before, after := c.History.Chain.Last(), c.Draft
	explain.Printf(w, "Epoch %d of the network %s (%s) would:", after.Number, c.History.Name, c.History.Network())
	for v := range record.Validator(len(after.Validators)) {
		name, now := founding.NameOf(after, v), after.Validators[v]
		switch {
		case !before.Has(v) && after.Has(v):
			explain.Printf(w, "  add %s as validator %d: %s", name, v, describeValidator(after, v))
		case before.Has(v) && !after.Has(v):
			explain.Printf(w, "  remove %s, validator %d: %s", name, v, describeValidator(before, v))
		case before.Has(v) && !before.Holds(v, now.Key):
			explain.Printf(w, "  replace the keys of %s, validator %d", name, v)
			explain.Printf(w, "    from: %s", describeValidator(before, v))
			explain.Printf(w, "    to:   %s", describeValidator(after, v))
		case before.Has(v) && before.Validators[v].Addr != now.Addr:
			explain.Printf(w, "  move %s from %s to %s", name, before.Validators[v].Addr, now.Addr)
		}
	}
	were, are := founding.Settings(&before.Hall), founding.Settings(&after.Hall)
	for _, name := range slices.Sorted(maps.Keys(are)) {
		if was, is := reflect.ValueOf(were[name]).Elem(), reflect.ValueOf(are[name]).Elem(); !was.Equal(is) {
			explain.Printf(w, "  set %s from %v to %v", name, was, is)
		}
	}
	describeAdmins(w, before.Hall.Applications, after.Hall.Applications)
	if c.Change.Reshares() {
		fmt.Fprintln(w, "  give every validator a new share of the seal's key, which stays the same")
	}
	fmt.Fprintf(w, "There would be %d validators, where there are %d. The log would need %d of them, and any %d could seal.\n",
		after.Size(), before.Size(), after.Supermajority(), seal.Threshold(after.Size()))
	runs := map[string]int{}
	for _, v := range after.Members() {
		runs[after.Hall.Members[v].Operator]++
	}
	for _, operator := range slices.Sorted(maps.Keys(runs)) {
		if operator != "" && 3*runs[operator] >= after.Size() {
			explain.Printf(w, "Warning: %s would run %d of them, enough to halt the network.", operator, runs[operator])
		}
	}
	warnOfOutage(w, c)
	fmt.Fprintln(w)
}

func describeAdmins(w io.Writer, before, after []record.Application) {
	for _, app := range before {
		if !slices.ContainsFunc(after, func(a record.Application) bool { return a.Name == app.Name }) {
			explain.Printf(w, "  revoke the key of the administrator %q", app.Name)
		}
	}
	for _, app := range after {
		if !slices.ContainsFunc(before, func(a record.Application) bool { return reflect.DeepEqual(a, app) }) {
			explain.Printf(w, "  let the key %x, and no other, act as the application %q and enrol others", app.Key, app.Name)
		}
	}
}

func describeValidator(e *epoch.Epoch, v record.Validator) string {
	member, validator := e.Hall.Members[v], e.Validators[v]
	return fmt.Sprintf("run by %s at %s, with a model of the family %s and the key %x", member.Operator, validator.Addr, member.Family, validator.Key)
}

func submitCommand() *cobra.Command {
	var nodes []string
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "submit FOLDER --node URL",
		Short: "By hand: give a signed change to a node, and wait until its epoch has begun; anyone can",
	}
	cmd.Flags().StringSliceVar(&nodes, "node", nil, "the URL of a node that is staying")
	cmd.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "when to give up")
	require(cmd, "node")
	return onChange(cmd, func(p printer, folder *founding.Folder) error {
		if folder.Round() != founding.Done {
			return fmt.Errorf("the change is not signed yet: the round %q is open", folder.Round())
		}
		c, err := client.New(client.Config{Nodes: nodes, Network: folder.Conclusion().Network.String(), PublicKey: folder.Conclusion().PublicKey.String()})
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), timeout, fmt.Errorf("gave up after %s; it is safe to submit it again", timeout))
		defer cancel()
		if _, err := c.HandIn(ctx, folder.Document()); err != nil {
			return withExitCode(err)
		}
		return p.print(stageOf(folder, nil), func() { fmt.Fprintf(p.out, "Epoch %d has begun.\n", folder.Change.Epoch) })
	})
}
