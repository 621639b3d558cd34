package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, questionsCommand, eventsCommand) }

const pageSize = 1000

func questionsCommand() *cobra.Command {
	var filter client.Filter
	var asCSV, totals bool
	var limit int
	cmd := online(&cobra.Command{
		Use:   "questions",
		Short: "List questions, add them up, or export them as CSV",
		Long: `Questions lists the open questions and then the ended ones, each newest first.
A list is a node's word; show, events and verify check proofs.

It has those on your own contracts, and those that you asked. For the rest of a
contract that names you or is public, give --contract, or --owner, which may be '*'.`,
		Example: `  tallyhall questions --outcome unresolved
  tallyhall questions --owner acme --paid --ended-after 2027-01-04 --ended-before 2027-01-05 --csv > payouts.csv
  tallyhall questions --owner acme --template port_closure --totals`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		if totals {
			return s.totals(ctx, filter)
		}
		filter.PageSize = pageSize
		questions := atMost(limit, s.Questions(ctx, filter))
		if asCSV {
			return s.csv(questions)
		}
		return table(s.printer, questions, []string{"KEY", "CONTRACT", "STATUS", "OUTCOME", "AWARD", "PAID", "ASKED", "ID"}, func(q client.Question) []any {
			return []any{q.Key, q.Contract, q.Status, cmp.Or(q.Outcome, "-"), explain.Money(q.Award, q.Currency), explain.Money(q.Paid, q.Currency), q.AskedAt, q.ID}
		})
	})
	filterFlags(cmd, &filter)
	cmd.Flags().IntVar(&limit, "limit", 0, "the most to print (default all)")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	cmd.Flags().BoolVar(&totals, "totals", false, "print counts and sums instead")
	cmd.MarkFlagsMutuallyExclusive("csv", "totals")
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	cmd.AddCommand(retryCommand(), dateCommand())
	return cmd
}

func filterFlags(cmd *cobra.Command, filter *client.Filter) {
	f := cmd.Flags()
	f.StringVar(&filter.Contract, "contract", "", "only on this contract")
	f.StringVar(&filter.Template, "template", "", "only on contracts of this template")
	f.StringVar(&filter.Owner, "owner", "", "only on this application's contracts, or * for all that you may read")
	f.StringVar(&filter.App, "asker", "", "only those that this application asked")
	f.StringVar(&filter.Key, "key", "", "only those asked under this key, by anyone")
	f.StringVar((*string)(&filter.Status), "status", "", "pending, accepted, final, undetermined, open or ended")
	f.StringVar((*string)(&filter.Outcome), "outcome", "", "awarded, denied or unresolved; or inconclusive, for those that were too early or whose sources conflict")
	f.StringVar(&filter.Cause, "cause", "", "only those that are undetermined for this cause, such as fault or disagreement")
	f.BoolVar(&filter.ToRule, "to-rule", false, "only the unresolved claims that await their adjuster's ruling")
	f.BoolVar(&filter.ToRetry, "to-retry", false, "only the unresolved claims that neither you nor their asker has retried")
	f.BoolVar(&filter.Named, "named", false, "also those on any contract that names you, which anyone can make")
	f.BoolVar(&filter.Disputed, "disputed", false, "only those under appeal")
	f.BoolVar(&filter.Parked, "parked", false, "only those that wait for pages, models or votes")
	f.BoolVar(&filter.Paid, "paid", false, "only those that have paid something")
	formats := []string{time.DateOnly, time.RFC3339}
	f.TimeVar(&filter.AskedAfter, "asked-after", time.Time{}, formats, "a day (UTC) or an RFC 3339 time, which is included")
	f.TimeVar(&filter.AskedBefore, "asked-before", time.Time{}, formats, "a day or a time, which is left out")
	f.TimeVar(&filter.EndedAfter, "ended-after", time.Time{}, formats, "a day or a time, which is included")
	f.TimeVar(&filter.EndedBefore, "ended-before", time.Time{}, formats, "a day or a time, which is left out")
	f.TimeVar(&filter.AppealableBefore, "appealable-before", time.Time{}, formats, "only those whose last window for appeals ends before then")
}

