package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, statementsCommand) }

func statementsCommand() *cobra.Command {
	return parent("statements", "Read or erase what the parties wrote about a question", statementsShowCommand(), statementsEraseCommand())
}

func statementsShowCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "show ID",
		Short: "Show a question's statement and the reasons for its appeals",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		statements, err := s.Statements(ctx, args[0])
		if err != nil {
			return err
		}
		return table(s.printer, each(statements), []string{"FILED", "BY", "KIND", "TEXT"}, func(t client.Statement) []any {
			return []any{t.FiledAt, t.App, t.Kind, cmp.Or(t.Text, "("+t.Status+")")}
		})
	})
}

func statementsEraseCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "erase ID",
		Short: "Have them destroyed for good: all if the contract is yours, and otherwise your own",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		q, err := s.Get(ctx, args[0])
		if err != nil {
			return err
		}
		if err := s.Erase(ctx, q.Contract, q.ID); err != nil {
			return err
		}
		return s.print(map[string]string{"erased": q.ID}, func() {
			explain.Printf(s.out, "the order to erase is on the log; the result and its proof stand")
		})
	})
}
