package command

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli"
	"github.com/tallyhall/tallyhall/internal/lab/bench"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/node/heap"
)

type benchFlags struct {
	scenarioFlags
	options        bench.Options
	start, records string
}

func benchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench --scenario FILE",
		Short: "Run a scenario on real validator processes, check it, and report",
		Long: `Run a scenario on real validator processes, check it, and report.
It exits with 1 if the run misses one of the scenario's limits.

To use many machines, run the same command on each, with --hosts, --start, --out
and its own --shard. Then gather their files for bench merge. See docs/BENCHMARKS.md.`,
		Example: `  tallyhall-lab bench --scenario scenarios/smoke.yaml
  tallyhall-lab bench --scenario scenarios/peak.yaml --validators 40 --html peak.html`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.register(cmd)
	f.registerReplace(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.records, "records", "", "write every vote record to `FILE`, one JSON object a line")
	flags.StringVar(&f.options.Dir, "dir", "", "keep the validators' logs and disks in `DIR`, which must be new")
	// --profile shows where a real validator's time goes, so give it when one is slow. It is off since it opens a port that
	// asks for no key. Not measured; the nearest entry is journal/node-cpu.md.
	flags.StringVar(&f.options.Profile, "profile", "", "have this machine's first validator serve Go's profiler at `HOST:PORT`")
	flags.StringSliceVar(&f.options.Hosts, "hosts", nil, "the `NAMES` of all machines, separated by commas")
	flags.IntVar(&f.options.Shard, "shard", 0, "this machine's index in --hosts, from 0")
	flags.IntSliceVar(&f.options.Bare, "bare", nil, "the `SHARDS` that carry no clients; one that is killed resumes when its command is run again")
	flags.DurationVar(&f.options.Recovery, "recovery", bench.RecoveryLimit, "how long to wait at the end for a validator that is behind")
	flags.IntVar(&f.options.Port, "port", 7000, "with --hosts, the first port; each validator of the network takes three")
	flags.StringVar(&f.start, "start", "", "the `TIME` of the first arrivals, in Unix seconds or RFC 3339")
	// --early spares rented machines the slack in --start: 100 were ready in 12 to 18 s, where a safe --start allows a minute or
	// more. It is off since faults that are planned from outside beforehand need to know time zero. Turn it on for any other run,
	// or plan them once the shards have printed that. See journal/measuring-at-400.md.
	flags.BoolVar(&f.options.Early, "early", false, "begin before --start, as soon as every machine is ready")
	// --outside-faults keeps the checker from calling it a violation when a question gives up on a fault that was real. It is 0 since
	// the scenario names all the others. Give it when you cut links or power yourself. See journal/cost-of-the-lab.md.
	flags.DurationVar(&f.options.Outside, "outside-faults", 0, "for how long, in all, you will cut links or power yourself")
	flags.StringVar(&f.options.Out, "out", "", "write this shard's part to `DIR`, for bench merge")
	cmd.AddCommand(benchMergeCommand())
	return cmd
}

func (f *benchFlags) run(cmd *cobra.Command) (err error) {
	o := f.options
	if o.Scenario, err = f.load(); err != nil {
		return err
	}
	if o.Start, err = parseStart(f.start); err != nil {
		return cli.BadInput(err)
	}
	onlyPart := o.Out != "" && reflect.ValueOf(f.files).IsZero()
	if len(o.Hosts) > 1 && !onlyPart {
		return cli.BadInput(errors.New("a shard writes only its part: give it --out, and give --report and --html to bench merge"))
	}
	o.Progress = cmd.ErrOrStderr()
	if f.records != "" {
		file, err := os.Create(f.records)
		if err != nil {
			return err
		}
		defer file.Close()
		o.Records = file
	}
	var finishHistory func() error
	if o.History, finishHistory, err = f.openHistory(); err != nil {
		return err
	}

	heap.Tune(cmd.Context(), heap.NodeGrowth, heap.NodeLimit)
	part, err := bench.Run(cmd.Context(), o)
	if err := errors.Join(err, finishHistory()); err != nil {
		return err
	}
	if part.Shards > 1 {
		part.Findings.Verdict.Print(cmd.OutOrStdout())
		fmt.Fprintf(cmd.OutOrStdout(), "shard %d of %d is in %s: %d questions, %d violations so far\n",
			part.Shard, part.Shards, o.Out, len(part.Summaries), part.Findings.Verdict.Total())
		return nil
	}
	r, err := bench.Merge([]*bench.Part{part}, 0)
	if err != nil {
		return err
	}
	return r.Publish(cmd.OutOrStdout(), f.files)
}

func parseStart(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start %q is neither Unix seconds nor a time like 2030-01-02T15:04:05Z", text)
	}
	return start, nil
}

func benchMergeCommand() *cobra.Command {
	var files report.Files
	var allowance time.Duration
	cmd := &cobra.Command{
		Use:   "merge DIR...",
		Short: "Make one report of the parts that the machines of a run wrote",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			parts, err := bench.Load(dirs...)
			if err != nil {
				return cli.BadInput(err)
			}
			r, err := bench.Merge(parts, allowance)
			if err != nil {
				return cli.BadInput(err)
			}
			return r.Publish(cmd.OutOrStdout(), files)
		},
	}
	registerReportFlags(cmd, &files)
	cmd.Flags().DurationVar(&allowance, "clock-allowance", bench.DefaultClockAllowance, "how far the clocks of two machines may differ")
	return cmd
}
