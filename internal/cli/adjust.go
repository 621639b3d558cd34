package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, adjustCommand) }

func adjustCommand() *cobra.Command {
	var reason string
	var wait waitFlag
	var alike, dryRun bool
	cmd := online(&cobra.Command{
		Use:   "adjust ID ANSWER",
		Short: "As a policy's adjuster, rule on a claim that is unresolved",
		Long: `ANSWER gives the facts, as JSON with the fields of the template's answer. The policy works out the sum, and pays no loss twice.
The ruling is a new question, which both sides can appeal. Each unresolved claim takes one, and one more once a date is signed.

The loss counts for all the time that the claim could be about, whatever date you give it.
So it is not paid beside another loss in that time, unless both sides sign its date: see questions date.

With --alike, the answer also goes to each of that payer's unresolved claims that asked the same
of the same sources, within an hour of it. After any failure, run it again.`,
		Example: `  tallyhall questions --to-rule --app surveyor --key-file surveyor.key
  tallyhall adjust 3f9c… '{"closed": true, "began": "2027-01-04", "hours": 53}' \
    --reason "From the harbour master's log." --app surveyor --key-file surveyor.key`,
		Args: cobra.ExactArgs(2),
	}, func(ctx context.Context, s session, args []string) error {
		answer, err := jsonArgument("ANSWER", args[1])
		switch {
		case err != nil:
			return err
		case alike:
			return s.adjustAlike(ctx, args[0], answer, reason, dryRun)
		case dryRun:
			return exitError{exitUsage, errors.New("--dry-run lists what --alike picks; give both")}
		}
		q, err := s.Adjust(ctx, args[0], answer, client.WithStatement(reason))
		if client.ErrorCode(err) == client.CodeKeyReused {
			return exitError{exitRefused, fmt.Errorf("that claim has had another ruling; see tallyhall explain %s", args[0])}
		} else if err != nil {
			return err
		}
		return s.show(ctx, q, wait)
	})
	flags := cmd.Flags()
	flags.StringVar(&reason, "reason", "", "why, for the parties to read; it stays off the log")
	flags.BoolVar(&alike, "alike", false, "also rule on the unresolved claims that asked the same")
	flags.BoolVar(&dryRun, "dry-run", false, "list those that --alike picks, and rule on none")
	wait.register(cmd)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if alike && flags.Changed("wait") {
			return misused(cmd, errors.New("--alike does not wait for its rulings; leave out --wait, and follow them with tallyhall events"))
		}
		return nil
	}
	withoutTimeout(cmd)
	return cmd
}

func adjusterCommand() *cobra.Command {
	var name string
	var remove bool
	cmd := &cobra.Command{
		Use:   "adjuster [ID]",
		Short: "Name, replace or remove the adjuster of a policy, or of many",
		Long: `An adjuster is an enrolled application, which may read a policy and rule on its unresolved claims.
If the policy has a holder or askers, the payer's command only proposes. Each of them consents by running the same command.`,
		Example: "  tallyhall contract adjuster kessa-port --name surveyor\n  tallyhall contract adjuster --template port_closure --name surveyor",
	}
	cmd.Flags().StringVar(&name, "name", "", "the application that is to be the adjuster")
	cmd.Flags().BoolVar(&remove, "none", false, "leave the policy with no adjuster")
	cmd.MarkFlagsOneRequired("name", "none")
	cmd.MarkFlagsMutuallyExclusive("name", "none")
	return revising(cmd, func([]byte) client.PolicyChange {
		return client.PolicyChange{Move: &client.Move{Adjuster: &name, Propose: true}}
	})
}

func dateCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "date ID BEGAN",
		Short: "Sign when the loss behind an unresolved claim began, for its adjuster",
		Long: `BEGAN is a time in RFC 3339, or a day. A ruling then counts for that date alone, and so can be paid beside the policy's other losses.
The payer runs this first. The holder and each of the askers then run the same. If the date is wrong, the loss can be paid twice.`,
		Example: "  tallyhall questions date 3f9c… 2027-01-04T06:00:00Z",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, s session, args []string) error {
		claim, err := s.Get(ctx, args[0])
		if err != nil {
			return err
		}
		loss := &client.LossDate{Claim: claim.ID, Began: args[1]}
		if err := s.Move(ctx, claim.Contract, rand.Text(), client.Move{Loss: loss, Propose: true}); err != nil {
			return err
		}
		policy, err := s.Contract(ctx, claim.Contract)
		if err != nil {
			return fmt.Errorf("the date is signed, but the policy cannot be read: %w", err)
		}
		waiting := []string{}
		if p := policy.Proposed; p != nil && p.Move.Loss != nil && *p.Move.Loss == *loss {
			waiting = slices.Clone(p.Waiting)
		}
		return s.print(map[string]any{"claim": claim.ID, "began": loss.Began, "waiting": waiting}, func() {
			if len(waiting) == 0 {
				explain.Printf(s.out, "All have signed the date %s, so the adjuster can rule.", loss.Began)
			} else {
				explain.Printf(s.out, "The date %s waits for %d more to sign%s", loss.Began, len(waiting), someIDs(waiting))
			}
		})
	})
}

// proposalText says what a move that waits for consent would do.
func proposalText(p *client.ProposedMove) string {
	switch move := p.Move; {
	case p.Holder != "":
		return "that the holder's rights go to the key " + p.Holder
	case move.Loss != nil:
		return fmt.Sprintf("that the loss behind claim %s began at %s", move.Loss.Claim, move.Loss.Began)
	case move.Adjuster != nil:
		return "that the adjuster be " + cmp.Or(*move.Adjuster, "nobody")
	default:
		return fmt.Sprintf("a move --to %s --earlier %s %s", move.Template, move.Earlier, move.Params)
	}
}

// tellAdjustment says where an unresolved claim stands with its adjuster. It is only a hint, so it says nothing if that cannot be read.
func (s session) tellAdjustment(ctx context.Context, id string) {
	switch stands, err := s.Adjustment(ctx, id); {
	case err != nil:
	case stands.Ruling != "":
		explain.Printf(s.out, "\nIt has had a ruling: tallyhall explain %s", stands.Ruling)
	case stands.Awaits && stands.Adjuster != "":
		explain.Printf(s.out, "\nIts adjuster, %s, can rule on it: tallyhall adjust %s ANSWER", stands.Adjuster, id)
	}
}
