package command

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/lab/bench"
	"github.com/tallyhall/tallyhall/internal/lab/liar/hooks"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/heap"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// labNodeCommand is how bench runs the validators that lie or have a wrong clock.
func labNodeCommand() *cobra.Command {
	var dir, file, skews, startFile string
	cmd := &cobra.Command{
		Use:    "lab-node --dir DIR --start-file FILE (--scenario FILE | --skews JSON)",
		Short:  "Run one validator in the role that a scenario gives it",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			role, err := roleOf(h, file, skews, hooks.Since(startFile))
			if err != nil {
				return err
			}
			heap.TuneNode(cmd.Context(), len(h.Genesis.Validators), h.Settings.Pprof != "")
			return node.Run(cmd.Context(), h, role)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the validator's directory")
	cmd.Flags().StringVar(&file, "scenario", "", "for a liar, the scenario, at the size of the network")
	cmd.Flags().StringVar(&skews, "skews", "", "for an honest validator, when its clock is wrong, and by how much")
	cmd.Flags().StringVar(&startFile, "start-file", "", "where the scenario's time 0 will be written, in Unix milliseconds")
	cmd.MarkFlagsOneRequired("scenario", "skews")
	cmd.MarkFlagsMutuallyExclusive("scenario", "skews")
	return cmd
}

func roleOf(h *home.Home, file, skewsJSON string, now func() time.Duration) (node.Hooks, error) {
	if file == "" {
		var skews scenario.Skews
		err := json.Unmarshal([]byte(skewsJSON), &skews)
		return hooks.Skewed(skews, now), err
	}
	s, err := scenario.ReadFile(file)
	if err != nil {
		return node.Hooks{}, err
	}
	return hooks.Lying(h, s, now)
}

func labWorldCommand() *cobra.Command {
	var file string
	cmd := &cobra.Command{
		Use:    "lab-world --scenario FILE",
		Short:  "Serve a copy of a scenario's world for bench, until standard input closes",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := scenario.ReadFile(file)
			if err != nil {
				return err
			}
			heap.Tune(cmd.Context(), heap.NodeGrowth, heap.NodeLimit)
			return bench.ServeWorld(cmd.Context(), s, cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&file, "scenario", "", "the scenario's `FILE`")
	return cmd
}
