package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/node/control"
)

func init() { register(groupRun, vouchCommand) }

func vouchCommand() *cobra.Command {
	var dir string
	cmd := dirFlag(&cobra.Command{
		Use:   "vouch --dir DIR",
		Short: "After a reboot during a halt, give your word that this node's disk was not rolled back",
		Long: `A node whose machine has rebooted cannot tell its own disk from an old image of it. If the
log has halted, it helps to restart it only once every validator has answered, or on your word.

Run this beside the running node when its status asks for it, and only if its directory is just
as the node last left it. If it came from a snapshot, an image or a copy, do not: stop the node,
delete the file "signed", and start it again. A false word can fork the log.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			reply, err := askNode[struct{}](cmd.Context(), dir, control.Vouch, nil)
			if err != nil {
				return err
			}
			return printerOf(cmd).print(reply, func() {
				fmt.Fprintln(cmd.OutOrStdout(), "The node has your word. It helps to restart the log once over two thirds of the validators have answered.")
			})
		},
	}, &dir)
	jsonFlag(cmd)
	return cmd
}
