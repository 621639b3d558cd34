// Package book reads a book of policies from CSV, as people save it from a spreadsheet.
//
// A cell is read only if it has one reading, by itself or by the format that was stated. Nothing is inferred from
// other rows, since a book is often pasted together from several sheets. Whether a policy is sound is for the network to say.
package book

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/web/selector"
)

// A Book is the rows of one file.
type Book struct {
	Rows     int
	Policies []client.Policy // of the rows that could be read

	rowOf    []int // by policy
	rejected []client.RejectedRow
	text     []byte
	header   *header
}

// ErrTooManyRows is wrapped by the error of a file that has more than its reader takes.
var ErrTooManyRows = errors.New("split it, or use `tallyhall contract import`")

// Read reads a file that has at most so many rows. An error is a fault of the whole file, or of its header.
func Read(file []byte, template *contract.Template, format client.BookFormat, most int) (*Book, error) {
	encoding, err := htmlindex.Get(cmp.Or(format.Encoding, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("no encoding is named %.40q; give one like windows-1252", format.Encoding)
	}
	b := new(Book)
	b.text, _, err = transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), file)
	if err != nil {
		return nil, fmt.Errorf("decode the file: %w", err)
	}
	b.header, err = findHeader(b.text, template, format)
	if err != nil {
		return nil, err
	}
	rowWith := map[string]int{}
	for r := range b.rows {
		b.Rows++
		if b.Rows > most {
			return nil, fmt.Errorf("it has over %d rows; %w", most, ErrTooManyRows)
		}
		policy, fault := b.header.read(r)
		if earlier := rowWith[policy.ID]; earlier == 0 {
			rowWith[policy.ID] = r.number
		} else if fault == nil {
			fault = b.header.fault(r.number, "id", fmt.Sprintf("row %d has the id %.128q too", earlier, policy.ID))
		}
		if fault != nil {
			b.rejected = append(b.rejected, *fault)
		} else {
			b.Policies, b.rowOf = append(b.Policies, policy), append(b.rowOf, r.number)
		}
	}
	if b.Rows == 0 {
		return nil, fmt.Errorf("it has no rows below its header, which is row %d", b.header.row)
	}
	return b, nil
}

// A row is one that is not empty. If its quotation marks are broken, it has only the cells before those.
type row struct {
	number   int // as a spreadsheet shows it
	cells    []string
	isBroken bool
}

// rows yields those below the header.
func (b *Book) rows(yield func(row) bool) {
	table, breaksInCells := selector.OpenTable(b.text, selector.Spec{Skip: b.header.skip}), 0
	for isHeader := true; ; isHeader = false {
		cells, err := table.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		if !isHeader && !yield(row{table.Line() - breaksInCells, cells, err != nil}) {
			return
		}
		for _, cell := range cells {
			breaksInCells += strings.Count(cell, "\n")
		}
	}
}

// Report says which rows have been rejected so far, in order.
func (b *Book) Report() *client.ImportReport {
	slices.SortFunc(b.rejected, func(x, y client.RejectedRow) int { return x.Row - y.Row })
	return &client.ImportReport{Rows: b.Rows, Rejected: append([]client.RejectedRow{}, b.rejected...)}
}

// Err returns a [*client.ImportError] if any row has been rejected.
func (b *Book) Err() error {
	if len(b.rejected) == 0 {
		return nil
	}
	return &client.ImportError{Rows: b.Rows, Rejected: b.Report().Rejected}
}
