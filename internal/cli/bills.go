package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/node/control"
)

func init() { register(groupRun, billsCommand) }

func billsCommand() *cobra.Command {
	var dir, month string
	var asCSV bool
	cmd := dirFlag(&cobra.Command{
		Use:   "bills --dir DIR",
		Short: "Show each validator's seats and tokens for each application, in a month",
		Long: `Bills splits a month of UTC by application and validator, as the log has it. Run it beside your node.
BILLED is that validator's part of what the application was charged. REPORTED is its own word.`,
		Example: "  tallyhall bills --dir node\n  tallyhall bills --dir node --month 2026-12 --csv > december.csv",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			bills, err := askNode[control.Bills](cmd.Context(), dir, control.ListBills, month)
			if err != nil {
				return err
			} else if asCSV {
				return writeBills(cmd.OutOrStdout(), bills)
			}
			p := printerOf(cmd)
			return p.print(bills, func() { tellBills(p, bills) })
		},
	}, &dir)
	cmd.Flags().StringVar(&month, "month", "", "like 2026-12 (default the present one)")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	jsonFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	return cmd
}

func tellBills(p printer, bills control.Bills) {
	switch {
	case len(bills.Rows) == 0:
		explain.Printf(p.out, "No validator has worked for any application in %s.", bills.Month)
		return
	case bills.Closed:
		explain.Printf(p.out, "%s, closed", bills.Month)
	default:
		explain.Printf(p.out, "%s so far", bills.Month)
	}
	header := []string{"APPLICATION", "INDEX", "NAME", "OPERATOR", "SEATS", "BILLED IN", "BILLED OUT", "REPORTED IN", "REPORTED OUT"}
	_ = table(p, each(bills.Rows), header, cellsOfBill) // It only prints.
}

func cellsOfBill(b control.Bill) []any {
	return []any{b.Application, b.Index, b.Name, b.Operator, b.Seats, b.Billed.Input, b.Billed.Output, b.Reported.Input, b.Reported.Output}
}

func writeBills(to io.Writer, bills control.Bills) error {
	const header = "month,application,index,name,operator,seats,billed_input_tokens,billed_output_tokens,reported_input_tokens,reported_output_tokens"
	rows := [][]string{strings.Split(header, ",")}
	for _, bill := range bills.Rows {
		row := []string{bills.Month}
		for _, cell := range cellsOfBill(bill) {
			row = append(row, client.Inert(fmt.Sprint(cell)))
		}
		rows = append(rows, row)
	}
	return csv.NewWriter(to).WriteAll(rows)
}
