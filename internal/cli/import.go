package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/book"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// bookFlags say how to read a CSV file of policies.
type bookFlags struct {
	format  book.Format
	columns []string
}

func (f *bookFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.format.Dates, "dates", "", "the order of a date in figures, such as D.M.Y or M/D/Y")
	flags.StringVar(&f.format.Decimal, "decimal", "", "the mark before a number's fraction: . or ,")
	flags.StringVar(&f.format.Encoding, "encoding", "", "of a file with no byte-order mark, such as windows-1252 (default utf-8)")
	flags.StringArrayVar(&f.columns, "column", nil, "`HEADING=NAME` reads a column as another, or as metadata, or with =ignore leaves it out")
}

func (f *bookFlags) withColumns() (book.Format, error) {
	format := f.format
	format.Columns = map[string]string{}
	for _, column := range f.columns {
		sign := strings.LastIndex(column, "=")
		if sign < 0 {
			return format, BadInput(fmt.Errorf("--column takes HEADING=NAME, and not %q", column))
		}
		format.Columns[column[:sign]] = column[sign+1:]
	}
	return format, nil
}

func (f *bookFlags) read(name string, file []byte, template *contract.Template) (*book.Book, error) {
	format, err := f.withColumns()
	if err != nil {
		return nil, err
	}
	b, err := book.Read(file, template, format)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return b, nil
}

type importFlags struct {
	bookFlags
	dryRun   bool
	update   bool
	rejected string
}

func contractImportCommand() *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "import TEMPLATE[@VERSION] FILE",
		Short: "Make, amend or renew a policy for each row of a CSV file",
		Long: `Import makes a policy of each row of a CSV file, or of standard input for -.

The columns are id, cover_from, cover_until and the template's params, in any case
and order. A list's items are parted by spaces. There may also be currency, waiting,
watch, holder, askers, appellants, adjuster, public, and any number of metadata.NAME.

With any bad row it makes none, and names the row, the column and the cause. It never
guesses what 01/02/2027 or 1,000 means: say that with --dates and --decimal.
If it is stopped, run it again. No policy is made twice.

With --update, a row whose id exists changes that policy. If its cover_from is at or after
the policy's end, the row renews it. Otherwise the row amends it. An empty cell changes nothing.`,
		Example: "  tallyhall contract import port_closure book.csv --dry-run --rejected mend.csv\n" +
			"  tallyhall contract import port_closure book.csv --dates D.M.Y --decimal , --column 'Policy no=id' --column Broker=metadata",
		Args: cobra.ExactArgs(2),
	}
	online(cmd, func(ctx context.Context, s session, args []string) error {
		return f.run(ctx, s, cmd.ErrOrStderr(), args[0], args[1])
	})
	withoutTimeout(cmd)
	f.add(cmd)
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "check every row, say what it would do, and change nothing")
	// --update lets a row change a policy that exists. It is off since a row with a mistyped id would then change another's cover.
	// Give it for a file of amendments or renewals. See journal/books.md.
	cmd.Flags().BoolVar(&f.update, "update", false, "amend or renew the policies that exist, where their rows differ from them")
	cmd.Flags().StringVar(&f.rejected, "rejected", "", "write the rejected rows to this `FILE`, each with its cause")
	return cmd
}

// stallLimit is how long an import goes on with no progress. The whole of it may take any time.
const stallLimit = 2 * time.Minute

