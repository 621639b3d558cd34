package client

import (
	"context"
	"fmt"
	"net/url"
	"regexp"
)

// The most that a node reads in one import. The command reads a file itself, and has no such limits.
const (
	MaxImportBytes = 4 << 20
	MaxImportRows  = 10_000
)

// A BookFormat says what a CSV file cannot say of itself. The zero value reads whatever has only one reading.
type BookFormat struct {
	Dates    string            `json:"dates,omitempty" maxLength:"20" doc:"The order of a date in figures, such as D.M.Y or M/D/Y."`
	Decimal  string            `json:"decimal,omitempty" pattern:"^[.,]$" doc:"The mark before a number's fraction."`
	Encoding string            `json:"encoding,omitempty" maxLength:"40" doc:"Of a file with no byte-order mark, such as windows-1252. By default, UTF-8."`
	Columns  map[string]string `json:"columns,omitempty" doc:"What a column is, by its heading: another column's name, metadata or ignore."`
}

// An Import asks for a policy to be made of each row of a CSV file.
type Import struct {
	CSV  string `json:"csv,omitempty" doc:"The file, as text. Give this or file."`
	File []byte `json:"file,omitempty" doc:"The file's bytes, in base64."`
	BookFormat
	DryRun bool `json:"dry_run,omitempty" doc:"Make none, and return the contracts that would be made."`

	WithRejectedCSV bool `json:"with_rejected_csv,omitempty" doc:"Also return any rejected rows as a file."`
}

// An ImportReport says what became of a file's rows.
type ImportReport struct {
	Rows      int           `json:"rows" doc:"How many the file has below its header, empty ones aside."`
	Made      bool          `json:"made" doc:"Each of them is now a policy."`
	Rejected  []RejectedRow `json:"rejected" nullable:"false" doc:"If there are any, no policy was made."`
	Contracts []Policy      `json:"contracts,omitempty" doc:"After a dry run that rejected no row: what to create."`

	RejectedCSV string `json:"rejected_csv,omitempty" doc:"If it was asked for: the rejected rows, each after its number and its cause."`
}

// A RejectedRow is the first fault of one row.
type RejectedRow struct {
	Row    int    `json:"row" doc:"As a spreadsheet numbers it, from 1."`
	Column string `json:"column,omitempty" doc:"Its heading. Absent if the fault is in no one cell."`
	Cause  string `json:"cause"`
}

func (r RejectedRow) Error() string {
	if r.Column == "" {
		return fmt.Sprintf("row %d: %s", r.Row, r.Cause)
	}
	return fmt.Sprintf("row %d, column %s: %s", r.Row, r.Column, r.Cause)
}

// An ImportError says that no policy was made, and which rows are the reason.
type ImportError struct {
	Rows     int
	Rejected []RejectedRow
}

// particulars are what differs between the causes of rows that have the same kind of fault.
var particulars = regexp.MustCompile(`"(\\.|[^"\\])*"|\d+`)

// Error names every row, or of many the first with each kind of fault, so that a common one hides no other.
func (e *ImportError) Error() string {
	var firsts []RejectedRow
	kindOf := func(r RejectedRow) string { return r.Column + ": " + particulars.ReplaceAllString(r.Cause, "") }
	if len(e.Rejected) <= refusalsShown {
		kindOf = RejectedRow.Error
	}
	rowsWith := map[string]int{}
	for _, row := range e.Rejected {
		kind := kindOf(row)
		if rowsWith[kind] == 0 {
			firsts = append(firsts, row)
		}
		rowsWith[kind]++
	}
	text := fmt.Sprintf("no policy was made, since %d of %d rows were rejected:", len(e.Rejected), e.Rows)
	for _, row := range firsts[:min(len(firsts), refusalsShown)] {
		text += "\n  " + row.Error()
		if more := rowsWith[kindOf(row)] - 1; more > 0 {
			text += fmt.Sprintf(" (and %d more like it)", more)
		}
	}
	return text
}

// CheckImport is the dry run of [Client.Import]. Over a third of the nodes must read the file alike.
func (c *Client) CheckImport(ctx context.Context, template string, file []byte, format BookFormat) ([]Policy, error) {
	if len(file) > MaxImportBytes {
		return nil, fmt.Errorf("client: the file has %d bytes, and a node reads at most %d; split it, or use `tallyhall contract import`", len(file), MaxImportBytes)
	}
	k := dryRun[ImportReport]("/v1/templates/"+url.PathEscape(template)+"/imports", marshal(Import{File: file, BookFormat: format, DryRun: true}))
	k.word = inFull
	report, err := k.anywhere(ctx, c)
	if err != nil {
		return nil, err
	} else if len(report.Rejected) > 0 {
		return nil, &ImportError{report.Rows, report.Rejected}
	}
	return report.Contracts, nil
}

// Import makes a policy of each row of a CSV file, and returns them. With any bad row it makes none, and
// the error is an [*ImportError]. After any other error, call it again: no policy is made twice.
func (c *Client) Import(ctx context.Context, template string, file []byte, format BookFormat) ([]Policy, error) {
	policies, err := c.CheckImport(ctx, template, file, format)
	if err != nil {
		return nil, err
	}
	return policies, c.load(ctx, template, policies)
}

// A Load is [Client.Create] in two steps, each of which tells how many more policies it has dealt with. It may tell that concurrently.
type Load struct {
	client   *Client
	template string
	policies []Policy
	lots     []*lot
}

// NewLoad sends nothing yet.
func (c *Client) NewLoad(template string, policies []Policy) (*Load, error) {
	lots, err := pack(policies)
	return &Load{c, template, policies, lots}, err
}

// Check is [Client.CheckPolicies].
func (l *Load) Check(ctx context.Context, progress func(more int)) (refused []*RowError, _ error) {
	return l.client.checkLots(ctx, l.template, l.policies, l.lots, progress)
}

// Make makes the policies, checked or not. Any error is a [*LoadError].
func (l *Load) Make(ctx context.Context, progress func(more int)) error {
	return l.client.loadLots(ctx, l.template, l.policies, l.lots, progress)
}

func quietly(int) {}
