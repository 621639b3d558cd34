package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupRun, validatorsCommand) }

func validatorsCommand() *cobra.Command {
	var month string
	var asCSV bool
	var dissenter int
	cmd := &cobra.Command{
		Use:   "validators",
		Short: "Show each validator's seats, dissents, absences and tokens for a month",
		Long: `Validators shows what each one did in a month of UTC, as the log has it.
Pay by TOKENS: its votes, at the middle of what the others reported for a vote.
REPORTED is its own word, and has no part in that.`,
		Example: "  tallyhall validators\n  tallyhall validators --month 2026-12 --csv > december.csv\n  tallyhall validators --dissents 3",
		Args:    cobra.NoArgs,
	}
	online(cmd, func(ctx context.Context, s session, _ []string) error {
		if cmd.Flags().Changed("dissents") {
			return s.dissents(ctx, dissenter, month)
		}
		sheet, err := s.Timesheet(ctx, month)
		if err != nil {
			return err
		} else if asCSV {
			return sheet.WriteCSV(s.out)
		}
		return s.print(sheet, func() { tellTimesheet(s.printer, sheet) })
	})
	cmd.Flags().StringVar(&month, "month", "", "like 2026-12 (default the present one)")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	cmd.Flags().IntVar(&dissenter, "dissents", 0, "list the latest dissents of the validator with this index instead")
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	cmd.MarkFlagsMutuallyExclusive("csv", "dissents")
	return cmd
}

func tellTimesheet(p printer, sheet *client.Timesheet) {
	switch since := sheet.Since.Format(time.RFC3339); {
	case sheet.Since.IsZero():
		explain.Printf(p.out, "%s has no figures: the network counted no block in it", sheet.Month)
		return
	case sheet.Closed:
		explain.Printf(p.out, "%s, closed; counted from %s", sheet.Month, since)
	default:
		explain.Printf(p.out, "%s so far; counted from %s", sheet.Month, since)
	}
	header := []string{"INDEX", "NAME", "OPERATOR", "SEATS", "VOTES", "DISSENTS", "ABSENCES", "TOKENS IN", "TOKENS OUT", "REPORTED IN", "REPORTED OUT"}
	_ = table(p, each(sheet.Validators), header, func(w client.Work) []any { // It only prints.
		return []any{w.Index, w.Name, w.Operator, w.Seats, w.Votes, w.Dissents, w.Absences, w.Tokens.Input, w.Tokens.Output, w.Reported.Input, w.Reported.Output}
	})
}

func (s session) dissents(ctx context.Context, validator int, month string) error {
	list, err := s.Dissents(ctx, validator, month)
	if err != nil {
		return err
	}
	return s.print(list, func() {
		explain.Printf(s.out, "dissents of validator %d: the latest %d of %d", validator, len(list.Dissents), list.Count)
		_ = table(s.printer, each(list.Dissents), []string{"AT", "HEARING", "CONTRACT", "QUESTION"}, func(d client.Dissent) []any { // It only prints.
			return []any{d.At, d.Hearing, d.Contract, d.Question}
		})
	})
}
