package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/heap"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

func init() { register(groupRun, nodeCommand) }

func nodeCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "node --dir DIR",
		Short: "Run one validator",
		Long: `Run one validator, until SIGINT or SIGTERM. Killing it is as safe as stopping it.

DIR holds genesis.json, settings.json and keys.json. All that the validator writes
goes in DIR/data; if that is lost or old, it catches up before it votes or answers.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			heap.Tune(cmd.Context(), heap.NodeGrowth, heap.NodeLimit)
			return node.Run(cmd.Context(), h, node.Hooks{})
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the validator's directory")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
