package cli

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"
)

// A printer writes a command's result, as prose or as JSON.
type printer struct {
	out  io.Writer
	json bool
}

// jsonFlag gives a command --json, which [printerOf] reads.
func jsonFlag(cmd *cobra.Command) { cmd.Flags().Bool("json", false, "print JSON") }

func printerOf(cmd *cobra.Command) printer {
	asJSON, _ := cmd.Flags().GetBool("json") // A command without the flag prints prose.
	return printer{cmd.OutOrStdout(), asJSON}
}

// print writes v if JSON was asked for, and otherwise leaves it to prose.
func (p printer) print(v any, prose func()) error {
	if !p.json {
		prose()
		return nil
	}
	encoder := json.NewEncoder(p.out)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}
