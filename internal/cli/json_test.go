package cli

import (
	"slices"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandWithAResultCanPrintJSON(t *testing.T) {
	// These run, narrate, or print a file that has a format of its own.
	resultless := []string{"node", "lab-node", "lab-world", "demo", "new", "schema"}
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if !cmd.HasSubCommands() && cmd.Flag("json") == nil && !slices.Contains(resultless, cmd.Name()) {
			t.Errorf("%s has no --json", cmd.CommandPath())
		}
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(root())
}
