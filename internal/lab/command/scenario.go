package command

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// scenarioFlags are what bench and sim share.
type scenarioFlags struct {
	file      string
	overrides scenario.Overrides
	seed      int64
	history   string
	files     report.Files

	cmd *cobra.Command
}

func (f *scenarioFlags) register(cmd *cobra.Command) {
	f.registerInputs(cmd)
	registerReportFlags(cmd, &f.files)
	cmd.Flags().StringVar(&f.history, "history", "", "write every client request and reply to `FILE`, one JSON object a line")
}

// registerInputs adds only the flags that say what is run.
func (f *scenarioFlags) registerInputs(cmd *cobra.Command) {
	f.cmd = cmd
	flags := cmd.Flags()
	flags.StringVar(&f.file, "scenario", "", "the scenario's `FILE`; see scenarios/README.md")
	flags.IntVar(&f.overrides.Validators, "validators", 0, "run at this size, with the same work for each validator")
	flags.Float64Var(&f.overrides.Rate, "rate", 0, "scale the traffic to this many questions a second")
	flags.DurationVar(&f.overrides.Duration, "duration", 0, "stop the arrivals after this long")
	flags.Int64Var(&f.seed, "seed", 0, "use this seed in place of the scenario's")
}

// registerReplace is for the commands that know of a change of validators, which sim does not.
func (f *scenarioFlags) registerReplace(cmd *cobra.Command) {
	// --replace tests a change of validators under load, so give it after work on epochs. It is off since the scenarios' limits
	// suppose none. journal/membership.md has such a run; there is no gain to measure.
	cmd.Flags().Float64Var(&f.overrides.Replaced, "replace", 0, "replace this `SHARE` of the validators with newcomers, a third of the way through")
}

func registerReportFlags(cmd *cobra.Command, files *report.Files) {
	cmd.Flags().StringVar(&files.JSON, "report", "", "write the report to `FILE`, as JSON")
	cmd.Flags().StringVar(&files.HTML, "html", "", "write the report to `FILE`, as one self-contained page")
	cmd.Flags().BoolVar(&files.PrintJSON, "json", false, "print the report as JSON")
	cmd.Flags().Var(&files.Stretches, "stretches", "also report on these seconds by themselves, as in 0-20,35-60")
}

// load reads the scenario and applies the overrides. Bad input exits with 2,
// so that a script can tell it from a run that missed a limit.
func (f *scenarioFlags) load() (*scenario.Scenario, error) {
	if f.file == "" {
		return nil, cli.BadInput(errors.New("name a scenario, as in --scenario scenarios/smoke.yaml"))
	}
	if f.cmd.Flags().Changed("seed") {
		f.overrides.Seed = &f.seed
	}
	s, err := scenario.ReadFile(f.file)
	if err == nil {
		s, err = s.With(f.overrides)
	}
	if err != nil {
		return nil, cli.BadInput(err)
	}
	return s, nil
}

// openHistory returns a nil History if none was asked for. Call finish when the run is over.
func (f *scenarioFlags) openHistory() (history *check.History, finish func() error, err error) {
	if f.history == "" {
		return nil, func() error { return nil }, nil
	}
	file, err := os.Create(f.history)
	if err != nil {
		return nil, nil, err
	}
	history = check.NewHistory(file)
	return history, func() error { return errors.Join(history.Flush(), file.Close()) }, nil
}
