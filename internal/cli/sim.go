package cli

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/sim"
)

func init() { register(groupLab, simCommand) }

func simCommand() *cobra.Command {
	var file, rules, history, profile string
	var ov scenario.Overrides
	var seed int64
	var files report.Files
	var o sim.Options
	cmd := &cobra.Command{
		Use:   "sim --scenario FILE",
		Short: "Run a scenario in simulated time",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := scenario.ReadFile(file)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("seed") {
				ov.Seed = &seed
			}
			if s, err = s.With(ov); err != nil {
				return err
			}
			if o.Rules, err = hall.RulesNamed(rules); err != nil {
				return err
			}
			if history != "" {
				f, err := os.Create(history)
				if err != nil {
					return err
				}
				defer f.Close()
				o.History = check.NewHistory(f)
			}
			if profile != "" {
				f, _ := os.Create(profile)
				pprof.StartCPUProfile(f)
				defer pprof.StopCPUProfile()
			}
			if cmd.Flags().Changed("slowest") {
				o.Explain = cmd.OutOrStdout()
			}
			debug.SetGCPercent(200)
			r, err := sim.Run(cmd.Context(), s, o)
			if err != nil {
				return err
			}
			err = errors.Join(o.History.Flush(), r.Publish(cmd.OutOrStdout(), files))
			if err != nil {
				words := []string{"tallyhall sim"}
				cmd.Flags().Visit(func(f *pflag.Flag) { words = append(words, fmt.Sprintf("--%s %s", f.Name, f.Value)) })
				fmt.Fprintln(cmd.OutOrStdout(), "To replay:", strings.Join(words, " "))
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringVar(&file, "scenario", "", "")
	f.StringVar(&rules, "rules", hall.DefaultRules, "")
	f.StringVar(&history, "history", "", "")
	f.StringVar(&profile, "cpuprofile", "", "")
	f.StringVar(&files.JSON, "report", "", "")
	f.StringVar(&files.HTML, "html", "", "")
	f.IntVar(&ov.Validators, "validators", 0, "")
	f.Float64Var(&ov.Rate, "rate", 0, "")
	f.DurationVar(&ov.Duration, "duration", 0, "")
	f.Int64Var(&seed, "seed", 0, "")
	f.DurationVar(&o.LogDelay, "log-delay", time.Second, "")
	f.IntVar(&o.Slowest, "slowest", 0, "")
	return cmd
}
