package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/contract"
)

func contractLintCommand() *cobra.Command {
	var strict bool
	cmd := &cobra.Command{
		Use:     "lint FILE...",
		Short:   "Check templates for errors, and warn of rules that leave room to cheat",
		Example: "  tallyhall contract lint examples/*.yaml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			failed, out := 0, cmd.OutOrStdout()
			for _, file := range files {
				source, err := os.ReadFile(file)
				if err != nil {
					fmt.Fprintln(cmd.ErrOrStderr(), err)
					failed++
					continue
				}
				found := lint(file, source)
				if len(found.Errors) > 0 || strict && len(found.Warnings) > 0 {
					failed++
				}
				if err := printerOf(cmd).print(found, func() { contract.Report(out, file, source) }); err != nil {
					return err
				}
			}
			if failed > 0 {
				return fmt.Errorf("%d of %d templates did not pass", failed, len(files))
			}
			return nil
		},
	}
	// --strict keeps doubtful templates out, as in your CI. It is off since a sound template can have
	// warnings. Not measured; the nearest entry is journal/thirty-rules.md.
	cmd.Flags().BoolVar(&strict, "strict", false, "fail on warnings too")
	cmd.Flags().Bool("json", false, "print a line of JSON for each file")
	return cmd
}

type findings struct {
	File     string    `json:"file"`
	Errors   []finding `json:"errors"`
	Warnings []finding `json:"warnings"`
}

type finding struct {
	Line    int    `json:"line"`
	Field   string `json:"field"`
	Problem string `json:"problem"`
	Fix     string `json:"fix"`
}

func lint(file string, source []byte) findings {
	found := findings{file, []finding{}, []finding{}}
	t, err := contract.Parse(source)
	for _, e := range contract.Errors(err) {
		found.Errors = append(found.Errors, finding(*e))
	}
	if err == nil {
		for _, w := range contract.Lint(t) {
			if w.Fails {
				found.Errors = append(found.Errors, finding{w.Line, w.Field, w.Problem, w.Fix})
			} else {
				found.Warnings = append(found.Warnings, finding{w.Line, w.Field, w.Problem, w.Fix})
			}
		}
	}
	return found
}
