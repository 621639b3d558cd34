// Package book reads a book of policies from CSV, as people save it from a spreadsheet.
//
// A cell is read only if it has one reading, by itself or by the format that was stated. Nothing is inferred from
// other rows, since a book is often pasted together from several sheets. Whether a policy is sound is for the network to say.
package book

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/web/selector"
)

// A Format says what a CSV file cannot say of itself. The zero value reads whatever has only one reading.
type Format struct {
	Dates    string            // The order of a date in figures, such as D.M.Y or M/D/Y.
	Decimal  string            // The mark before a number's fraction.
	Encoding string            // Of a file with no byte-order mark, such as windows-1252. By default, UTF-8.
	Columns  map[string]string // What a column is, by its heading: another column's name, metadata or ignore.
	Partial  bool              // The rows may be changes to policies that exist, so no param is needed.
}

// A Book is the rows of one file.
type Book struct {
	Rows     int
	Policies []client.Policy // of the rows that could be read

	rowOf    []int // by policy
	rejected []RejectedRow
	text     []byte
	header   *header
}

// Read reads a file. An error is a fault of the whole file, or of its header.
func Read(file []byte, template *contract.Template, format Format) (*Book, error) {
	encoding, err := htmlindex.Get(cmp.Or(format.Encoding, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("no encoding is named %.40q; give one like windows-1252", format.Encoding)
	}
	b := new(Book)
	b.text, _, err = transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), file)
	if err != nil {
		return nil, fmt.Errorf("decode the file: %w", err)
	} else if len(bytes.TrimSpace(b.text)) == 0 {
		return nil, errors.New("it is empty")
	}
	b.header, err = findHeader(b.text, template, format)
	if err != nil {
		return nil, err
	}
	b.header.fewestCells = sync.OnceValue(b.fewestCells)
	if err := b.header.checkTitles(b.text); err != nil {
		return nil, err
	}
	rowWith := map[string]int{}
	for r := range b.rows {
		b.Rows++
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
	table, breaksInCells := selector.OpenSheet(b.text, b.header.skip), 0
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

// fewestCells returns the length of the shortest row that reaches the header's last cell.
func (b *Book) fewestCells() int {
	fewest := math.MaxInt
	for r := range b.rows {
		if len(r.cells) >= len(b.header.headings) {
			fewest = min(fewest, len(r.cells))
		}
	}
	return fewest
}

// Rejected returns the rows that have been rejected so far, in order.
func (b *Book) Rejected() []RejectedRow {
	slices.SortFunc(b.rejected, func(x, y RejectedRow) int { return x.Row - y.Row })
	return append([]RejectedRow{}, b.rejected...)
}

// Err returns a [*RowsError] if any row has been rejected.
func (b *Book) Err() error {
	if len(b.rejected) == 0 {
		return nil
	}
	return &RowsError{Rows: b.Rows, Rejected: b.Rejected()}
}
