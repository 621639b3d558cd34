package cli

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

func init() { register(groupUse, riskCommand) }

func riskCommand() *cobra.Command {
	var (
		validators, benched, committee int
		strictness                     ballot.Strictness
	)
	cmd := &cobra.Command{
		Use:   "risk",
		Short: "Say what a contract's risk level costs in seats, and what it guarantees",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case validators < 4 || validators > 4096:
				return misused(cmd, errors.New("--validators must be from 4 to 4096"))
			case benched < 0 || benched > ballot.Liars(validators):
				return misused(cmd, fmt.Errorf("--benched must be from 0 to %d, under a third", ballot.Liars(validators)))
			case committee < 1:
				return misused(cmd, errors.New("--committee must be at least 1"))
			case !(strictness.Risk > 0 && strictness.Risk <= ballot.OrdinaryRisk):
				return misused(cmd, fmt.Errorf("--risk must be above 0 and at most %g", ballot.OrdinaryRisk))
			}
			price := priceOf(ballot.PopulationOf(validators, benched, committee), strictness)
			return printerOf(cmd).print(price, func() { price.tell(cmd.OutOrStdout()) })
		},
	}
	cmd.Flags().Float64Var(&strictness.Risk, "risk", 1e-9, "the chance that liars get a false payout past its audit")
	cmd.Flags().BoolVar(&strictness.TwoThirds, "two-thirds", false, "put no bar under two thirds of its seats, instead of 60%")
	cmd.Flags().IntVar(&validators, "validators", 400, "the size of the network")
	cmd.Flags().IntVar(&benched, "benched", 0, "how many validators are benched")
	cmd.Flags().IntVar(&committee, "committee", 5, "seats on the first rung")
	jsonFlag(cmd)
	return cmd
}

// A riskPrice is what an audit at some risk takes and gives.
type riskPrice struct {
	Validators int        `json:"validators"`
	Liars      int        `json:"liars"`
	Risk       float64    `json:"risk"`
	Reached    float64    `json:"reached"`
	Seats      int        `json:"usual_seats"`
	Rungs      []riskRung `json:"rungs"`
}

type riskRung struct {
	Seats  int     `json:"seats"`
	Pass   int     `json:"pass"`
	Fall   int     `json:"fall"`
	Chance float64 `json:"liars_chance"`
}

func priceOf(p ballot.Population, strictness ballot.Strictness) riskPrice {
	table := ballot.NewTable(p)
	ladder := table.Ladder(strictness)
	price := riskPrice{
		Validators: p.Everyone + 1, Liars: p.Liars, Risk: strictness.Risk, Reached: table.Bound(ladder),
		Seats: ballot.Forecast{Miss: ballot.UsualMiss, Caution: ballot.Careful}.Next(ladder, nil),
	}
	for _, r := range ladder {
		price.Rungs = append(price.Rungs, riskRung{r.Seats, r.Pass, r.Fall, table.Chance(r)})
	}
	return price
}

func (p riskPrice) tell(out io.Writer) {
	fmt.Fprintf(out, "An audit at risk %g, with %d validators of whom %d may collude:\n\n", p.Risk, p.Validators, p.Liars)
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "seats\tto pass\tto fall\tliars pass it\t")
	bar := func(n int) any {
		if n == 0 {
			return "-"
		}
		return n
	}
	for _, r := range p.Rungs {
		fmt.Fprintf(table, "%d\t%v\t%v\t%.2g\t\n", r.Seats, bar(r.Pass), bar(r.Fall), r.Chance)
	}
	table.Flush()
	fmt.Fprintf(out, "\nCost: each outcome that pays usually takes %d seats more than one that does not.\n", p.Seats)
	fmt.Fprintf(out, "Guarantee: a false proposal passes with probability at most %.2g, provided that\n", p.Reached)
	fmt.Fprintln(out, "an honest validator endorses one at most 5% of the time.")
	if p.Reached > p.Risk {
		fmt.Fprintf(out, "This network is too small for %g: even asking everyone risks %.2g.\n", p.Risk, p.Rungs[len(p.Rungs)-1].Chance)
	}
}
