package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/heap"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

func init() { register(groupRun, NodeCommand) }

// NodeCommand runs one honest validator. The lab's program has it too.
func NodeCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "node --dir DIR",
		Short: "Run one validator",
		Long: `Run one validator, until SIGINT or SIGTERM. Killing it is as safe as stopping it.

DIR holds genesis.json, settings.json and keys.json. The log and the results go in
DIR/data; if that is lost or old, it catches up before it votes or answers.

It exits 6 once the validator has been removed, or its keys have been replaced.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := home.Load(dir)
			if err != nil {
				return err
			}
			heap.TuneNode(cmd.Context(), len(h.Genesis.Validators), h.Settings.Pprof != "")
			if err = node.Run(cmd.Context(), h, node.Hooks{}); errors.Is(err, node.ErrRemoved) {
				return exitError{exitRemoved, err}
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the validator's directory")
	require(cmd, "dir")
	return cmd
}
