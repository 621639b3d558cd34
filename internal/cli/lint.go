package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// contractLintCommand is `tallyhall contract lint`.
func contractLintCommand() *cobra.Command {
	var strict bool
	cmd := &cobra.Command{
		Use:     "lint FILE...",
		Short:   "Check templates for errors, and warn of rules that leave room to cheat",
		Example: "  tallyhall contract lint examples/*.yaml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			failed := 0
			for _, file := range files {
				source, err := os.ReadFile(file)
				if err != nil {
					fmt.Fprintln(cmd.ErrOrStderr(), err)
					failed++
					continue
				}
				if errs, warnings := contract.Report(cmd.OutOrStdout(), file, source); errs > 0 || strict && warnings > 0 {
					failed++
				}
			}
			if failed > 0 {
				return fmt.Errorf("%d of %d templates did not pass", failed, len(files))
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&strict, "strict", false, "fail on warnings too")
	return cmd
}
