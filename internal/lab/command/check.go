package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/cli"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

type checkFlags struct {
	scenarioFlags
	records string
	nodes   []string
	timeout time.Duration
}

func checkCommand() *cobra.Command {
	var f checkFlags
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Check a client history and the vote record against the promises",
		Long: `Check a client history and the vote record against the promises.
It prints the evidence for each violation, and exits with 1 if there is one.

The record comes from a file, or from running nodes, which are then also compared.
Name the scenario, with the flags that it was run with, to tell the checker who lied
and to have the payouts replayed.
To read private records from nodes, set $TALLYHALL_TOKEN.`,
		Example: `  tallyhall-lab check --scenario scenarios/smoke.yaml --history history.jsonl --records records.jsonl
  tallyhall-lab check --node http://127.0.0.1:7400 --node http://127.0.0.1:7401`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
			defer cancel()
			verdict, questions, err := f.run(ctx)
			if err != nil {
				return cli.BadInput(err)
			}

			err = printResult(cmd, map[string]any{"questions": questions, "violations": verdict.Total(), "verdict": verdict}, func() {
				verdict.Print(cmd.OutOrStdout())
				fmt.Fprintf(cmd.OutOrStdout(), "questions %d\nviolations %d\n", questions, verdict.Total())
			})
			if verdict.Total() > 0 {
				return errors.New("a promise was broken")
			}
			return err
		},
	}
	f.registerInputs(cmd)
	f.registerReplace(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.history, "history", "", "the `FILE` of client requests and replies")
	flags.StringVar(&f.records, "records", "", "the `FILE` of vote records, as bench --records writes it")
	flags.StringSliceVar(&f.nodes, "node", nil, "the `URL` of an honest node; the first gives the records, as $TALLYHALL_TOKEN may read them")
	flags.DurationVar(&f.timeout, "timeout", 5*time.Minute, "how long the nodes have to answer")
	flags.Bool("json", false, "print JSON")
	cmd.MarkFlagsOneRequired("records", "node")
	cmd.MarkFlagsMutuallyExclusive("records", "node")
	return cmd
}

func (f *checkFlags) run(ctx context.Context) (verdict check.Verdict, questions int, err error) {
	setup, nodes, err := f.setup(ctx)
	if err != nil {
		return verdict, 0, err
	}
	checker, last := check.New(setup), time.Duration(0)
	observe := func(e *check.Event) {
		last = max(last, e.Got)
		checker.Observe(*e)
	}
	err = errors.Join(eachLine(f.history, observe), eachLine(f.records, func(d *dossier.Dossier) { checker.Served(d) }))
	if err == nil && nodes != nil {
		fetcher, began := &check.Fetcher{Nodes: nodes.From(0), Lean: f.file != ""}, time.Now()
		witness := check.Witness{Record: fetcher.Fetch, Now: func() time.Duration { return last + time.Since(began) }}
		every := make([]int, len(f.nodes))
		for i := range every {
			every[i] = i
		}
		err = checker.Audit(ctx, nodes, every, client.Results, witness)
	}
	if err != nil {
		return verdict, 0, err
	}
	findings := checker.Findings()
	if nodes != nil && len(findings.Outcomes) == 0 {
		return verdict, 0, errors.New("the nodes showed no result, so nothing was checked; to read private ones, set $TALLYHALL_TOKEN")
	}
	return check.Conclude(setup, findings), len(findings.Outcomes), nil
}

// setup returns no client if no node was named.
func (f *checkFlags) setup(ctx context.Context) (setup check.Setup, nodes *client.Client, err error) {
	if f.file != "" || len(f.nodes) == 0 {
		s, err := f.load()
		if err != nil {
			return setup, nil, err
		}
		setup = check.SetupFor(s, traffic.New(s, world.New(s)))
	}
	if len(f.nodes) == 0 {
		return setup, nil, nil
	}
	nodes, err = client.New(client.Config{Nodes: f.nodes, Token: os.Getenv("TALLYHALL_TOKEN")})
	if err != nil {
		return setup, nil, err
	}
	status, err := nodes.StatusAt(ctx, 0)
	if err == nil {
		setup.MaxRounds = status.MaxRounds
	}
	return setup, nodes, err
}

// eachLine skips a file that was not named.
func eachLine[T any](name string, use func(*T)) error {
	if name == "" {
		return nil
	}
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := check.EachLine(file, use); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
