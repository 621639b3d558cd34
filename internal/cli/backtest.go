package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/lab/backtest"
	"github.com/tallyhall/tallyhall/internal/lab/trial"
)

type backtestFlags struct {
	bookFlags
	pageFlags
	history                                 backtest.History
	book, against, cases, models, csv, html string
}

func contractBacktestCommand() *cobra.Command {
	var f backtestFlags
	cmd := &cobra.Command{
		Use:   "backtest FILE --book CSV --from DAY --until DAY",
		Short: "Work out what a book would have been paid over saved history, with no network",
		Long: `Backtest puts a claim for each day to every policy of a book, under the template in FILE.
It reads saved pages as a validator does, and settles each claim by the code that pays on a
network, with cover, incidents, state and limits. The book is a file as for contract import.

The day goes in the template's one arg that is a date. For any other template, list the
claims with --cases, in the form that try takes, and give each the time that it was asked.`,
		Example: "  tallyhall contract backtest rain.yaml --book book.csv --from 2012-01-01 --until 2015-12-31 --yearly \\\n" +
			"    --against rain2.yaml --csv paid.csv --html paid.html",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.book, "book", "", "the policies, as CSV")
	flags.TimeVar(&f.history.From, "from", time.Time{}, []string{time.DateOnly}, "the first day, on which any cover with no start begins")
	flags.TimeVar(&f.history.Until, "until", time.Time{}, []string{time.DateOnly}, "the last day")
	flags.BoolVar(&f.history.Yearly, "yearly", false, "give each policy its season of cover in every year, with its limits renewed")
	flags.StringVar(&f.against, "against", "", "another template's `FILE`, to run the same book under")
	flags.StringVar(&f.cases, "cases", "", "a `FILE` of claims, in place of one for each day")
	flags.StringVar(&f.models, "models", "", "a YAML list as for try, whose first model reads any prose (default a stub)")
	flags.StringVar(&f.csv, "csv", "", "write the payments by policy and year to this `FILE`")
	flags.StringVar(&f.html, "html", "", "write a page with a chart to this `FILE`")
	f.bookFlags.add(cmd)
	f.pageFlags.add(cmd)
	jsonFlag(cmd)
	return cmd
}

func (f *backtestFlags) run(cmd *cobra.Command, file string) error {
	files := []string{file}
	if f.against != "" {
		files = append(files, f.against)
	}
	if err := f.prepare(cmd, files); err != nil {
		return err
	}
	report, err := f.compare(cmd, files)
	if err != nil {
		return err
	}
	for name, write := range map[string]func(io.Writer) error{f.csv: report.WriteCSV, f.html: report.WritePage} {
		if name != "" {
			err = errors.Join(err, writeOutput(name, write))
		}
	}
	p := printerOf(cmd)
	if p.json {
		report.ListPayments()
	}
	return errors.Join(err, p.print(report, func() {
		for _, result := range report.Versions {
			f.tell(p.out, result)
		}
	}))
}

func (f *backtestFlags) prepare(cmd *cobra.Command, files []string) (err error) {
	switch {
	case f.book == "" || f.history.From.IsZero() || f.history.Until.IsZero():
		return misused(cmd, errors.New("give --book, --from and --until"))
	case f.csv != "" && f.csv == f.html:
		return misused(cmd, errors.New("--csv and --html name the same file"))
	case f.history.Check() != nil:
		return misused(cmd, f.history.Check())
	}
	for _, input := range append([]string{f.book, f.cases, f.models}, files...) {
		err = cmp.Or(err, spare(input, f.csv, f.html))
	}
	panel := trial.Stubs(1)
	if err == nil && f.models != "" {
		panel, err = parseFile(f.models, trial.ParsePanel)
	}
	var cases []trial.Case
	if err == nil && f.cases != "" {
		cases, err = parseFile(f.cases, trial.ParseCases)
	}
	for _, c := range cases {
		f.history.Claims = append(f.history.Claims, backtest.Case{Name: c.Name, Asked: c.Asked, Args: c.Args})
	}
	if err != nil || len(panel) == 0 {
		return cmp.Or(err, fmt.Errorf("%s lists no model", f.models))
	}
	f.history.Reader = panel[0]
	f.history.Web, err = f.web(cmd.Context(), files[0])
	return err
}

func (f *backtestFlags) compare(cmd *cobra.Command, files []string) (*backtest.Report, error) {
	format, err := f.withColumns()
	if err != nil {
		return nil, err
	}
	rows, err := readInput(f.book)
	versions := make([]backtest.Version, len(files))
	for i := 0; i < len(files) && err == nil; i++ {
		versions[i].Label = filepath.Clean(files[i])
		versions[i].Template, err = parseFile(files[i], accounts.Unpublished)
	}
	if err != nil {
		return nil, err
	}
	return f.history.Compare(cmd.Context(), backtest.Book{Label: f.book, File: rows, Format: format}, versions...)
}

func (f *backtestFlags) tell(out io.Writer, r *backtest.Result) {
	const gapsShown = 10
	explain.Printf(out, "%s, on a book of %d", r.Version, r.Policies)
	columns := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(columns, "YEAR\tINCIDENTS\tDUE\tPAID\tUNDETERMINED\tUNRESOLVED\t")
	totals := slices.Concat(r.Years, r.Totals)
	slices.SortStableFunc(totals, func(a, b backtest.Total) int { return cmp.Compare(a.Currency, b.Currency) })
	for _, t := range totals {
		var year any = t.Year
		if t.Year == 0 {
			year = "all"
		}
		fmt.Fprintln(columns, cells([]any{year, t.Incidents, t.Due, explain.Money(t.Paid, t.Currency), t.Undetermined, t.Unresolved})+"\t")
	}
	_ = columns.Flush() // The reader has gone, if anything.
	for _, gap := range r.Gaps[:min(len(r.Gaps), gapsShown)] {
		explain.Printf(out, "  %s: %d %s: %s", gap.Span(), gap.Claims, gap.Status, gap.Reason)
	}
	if len(r.Gaps) > gapsShown {
		explain.Printf(out, "  and %d more such lines; --json lists them all", len(r.Gaps)-gapsShown)
	}
	if len(r.Missing) > 0 {
		explain.Printf(out, "  note: pages that are not saved report nothing; there are %d, such as %s", len(r.Missing), r.Missing[0])
	}
	if len(r.BareYears) > 0 {
		explain.Printf(out, "  note: no policy has cover in %v; --yearly gives each its season in every year", r.BareYears)
	} else if !f.history.Yearly && f.history.Until.After(f.history.From.AddDate(1, 0, 0)) {
		explain.Printf(out, "  note: each policy has one limit for all these years; --yearly renews it")
	}
	if r.Uncovered > 0 {
		explain.Printf(out, "  note: the cover of %d policies is outside this history; see --yearly", r.Uncovered)
	}
	if r.ModelCalls > 0 && f.models == "" {
		explain.Printf(out, "  note: a stub that only matches words read the pages; give --models before you rely on this")
	}
}