func (s session) totals(ctx context.Context, filter client.Filter) error {
	t, err := s.Totals(ctx, filter)
	if err != nil {
		return err
	}
	return s.print(t, func() {
		explain.Printf(s.out, "questions  %d (%d pending, %d accepted, %d final, %d undetermined)", t.Count, t.Pending, t.Accepted, t.Final, t.Undetermined)
		explain.Printf(s.out, "disputed   %d", t.Disputed)
		explain.Printf(s.out, "parked     %d", t.Parked)
		if len(t.Currencies) == 0 || t.Awarded.Sign() > 0 {
			explain.Printf(s.out, "awarded    %d", t.Awarded)
			explain.Printf(s.out, "paid       %d", t.Paid)
		}
		for _, currency := range slices.Sorted(maps.Keys(t.Currencies)) {
			explain.Printf(s.out, "awarded    %d %s", t.Currencies[currency].Awarded, currency)
			explain.Printf(s.out, "paid       %d %s", t.Currencies[currency].Paid, currency)
		}
		explain.Printf(s.out, "tokens     %d in, %d out", t.Tokens.Input, t.Tokens.Output)
	})
}

func (s session) csv(questions iter.Seq2[client.Question, error]) error {
	out := csv.NewWriter(s.out)
	_ = out.Write(strings.Split(client.CSVHeader, ",")) // Error reports it.
	for q, err := range questions {
		if err == nil {
			err = out.Write(q.CSV())
		}
		if err != nil {
			return err
		}
	}
	out.Flush()
	return out.Error()
}

func eventsCommand() *cobra.Command {
	var after string
	var types []string
	var limit int
	cmd := online(&cobra.Command{
		Use:     "events",
		Short:   "Follow the events on your contracts, checking each result's proof",
		Example: "  tallyhall events\n  tallyhall events --after 0 --type final,undetermined --json",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		for e, err := range atMost(limit, s.Events(ctx, after, eventTypes(types)...)) {
			if err == nil {
				err = s.print(e, func() {
					if e.MissedAfter != "" {
						explain.Printf(s.out, "A node lacks some events here, none of them a result. Ask again with --after %s later.", e.MissedAfter)
					}
					explain.Printf(s.out, "%s  %s  %s on %s: %s", e.ID, e.Type, e.Question.Key, e.Question.Contract, explain.Status(&e.Question))
				})
			}
			if err != nil && (ctx.Err() == nil || errors.Is(context.Cause(ctx), errGaveUp)) {
				return err
			}
		}
		return nil
	})
	cmd.Flags().StringVar(&after, "after", "now", "the id of the event to start after; 0 for all")
	cmd.Flags().IntVar(&limit, "limit", 0, "stop after so many (default never)")
	typeFlag(cmd, &types)
	withoutTimeout(cmd)
	return cmd
}

func typeFlag(cmd *cobra.Command, types *[]string) {
	cmd.Flags().StringSliceVar(types, "type", nil, "accepted, appealed, upheld, overturned, parked, final or undetermined (default all)")
}

func eventTypes(names []string) (types []client.EventType) {
	for _, name := range names {
		types = append(types, client.EventType("question."+strings.TrimPrefix(name, "question.")))
	}
	return types
}

func contractListCommand() *cobra.Command {
	filter := client.ContractFilter{PageSize: pageSize}
	var limit int
	cmd := online(&cobra.Command{
		Use:   "list",
		Short: "List contracts, by id",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		return table(s.printer, atMost(limit, s.Contracts(ctx, filter)), []string{"ID", "TEMPLATE", "OWNER", "ACCEPTED", "STATE"}, func(c client.Contract) []any {
			return []any{c.ID, c.Template, c.Owner, c.Positions, string(c.State)}
		})
	})
	cmd.Flags().StringVar(&filter.Template, "template", "", "only of this template")
	cmd.Flags().StringVar(&filter.Owner, "owner", "", "only this application's, or * for all that you may read")
	cmd.Flags().StringVar(&filter.Prefix, "prefix", "", "only those whose id starts so")
	cmd.Flags().IntVar(&limit, "limit", 0, "the most to print (default all)")
	return cmd
}

func contractTemplatesCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "templates",
		Short: "List every version of every published template",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		return table(s.printer, s.Templates(ctx), []string{"NAME", "OWNER", "DIGEST"}, func(t client.TemplateSummary) []any {
			return []any{t.Name, t.Owner, t.Digest}
		})
	})
}