func (f *importFlags) run(ctx context.Context, s session, news io.Writer, template, name string) error {
	file, err := readInput(name)
	if err != nil {
		return err
	} else if err := spare(name, f.rejected); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stall := time.AfterFunc(stallLimit, func() { cancel(fmt.Errorf("gave up after %s with no progress", stallLimit)) })
	defer cancel(nil)
	defer stall.Stop()
	parsed, err := publishedTemplate(ctx, s.Client, template)
	if err != nil {
		return err
	}
	f.format.Partial = f.update
	b, err := f.read(name, file, parsed)
	if err != nil {
		if !f.update && f.readsAsChanges(file, parsed) {
			explain.Printf(news, updateHint)
		}
		return err
	}
	job := &importJob{book: b, step: func(verb string, all int) func(int) {
		tell := progress(news, verb, all)
		return func(more int) { stall.Reset(stallLimit); tell(more) }
	}}
	if err := job.check(ctx, s.Client, template, f.update); err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	if err := f.reject(s, news, job); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if !f.dryRun {
		if err := job.make(ctx); err != nil {
			return fmt.Errorf("%w\nrun the same command again to import the rest", err)
		}
	}
	return s.print(job.report(), func() {
		job.tell(s.out, f.update)
		s.mentionEndless(job.fresh)
		s.mentionNewer(ctx, template)
	})
}

const updateHint = "note: to amend or renew the policies that exist, add --update"

// readsAsChanges reports whether a file has the columns that --update needs.
func (f *bookFlags) readsAsChanges(file []byte, template *contract.Template) bool {
	partial := *f
	partial.format.Partial = true
	_, err := partial.read("", file, template)
	return err == nil
}

// mentionEndless is for those who have left a cell empty by mistake.
func (s session) mentionEndless(policies []client.Policy) {
	endless := 0
	for i := range policies {
		if cover := policies[i].Cover; cover.Until.IsZero() && cover.Ends == "" {
			endless++
		}
	}
	if endless > 0 {
		explain.Printf(s.out, "  note: cover never ends for %d of them, whose cover_until is empty", endless)
	}
}

func publishedTemplate(ctx context.Context, c *client.Client, name string) (*contract.Template, error) {
	source, err := c.WitnessedSource(ctx, name)
	if client.ErrorCode(err) == client.CodeNotFound && filepath.Ext(name) != "" {
		return nil, fmt.Errorf("%w\ngive the template's name, which `tallyhall contract publish %s` prints, and not its file", err, name)
	} else if err != nil {
		return nil, err
	}
	parsed, err := contract.Parse(source)
	if err != nil {
		return nil, fmt.Errorf("the template %s: %w", name, err)
	}
	return parsed, nil
}

// reject saves the rejected rows, and fails if there are any.
func (f *importFlags) reject(s session, news io.Writer, job *importJob) error {
	b := job.book
	rejected, hint := b.Err(), "note: --rejected FILE saves every rejected row, with its cause"
	if f.rejected != "" { // Even with none, or an earlier run's would stay.
		hint = "the rejected rows are in " + f.rejected
		if err := writeOutput(f.rejected, b.WriteRejected); err != nil {
			return errors.Join(rejected, err)
		}
	}
	if rejected == nil {
		return nil
	}
	explain.Printf(news, "%s", hint)
	if job.clashes && !f.update {
		explain.Printf(news, updateHint)
	}
	return errors.Join(rejected, s.print(job.report(), func() {}))
}

// progress returns a function that counts policies, and tells the count once a second. It is safe for concurrent use.
func progress(news io.Writer, verb string, all int) func(more int) {
	var mu sync.Mutex
	done, told := 0, time.Now()
	return func(more int) {
		mu.Lock()
		defer mu.Unlock()
		done += more
		if time.Since(told) >= time.Second {
			told = time.Now()
			explain.Printf(news, "%s %d of %d policies", verb, done, all)
		}
	}
}

// spare refuses to write over an input.
func spare(input string, outputs ...string) error {
	in, _ := os.Stat(input) // One that is missing is no output.
	for _, output := range outputs {
		if out, err := os.Stat(output); err == nil && os.SameFile(in, out) {
			return BadInput(fmt.Errorf("%s is being read, and would be written over; name another file", output))
		}
	}
	return nil
}

func writeOutput(name string, write func(io.Writer) error) error {
	var whole bytes.Buffer
	if err := write(&whole); err != nil {
		return err
	}
	return os.WriteFile(name, whole.Bytes(), 0o600)
}
