package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/ballot"
)

func init() { register(groupUse, riskCommand) }

func riskCommand() *cobra.Command {
	var (
		validators, benched, committee int
		risk                           float64
		twoThirds                      bool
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
			case !(risk > 0 && risk <= ballot.OrdinaryRisk):
				return misused(cmd, fmt.Errorf("--risk must be above 0 and at most %g", ballot.OrdinaryRisk))
			}
			price := priceOf(ballot.Population{Validators: validators, Last: benched, Committee: committee}, risk, twoThirds)
			return printerOf(cmd).print(price, func() { price.tell(cmd.OutOrStdout()) })
		},
	}
	cmd.Flags().Float64Var(&risk, "risk", 1e-9, "the chance that liars get an award paid that is not owed")
	// --two-thirds shows the bars of a template with that floor, so give it for one. It is off as the floor is:
	// see [contract.Template]. Not measured, and in no journal entry.
	cmd.Flags().BoolVar(&twoThirds, "two-thirds", false, "put no bar under two thirds of its seats, instead of 60%")
	cmd.Flags().IntVar(&validators, "validators", 400, "the size of the network")
	cmd.Flags().IntVar(&benched, "benched", 0, "how many validators are benched")
	cmd.Flags().IntVar(&committee, "committee", 5, "the fewest seats that can decide anything")
	jsonFlag(cmd)
	return cmd
}

// A riskPrice is what some risk takes and gives.
type riskPrice struct {
	Validators   int        `json:"validators"`
	Liars        int        `json:"liars"`
	Risk         float64    `json:"risk"`
	Reached      float64    `json:"reached"`
	WrongNo      float64    `json:"wrong_no"`
	Undetermined float64    `json:"undetermined"`
	Plain        []riskRung `json:"ordinary_rungs"`
	Sure         []riskRung `json:"sure_rungs"`
	Split        []riskRung `json:"split_rungs"`
}

type riskRung struct {
	Seats int `json:"seats"`
	Bar   int `json:"bar"`
}

func priceOf(p ballot.Population, risk float64, twoThirds bool) riskPrice {
	strictness := ballot.Strictness{Nines: ballot.NinesOf(risk), TwoThirds: twoThirds}
	l, reach := ballot.LaddersFor(p, strictness.For(0, 0)), view.Reach(p.Validators, p.Committee, strictness)
	shown := func(l ballot.Ladder) (rungs []riskRung) {
		for _, r := range l {
			rungs = append(rungs, riskRung(r))
		}
		return rungs
	}
	return riskPrice{
		Validators: p.Validators, Liars: ballot.Liars(p.Validators), Risk: risk,
		Reached: reach.FalsePayout, WrongNo: reach.WrongNo, Undetermined: reach.Undetermined,
		Plain: shown(l.Plain), Sure: shown(l.Sure), Split: shown(l.Split),
	}
}

func (p riskPrice) tell(out io.Writer) {
	fmt.Fprintf(out, "With %d validators, of whom %d may collude, this many of the first seats must agree.\n", p.Validators, p.Liars)
	list := func(title string, rungs []riskRung) {
		const inARow = 8
		if len(rungs) > 0 {
			fmt.Fprintf(out, "\n%s:\n", title)
		}
		for row := range slices.Chunk(rungs, inARow) {
			for _, r := range row {
				fmt.Fprintf(out, "%12s", fmt.Sprintf("%d of %d", r.Bar, r.Seats))
			}
			fmt.Fprintln(out)
		}
	}
	list("For an answer that pays nothing", p.Plain)
	list(fmt.Sprintf("For an answer that pays, at risk %g", p.Risk), p.Sure)
	list("On each side, to show that validators really differ", p.Split)
	fmt.Fprintln(out, "\nThose are for a contract's first question. Its appeals and later questions share the risk, and need a few more seats to pay.")
	fmt.Fprintf(out, "\nGuarantee: an award that is not owed passes with probability at most %.2g, provided\n", p.Reached)
	fmt.Fprintln(out, "that an honest validator gives a false answer at most 5% of the time.")
	fmt.Fprintf(out, "A clear claim gets a wrong \"no\", which can be appealed, with probability at most %.2g,\n", p.WrongNo)
	fmt.Fprintf(out, "and no answer with probability at most %.2g.\n", p.Undetermined)
	if p.Reached > p.Risk {
		fmt.Fprintf(out, "This network is too small for %g.\n", p.Risk)
	}
}
