package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

func init() { register(groupUse, contractCommand) }

func contractCommand() *cobra.Command {
	cmd := parent("contract", "Write, try and publish templates; make, change and watch policies",
		contractNewCommand(), contractLintCommand(), contractTryCommand(), contractBacktestCommand(), contractSchemaCommand(),
		contractPublishCommand(), contractCreateCommand(), contractImportCommand(), contractShowCommand(), contractListCommand(), contractTemplatesCommand())
	cmd.AddCommand(policyCommands()...)
	return cmd
}

func contractPublishCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:     "publish FILE...",
		Short:   "Publish templates",
		Example: "  tallyhall contract publish examples/flight_delay.yaml",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, s session, files []string) error {
		for _, file := range files {
			source, err := readInput(file)
			if err != nil {
				return err
			}
			template, err := s.Publish(ctx, source)
			if err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
			err = s.print(template, func() {
				explain.Printf(s.out, "published %s", template.Name)
				for _, warning := range template.Warnings {
					explain.Printf(s.out, "  warning: %s", warning)
				}
				explain.Printf(s.out, "  %s", template.Capacity)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func contractCreateCommand() *cobra.Command {
	var one client.Policy
	var from, every, metadata string
	cmd := &cobra.Command{
		Use:   "create TEMPLATE[@VERSION] {ID PARAMS | --from FILE}",
		Short: "Make contracts from a published template",
		Example: `  tallyhall contract create port_closure orvik-port '{"place": "orvik",
    "sites": ["http://harbour-times.example", "http://coast-herald.example", "http://daily-wire-service.example"],
    "threshold_hours": 24, "payout": 5000, "cover": 20000}'
  tallyhall contract create port_closure --from policies.json`,
		Args: func(_ *cobra.Command, args []string) error {
			if from == "" && len(args) != 3 || from != "" && len(args) != 1 {
				return errors.New("give a template, and then either an id and parameters or --from")
			}
			return nil
		},
	}
	online(cmd, func(ctx context.Context, s session, args []string) (err error) {
		if every != "" {
			one.Watch = &client.Schedule{Every: every}
		}
		if metadata != "" {
			one.Metadata, err = jsonArgument("--metadata", metadata)
			if err != nil {
				return err
			}
		}
		var policies []client.Policy
		if from != "" {
			policies, err = readPolicies(from)
		} else {
			one.ID = args[1]
			one.Params, err = jsonArgument("PARAMS", args[2])
		}
		if err != nil {
			return err
		}
		err = orAsMoments(cmd, func() error {
			if from == "" {
				policies = []client.Policy{one}
			}
			return s.Create(ctx, args[0], policies...)
		})
		if err != nil {
			if left, ok := errors.AsType[*client.LoadError](err); ok {
				return errors.Join(err, s.printLoad(left))
			}
			return err
		}
		return s.print(map[string]int{"created": len(policies)}, func() {
			defer s.mentionNewer(ctx, args[0])
			if len(policies) == 1 {
				explain.Printf(s.out, "created %s", policies[0].ID)
			} else {
				explain.Printf(s.out, "created %d contracts", len(policies))
			}
		})
	})
	cmd.Flags().StringVar(&from, "from", "", `a JSON array of {"id": …, "params": {…}}, or - for standard input`)
	cmd.Flags().StringSliceVar(&one.Askers, "asker", nil, "another application that may ask and appeal")
	cmd.Flags().StringSliceVar(&one.Appellants, "appellant", nil, "another application that may only appeal")
	cmd.Flags().StringVar(&one.Adjuster, "adjuster", "", "an application on neither side, which may rule on its unresolved claims")
	cmd.Flags().StringVar(&one.Holder, "holder", "", "the public key of a holder, who may read, ask and appeal; see token holder")
	// --public lets anyone check the contract's answers with no key, as a market's traders must. It is off since
	// claims are private. Not measured; the nearest entry is journal/access.md.
	cmd.Flags().BoolVar(&one.Public, "public", false, "let anyone read it and its questions")
	cmd.Flags().StringVar(&one.Currency, "currency", "", "of its amounts, such as EUR")
	cmd.Flags().StringVar(&metadata, "metadata", "", "a JSON object of your own, which comes back with each of its questions")
	policyFlags(cmd, &one, &every)
	for _, name := range []string{"asker", "appellant", "adjuster", "holder", "public", "currency", "metadata"} {
		cmd.MarkFlagsMutuallyExclusive("from", name)
	}
	return cmd
}

// printLoad lists what a load that failed has left in force, or may have.
func (s session) printLoad(left *client.LoadError) error {
	lists := map[string]any{"created": len(left.Made), "made": append([]string{}, left.Made...), "in_doubt": append([]string{}, left.InDoubt...)}
	return s.print(lists, func() {
		for _, id := range left.Made {
			explain.Printf(s.out, "created %s", id)
		}
		for _, id := range left.InDoubt {
			explain.Printf(s.out, "may have created %s", id)
		}
	})
}

// mentionNewer is for those who take a bare name to mean the newest version.
func (s session) mentionNewer(ctx context.Context, name string) {
	if t, err := s.Template(ctx, name); err == nil && len(t.Versions) > 0 {
		if newest := t.Versions[len(t.Versions)-1]; newest != t.Name {
			explain.Printf(s.out, "  note: the terms are those of %s; the newest version is %s", t.Name, newest)
		}
	}
}

func readPolicies(file string) (policies []client.Policy, err error) {
	data, err := readJSON(file)
	if err != nil {
		return nil, err
	}
	var rows []json.RawMessage
	if err := json.Unmarshal(data, &rows); err != nil {
		return nil, fmt.Errorf("%s is not a JSON array of policies: %w; for CSV, use `tallyhall contract import`", file, err)
	}
	policies = make([]client.Policy, len(rows))
	for i, row := range rows {
		if err := strictjson.Unmarshal(row, &policies[i]); err != nil {
			return nil, fmt.Errorf("%s: contracts[%d] is not a policy, so none was made: %w", file, i, err)
		}
	}
	return policies, nil
}

func contractShowCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "show ID",
		Short: "Show a contract's terms and state",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error { return s.showContract(ctx, args[0]) })
}

func (s session) showContract(ctx context.Context, id string) error {
	c, err := s.Contract(ctx, id)
	if err != nil {
		return err
	}
	return s.print(c, func() {
		explain.Printf(s.out, "%s, made by %s from %s", c.ID, c.Owner, c.Template)
		explain.Printf(s.out, "params    %s", c.Params)
		explain.Printf(s.out, "state     %s", c.State)
		if c.Currency != "" {
			explain.Printf(s.out, "currency  %s", c.Currency)
		}
		if c.Metadata != nil {
			explain.Printf(s.out, "metadata  %s", c.Metadata)
		}
		s.showLife(c)
		s.showParties(c)
		explain.Printf(s.out, "accepted  %d", c.Positions)
		if len(c.Docket) > 0 {
			explain.Printf(s.out, "waiting   %s", strings.Join(c.Docket, " "))
		}
	})
}

func (s session) showParties(c *client.Contract) {
	if c.Holder != "" {
		explain.Printf(s.out, "holder    %s", c.Holder)
	}
	if len(c.Askers) > 0 {
		explain.Printf(s.out, "may ask   %s", strings.Join(c.Askers, " "))
	}
	if c.Adjuster != "" {
		explain.Printf(s.out, "adjuster  %s", c.Adjuster)
	}
	if len(c.Appellants) > 0 {
		explain.Printf(s.out, "appellant %s", strings.Join(c.Appellants, " "))
	}
	if c.Public {
		explain.Printf(s.out, "public    anyone may read it")
	}
}
