package book

import (
	"fmt"
	"regexp"
)

// faultsShown is how many an error names.
const faultsShown = 20

// A RejectedRow is the first fault of one row.
type RejectedRow struct {
	Row    int    `json:"row"`              // As a spreadsheet numbers it, from 1.
	Column string `json:"column,omitempty"` // Its heading. Absent if the fault is in no one cell.
	Cause  string `json:"cause"`
}

func (r RejectedRow) Error() string {
	if r.Column == "" {
		return fmt.Sprintf("row %d: %s", r.Row, r.Cause)
	}
	return fmt.Sprintf("row %d, column %s: %s", r.Row, r.Column, r.Cause)
}

// A RowsError says that no policy was made, and which rows are the reason.
type RowsError struct {
	Rows     int
	Rejected []RejectedRow
}

// particulars are what differs between the causes of rows that have the same kind of fault.
var particulars = regexp.MustCompile(`"(\\.|[^"\\])*"|\d+`)

// Error names every row, or of many the first with each kind of fault, so that a common one hides no other.
func (e *RowsError) Error() string {
	var firsts []RejectedRow
	kindOf := func(r RejectedRow) string { return r.Column + ": " + particulars.ReplaceAllString(r.Cause, "") }
	if len(e.Rejected) <= faultsShown {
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
	text := fmt.Sprintf("nothing was imported, since %d of %d rows were rejected:", len(e.Rejected), e.Rows)
	for _, row := range firsts[:min(len(firsts), faultsShown)] {
		text += "\n  " + row.Error()
		if more := rowsWith[kindOf(row)] - 1; more > 0 {
			text += fmt.Sprintf(" (and %d more like it)", more)
		}
	}
	return text
}
