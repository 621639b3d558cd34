package command

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/lab/swarm"
)

func swarmCommand() *cobra.Command {
	var from int64
	var count int
	var reports string
	var show, asJSON bool
	cmd := &cobra.Command{
		Use:   "swarm",
		Short: "Run scenarios drawn at random",
		Long: `Draws a whole scenario from each number: 4 to 40 validators, over 500 questions,
and always some faults. A run fails on a violation, a panic, a loss paid twice or
short, more cheaters paid than the network's published risk allows, or far too
many wrong or undetermined answers even with the default pages and models. It is
then printed with the commands that replay it.`,
		Example: "  tallyhall-lab sim swarm --from 1 --count 300\n  tallyhall-lab sim swarm --from 42 --count 1 --show",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			tally := swarmTally{out: cmd.OutOrStdout(), reports: json.NewEncoder(io.Discard), missed: map[string]int{}}
			if show {
				for i := range int64(count) {
					fmt.Fprint(tally.out, swarm.Draw(from+i).Replay())
				}
				return nil
			}
			if asJSON {
				tally.out, tally.reports = cmd.ErrOrStderr(), json.NewEncoder(cmd.OutOrStdout())
			}
			if reports != "" {
				file, failed := os.Create(reports)
				if failed != nil {
					return failed
				}
				defer func() { err = errors.Join(err, file.Close()) }()
				tally.reports = json.NewEncoder(file)
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(400) // each run is small
			}
			err = swarm.Run(cmd.Context(), from, count, tally.add)
			return errors.Join(err, tally.conclude())
		},
	}
	cmd.Flags().Int64Var(&from, "from", 1, "the first number")
	cmd.Flags().IntVar(&count, "count", 100, "how many numbers")
	cmd.Flags().StringVar(&reports, "reports", "", "write each scenario with its report to `FILE`, as a line of JSON")
	cmd.Flags().BoolVar(&show, "show", false, "print the scenarios, and run nothing")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print what --reports would write")
	cmd.MarkFlagsMutuallyExclusive("json", "reports", "show")
	return cmd
}

type swarmTally struct {
	out     io.Writer
	reports *json.Encoder
	err     error // from writing them

	runs, failed, questions int
	missed                  map[string]int // runs, by limit
}

func (t *swarmTally) add(r swarm.Result) {
	t.runs++
	if r.Failure != nil {
		t.failed++
		fmt.Fprintf(t.out, "FAILED %s: %v\n%s\n", r.Scenario.Name, r.Failure, r.Replay())
	}
	if r.Report != nil {
		t.questions += r.Report.Questions
		for _, key := range r.Report.Missed {
			t.missed[key]++
		}
		r.Report.Timeline = nil
		if err := t.reports.Encode(r); err != nil {
			t.err = err
		}
	}
	if t.runs%1000 == 0 {
		fmt.Fprintf(t.out, "%d runs so far, and %d failed\n", t.runs, t.failed)
	}
}

func (t *swarmTally) conclude() error {
	for _, key := range slices.Sorted(maps.Keys(t.missed)) {
		fmt.Fprintf(t.out, "%6d runs missed the default limit on %s\n", t.missed[key], key)
	}
	fmt.Fprintf(t.out, "%d runs, %d questions, %d failed\n", t.runs, t.questions, t.failed)
	if t.failed > 0 {
		return errors.Join(t.err, fmt.Errorf("%d runs failed", t.failed))
	}
	return t.err
}
