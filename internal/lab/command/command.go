// Package command holds the commands of the tallyhall-lab binary. They parse
// flags and print; the work is done elsewhere.
package command

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/cli"
)

// Main runs the command line and returns the exit code.
func Main() int {
	program := &cobra.Command{
		Use:   "tallyhall-lab",
		Short: "Measure a Tallyhall network, attack it, and check its promises",
		Long: `Measure a Tallyhall network, attack it, and check its promises.
This program holds validators that lie. Operators run tallyhall, which holds none.`,
	}
	node := cli.NodeCommand()
	node.Hidden = true
	program.AddCommand(benchCommand(), simCommand(), checkCommand(), examCommand(), node, labNodeCommand(), labWorldCommand())
	return cli.Run(program)
}

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json") // A command without the flag prints prose.
	return wanted
}

// progress keeps what is not the result out of the way of its JSON.
func progress(cmd *cobra.Command) io.Writer {
	if wantsJSON(cmd) {
		return cmd.ErrOrStderr()
	}
	return cmd.OutOrStdout()
}

// printResult writes v if JSON was asked for, and otherwise leaves it to prose.
func printResult(cmd *cobra.Command, v any, prose func()) error {
	if wantsJSON(cmd) {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(v)
	}
	prose()
	return nil
}
