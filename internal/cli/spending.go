package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/lab/trial"
)

// priceFlags takes the user's prices, since only validators know what their providers charge.
func priceFlags(cmd *cobra.Command, price *trial.Price) {
	cmd.Flags().Float64Var(&price.Input, "input-price", 0, "of a million tokens sent to a model, in any currency")
	cmd.Flags().Float64Var(&price.Output, "output-price", 0, "of a million tokens in its replies")
}

func checkPrice(price trial.Price) error {
	if !(min(price.Input, price.Output) >= 0) || math.IsInf(price.Input+price.Output, 0) {
		return errors.New("a price is a number, and not a negative one")
	}
	return nil
}

func appSpendingCommand() *cobra.Command {
	var price trial.Price
	cmd := online(&cobra.Command{
		Use:     "spending",
		Short:   "Show the tokens that validators have spent for you, and your cap",
		Example: "  tallyhall app spending --input-price 1 --output-price 5",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		if err := checkPrice(price); err != nil {
			return BadInput(err)
		}
		spent, err := s.Spending(ctx)
		if err != nil {
			return err
		}
		return s.print(spent, func() { tellSpending(s.printer, spent, price) })
	})
	priceFlags(cmd, &price)
	return cmd
}

func tellSpending(p printer, spent *client.Spending, price trial.Price) {
	type period struct {
		name string
		client.Tokens
		limit uint64
	}
	periods := []period{{"today", spent.Today, spent.Cap.Daily}, {"this month", spent.Month, spent.Cap.Monthly}, {"last month", spent.LastMonth, 0}, {"in all", spent.Total, 0}}
	_ = table(p, each(periods), []string{"WHEN", "INPUT", "OUTPUT", "CAP", "COST"}, func(row period) []any { // It only prints.
		limit, cost := "", ""
		if row.limit > 0 {
			limit = fmt.Sprint(row.limit)
		}
		if price != (trial.Price{}) {
			cost = trial.Money(price.Of(float64(row.Input), float64(row.Output)))
		}
		return []any{row.name, row.Input, row.Output, limit, cost}
	})
	if !spent.CappedUntil.IsZero() {
		explain.Printf(p.out, "new questions are refused until %s, unless you raise the cap", spent.CappedUntil.Format(time.RFC3339))
	}
}

func appCapCommand() *cobra.Command {
	var limit client.Cap
	var none bool
	cmd := online(&cobra.Command{
		Use:   "cap",
		Short: "Limit the tokens that you spend in a day or a month",
		Long: `Cap replaces the application's limits. At either, its new questions are refused until
the day or the month ends, in UTC. Questions that were acknowledged go on, and so do
appeals, holders' claims and watches, so the bill can still grow.`,
		Example: "  tallyhall app cap --daily 5000000 --monthly 100000000\n  tallyhall app cap --none",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		if none != (limit.Daily == 0 && limit.Monthly == 0) {
			return BadInput(errors.New("give --daily or --monthly a number of tokens above 0, or else give --none"))
		}
		if err := s.SetCap(ctx, limit); err != nil {
			return err
		}
		spent, err := s.Spending(ctx)
		if err != nil {
			return err
		}
		return s.print(spent, func() { tellSpending(s.printer, spent, trial.Price{}) })
	})
	flags := cmd.Flags()
	// A cap bounds the bill. There is none by default, since it refuses claims: set one if you have a
	// budget. Not measured; see journal/counting-tokens.md.
	flags.Uint64Var(&limit.Daily, "daily", 0, "tokens in a day, input and output together")
	flags.Uint64Var(&limit.Monthly, "monthly", 0, "tokens in a calendar month")
	// --pause-watches makes the cap hold for watches too. It is off since a missed incident falls on the holder: turn it on
	// if the budget matters more. Not measured; see journal/counting-tokens.md.
	flags.BoolVar(&limit.PauseWatches, "pause-watches", false, "at the cap, stop watches from checking too")
	flags.BoolVar(&none, "none", false, "remove the cap")
	return cmd
}
