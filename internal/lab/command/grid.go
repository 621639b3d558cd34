package command

import (
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli"
	"github.com/tallyhall/tallyhall/internal/lab/grid"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/sim"
	"github.com/tallyhall/tallyhall/scenarios"
)

func gridCommand() *cobra.Command {
	var file, only string
	var show, asJSON bool
	overrides := scenario.Overrides{Seed: new(int64)}
	cmd := &cobra.Command{
		Use:   "grid",
		Short: "Run variations on the scenarios",
		Long: `Varies the story, the sources, the models and the committee, a thing or two at a
time, and holds each run to the limits of the scenario that it varies. It prints
a table, and exits 1 if any limit was missed. A row takes about a minute of one core.`,
		Example: "  tallyhall-lab sim grid\n  tallyhall-lab sim grid --only story/sudden --show > sudden.yaml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			all, err := loadGrid(file, only, overrides)
			if err != nil {
				return cli.BadInput(err)
			}
			if show {
				for _, s := range all {
					fmt.Fprintf(cmd.OutOrStdout(), "---\n%s", s.YAML())
				}
				return nil
			}
			return runGrid(cmd, all, asJSON)
		},
	}
	cmd.Flags().StringVar(&file, "grid", "", "read the variations from `FILE`, which is like scenarios/extra/grid.yml")
	cmd.Flags().StringVar(&only, "only", "", "run the rows whose names match `REGEXP`")
	cmd.Flags().IntVar(&overrides.Validators, "validators", 100, "the size of the network")
	cmd.Flags().Int64Var(overrides.Seed, "seed", 1, "the seed of every row")
	cmd.Flags().BoolVar(&show, "show", false, "print the scenarios, and run nothing")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print each row's whole report, in place of the table")
	return cmd
}

func loadGrid(file, only string, overrides scenario.Overrides) (chosen []*scenario.Scenario, _ error) {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return nil, fmt.Errorf("--only: %w", err)
	}
	source := scenarios.Grid
	if file != "" {
		if source, err = os.ReadFile(file); err != nil {
			return nil, err
		}
	}
	all, err := grid.Parse(source)
	if err != nil {
		return nil, err
	}
	for _, s := range all {
		if !wanted.MatchString(s.Name) {
			continue
		}
		if s, err = s.With(overrides); err != nil {
			return nil, err
		}
		chosen = append(chosen, s)
	}
	if chosen == nil {
		return nil, fmt.Errorf("no row's name matches %q; --show prints them all", only)
	}
	return chosen, nil
}

func runGrid(cmd *cobra.Command, all []*scenario.Scenario, asJSON bool) error {
	sim.TuneHeap(cmd.Context())
	out, missed := cmd.OutOrStdout(), 0
	if !asJSON {
		fmt.Fprintln(out, "| variation | p50, s | p99 of those taken, s | story p99, s | story rounds | seats | calls | fetches | undetermined | refused | missed |")
		fmt.Fprintln(out, "|---|---|---|---|---|---|---|---|---|---|---|")
	}
	err := grid.Run(cmd.Context(), all, sim.Options{LogDelay: time.Second}, func(r *report.Report) {
		if len(r.Missed) > 0 {
			missed++
		}
		if asJSON {
			_ = r.Publish(out, report.Files{PrintJSON: true}) // its misses are counted above
		} else {
			printGridRow(out, r)
		}
	})
	if err == nil && missed > 0 {
		err = fmt.Errorf("%d of %d variations missed a limit", missed, len(all))
	}
	return err
}

func printGridRow(w io.Writer, r *report.Report) {
	cell := func(format string, scale float64, v *float64) string {
		if v == nil {
			return ""
		}
		return fmt.Sprintf(format, scale**v)
	}
	fmt.Fprintf(w, "| %s |\n", strings.Join([]string{
		r.Scenario, cell("%.1f", 1, r.WaitP50), cell("%.1f", 1, r.AcknowledgedWaitP99), cell("%.1f", 1, r.StoryWaitP99), cell("%.2f", 1, r.StoryRoundsMean),
		cell("%.1f", 1, r.SeatsPerQuestion), cell("%.0f", 1, r.ModelCallsPerQuestion), cell("%.0f", 1, r.FetchesPerQuestion),
		cell("%.2f%%", 100, r.UndeterminedShare), cell("%.1f%%", 100, r.RefusedShare), strings.Join(r.Missed, ", "),
	}, " | "))
}
