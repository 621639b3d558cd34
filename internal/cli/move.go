package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// idsShown is how many policies of each kind a change of many names. --json has them all.
const idsShown = 10

func moveCommand() *cobra.Command {
	var move client.Move
	cmd := &cobra.Command{
		Use:   "move [ID] [PARAMS]",
		Short: "Give a policy, or many, another template or other sources",
		Long: `The policy keeps its id, its state and its paid incidents, and its watch follows it.
An incident that began before the move can still be claimed under the old template and sources.
A claimant consents to a proposed move by running the same command.`,
		Example: `  tallyhall contract move kessa-port --to port_closure@2
  tallyhall contract move --template port_closure --to port_closure@2 --dry-run
  tallyhall contract move --where '{"port": "kessa"}' '{"sites": ["https://a.example", "https://b.example"]}'`,
	}
	cmd.Flags().StringVar(&move.Template, "to", "", "the template to move to, as NAME@VERSION (default the one that it has)")
	cmd.Flags().StringVar(&move.Earlier, "earlier", "", "for incidents that have begun: offer the new edition beside the old (default), keep only the old, or replace it")
	cmd.Flags().StringVar(&move.Holder, "holder", "", "a new public key for the holder, in place of any other change; see token holder")
	cmd.Flags().BoolVar(&move.Propose, "propose", false, "where the claimant must consent, propose the move and do not refuse it")
	return revising(cmd, func(params []byte) client.PolicyChange {
		move.Params = params
		return client.PolicyChange{Move: &move}
	})
}

func retireCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:     "retire TEMPLATE",
		Short:   "Stop new policies on a version of a template, for good",
		Long:    "Policies that have it go on, and can be amended and renewed. None can be made from it, or moved to it.",
		Example: "  tallyhall contract retire port_closure@1",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		if err := s.Retire(ctx, args[0]); err != nil {
			return err
		}
		return s.print(map[string]string{"retired": args[0]}, func() { explain.Printf(s.out, "%s is retired.", args[0]) })
	})
}

// A selection is the policies that a command changes: one by its id, or those that a filter picks.
type selection struct {
	client.PolicyFilter
	where               string
	dryRun, skipRefused bool
}

func (sel *selection) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&sel.Template, "template", "", "in place of an ID: your policies that have this version of a template")
	f.StringVar(&sel.Prefix, "prefix", "", "in place of an ID: your policies whose ids begin so")
	f.StringVar(&sel.where, "where", "", "in place of an ID: your policies whose params have these values, as JSON")
	f.BoolVar(&sel.dryRun, "dry-run", false, "say what would change, and change nothing")
	f.BoolVar(&sel.skipRefused, "skip-refused", false, "if some policies are refused, change the others")
}

// read takes the ID from a command's arguments unless there is a filter, and returns the params that are left.
func (sel *selection) read(args []string) (params []byte, err error) {
	filtered := sel.Template+sel.Prefix+sel.where != ""
	named := len(args) > 0 && !strings.ContainsAny(args[0], "{@") && args[0] != "-"
	switch {
	case filtered && named:
		return nil, BadInput(errors.New("give an ID or a filter, not both: --template picks the policies that have it, and a move names its new one with --to"))
	case filtered && len(args) > 1:
		return nil, BadInput(errors.New("with a filter, give PARAMS alone"))
	case !filtered && !named:
		return nil, BadInput(errors.New("give a policy's ID, or pick policies with --template, --prefix or --where"))
	case named:
		sel.ID, args = args[0], args[1:]
	}
	if sel.where != "" {
		sel.Params, err = jsonArgument("--where", sel.where)
	}
	if err == nil && len(args) > 0 {
		params, err = jsonArgument("PARAMS", args[0])
	}
	return params, err
}

func (s session) changeAll(ctx context.Context, sel *selection, change client.PolicyChange) (err error) {
	change.Filter = sel.PolicyFilter
	var found *client.ChangeCheck
	if sel.dryRun {
		found, err = s.CheckChange(ctx, change)
	} else {
		found, err = s.ChangeAll(ctx, change, sel.skipRefused)
	}
	if found == nil {
		return err
	}
	stopped := len(found.Refused) > 0 && !sel.skipRefused
	if err := s.print(found, func() { s.showChange(found, !sel.dryRun && !stopped) }); err != nil {
		return err
	}
	switch {
	case stopped:
		return exitError{exitRefused, fmt.Errorf("nothing was changed; mend the change, or leave out the %d refused with --skip-refused", len(found.Refused))}
	case len(found.Changed)+len(found.Proposed)+len(found.Refused)+found.Unchanged == 0:
		return errors.New("none of your policies matches, so nothing was changed")
	}
	return nil
}

func (s session) showChange(found *client.ChangeCheck, made bool) {
	changed, proposed := "would change", "would wait for the claimant's consent"
	if made {
		changed, proposed = "changed", "wait for the claimant's consent"
	}
	explain.Printf(s.out, "%d %s%s", len(found.Changed), changed, someIDs(found.Changed))
	if len(found.Proposed) > 0 {
		explain.Printf(s.out, "%d %s%s", len(found.Proposed), proposed, someIDs(found.Proposed))
	}
	if found.Unchanged > 0 {
		explain.Printf(s.out, "%d had the change already", found.Unchanged)
	}
	if len(found.Refused) > 0 {
		explain.Printf(s.out, "%d refused:", len(found.Refused))
	}
	for _, refused := range found.Refused[:min(len(found.Refused), idsShown)] {
		explain.Printf(s.out, "  %s", refused.Problem.Detail)
	}
}

func someIDs(ids []string) string {
	switch {
	case len(ids) == 0:
		return ""
	case len(ids) > idsShown:
		return someIDs(ids[:idsShown]) + " and more"
	}
	return ": " + strings.Join(ids, ", ")
}
