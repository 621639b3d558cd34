package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, webhookCommand) }

func webhookCommand() *cobra.Command {
	return parent("webhook", "Have a node post the events on your contracts to a URL",
		webhookSetCommand(), webhookListCommand(), webhookReplayCommand(), webhookRemoveCommand())
}

// atOneNode completes a command about webhooks, each of which lives at one node.
func atOneNode(cmd *cobra.Command, run func(ctx context.Context, s session, node int, args []string) error) *cobra.Command {
	var r remote
	var node, validator int
	cmd.Flags().IntVar(&node, "at", 0, "which of the nodes, counting from 0")
	cmd.Flags().IntVar(&validator, "validator", 0, "with --node, that node's number among the validators, as its operator or the founders give it")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if named := len(r.config.Nodes) > 0; named != cmd.Flags().Changed("validator") {
			return misused(cmd, errors.New("--node and --validator go together, so that no node can pass the call on to another"))
		}
		if node >= 0 && node < len(r.config.Nodes) {
			r.config.Validators = map[string]int{r.config.Nodes[node]: validator}
		}
		return nil
	}
	return r.online(cmd, func(ctx context.Context, s session, args []string) error {
		if node < 0 || node >= s.NodeCount() {
			return misused(cmd, fmt.Errorf("--at is from 0 to %d", s.NodeCount()-1))
		}
		return run(ctx, s, node, args)
	})
}

func webhookSetCommand() *cobra.Command {
	var hook client.Webhook
	var types []string
	cmd := atOneNode(&cobra.Command{
		Use:   "set NAME URL",
		Short: "Add or change a webhook, and print its secret",
		Long: `Set adds a webhook or changes one. Deliveries are signed with the secret in
$TALLYHALL_WEBHOOK_SECRET, or else with a new one. Set it at two nodes, with the
same secret, to outlast the loss of one. While you change secrets, put the earlier
one in $TALLYHALL_WEBHOOK_OLD_SECRET, and deliveries have both signatures.

Setting a webhook again replaces all of its settings, so repeat --type and --payer.`,
		Example: "  tallyhall webhook set books https://insurer.example/hooks/tallyhall --type final,undetermined",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, s session, node int, args []string) error {
		hook.Name, hook.URL, hook.Types = args[0], args[1], eventTypes(types)
		hook.Secret = cmp.Or(os.Getenv("TALLYHALL_WEBHOOK_SECRET"), client.NewWebhookSecret())
		hook.OldSecret = os.Getenv("TALLYHALL_WEBHOOK_OLD_SECRET")
		if _, err := s.SetWebhookAt(ctx, node, hook); err != nil {
			if status := client.StatusCode(err); status/100 != 4 { // Nothing else would ever show a new secret.
				err = fmt.Errorf("%w; if it was set, it has a secret that was not shown, so run this again", err)
			}
			return err
		}
		return s.print(hook, func() { explain.Printf(s.out, "set %s, with the secret %s", hook.Name, hook.Secret) })
	})
	cmd.Flags().StringSliceVar(&hook.Payers, "payer", nil, "another application whose events to send too, on its contracts that name you")
	cmd.Flags().StringVar(&hook.After, "after", "now", "the id of the event that a new webhook starts after; 0 for all")
	typeFlag(cmd, &types)
	return cmd
}

func webhookListCommand() *cobra.Command {
	return atOneNode(&cobra.Command{
		Use:   "list",
		Short: "List a node's webhooks, and how far each has got",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s session, node int, _ []string) error {
		hooks, err := s.WebhooksAt(ctx, node)
		if err != nil {
			return err
		}
		return table(s.printer, each(hooks), []string{"NAME", "URL", "THROUGH", "EVENTS", "TROUBLE"}, func(w client.WebhookStatus) []any {
			trouble := ""
			if w.Trouble != nil {
				trouble = fmt.Sprintf("%s (%d times)", w.Trouble.Last, w.Trouble.Failures)
			}
			var types []string
			for _, t := range w.Types {
				types = append(types, strings.TrimPrefix(string(t), "question."))
			}
			return []any{w.Name, w.URL, w.Through, cmp.Or(strings.Join(types, ","), "all"), trouble}
		})
	})
}

func webhookReplayCommand() *cobra.Command {
	return atOneNode(&cobra.Command{
		Use:   "replay NAME AFTER",
		Short: "Send again every event after the one with this id; 0 for all",
		Args:  cobra.ExactArgs(2),
	}, func(ctx context.Context, s session, node int, args []string) error {
		hook, err := s.ReplayWebhookAt(ctx, node, args[0], args[1])
		if err != nil {
			return err
		}
		return s.print(hook, func() { explain.Printf(s.out, "%s starts again after %s", hook.Name, args[1]) })
	})
}

func webhookRemoveCommand() *cobra.Command {
	return atOneNode(&cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a webhook",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, node int, args []string) error {
		if err := s.RemoveWebhookAt(ctx, node, args[0]); err != nil {
			return err
		}
		return s.print(map[string]string{"removed": args[0]}, func() { explain.Printf(s.out, "removed %s", args[0]) })
	})
}
