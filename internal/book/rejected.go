package book

import (
	"cmp"
	"encoding/csv"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// blame captures the part of a policy that a refusal begins with, and then any param.
var blame = regexp.MustCompile(`^(?:contracts\[\d+\]\.?)?([\w.]*): (?:policy "[^"]*": )?(?:(params\.\w+)[^ ]*: |params: )?`)

// fieldOf has the parts of a policy whose columns have other names.
var fieldOf = map[string]string{
	"cover.from": "cover_from", "cover.starts": "cover_from", "cover.until": "cover_until", "cover.ends": "cover_until",
	"from": "cover_from", "starts": "cover_from", "until": "cover_until", "ends": "cover_until",
	"cover.waiting": "waiting", "watch.every": "watch", "watch.args": "watch",
}

// Refuse rejects the row of one of the policies, given why the network would not take it.
func (b *Book) Refuse(policy int, refusal string) {
	fault := &RejectedRow{Row: b.rowOf[policy], Cause: refusal}
	if found := blame.FindStringSubmatch(refusal); found != nil {
		fault = b.header.fault(fault.Row, cmp.Or(found[2], fieldOf[found[1]], found[1]), refusal[len(found[0]):])
		if fault.Column == "" && found[1] == "metadata" { // It may have many columns.
			fault.Column = found[1]
		} else if param, isParam := strings.CutPrefix(found[2], "params."); fault.Column == "" && isParam { // The file has no column for it.
			fault.Cause = param + ": " + fault.Cause
		}
	}
	b.rejected = append(b.rejected, *fault)
}

// These two columns come first in a file of rejected rows, and are passed over when that is read.
const rowHeading, causeHeading = "rejected_row", "rejected_because"

// WriteRejected writes the rejected rows as CSV that a spreadsheet opens, and that can be imported once it is mended.
func (b *Book) WriteRejected(w io.Writer) error {
	causes := map[int]string{}
	for _, r := range b.rejected {
		causes[r.Row] = strings.TrimPrefix(r.Column+": "+r.Cause, ": ")
	}
	out := csv.NewWriter(w)
	out.Comma = b.header.separator
	write := func(number, cause string, cells []string) {
		line := []string{number, client.Inert(cause)}
		for _, cell := range cells {
			line = append(line, inert(cell))
		}
		_ = out.Write(line) // Error reports it.
	}
	write("\ufeff"+rowHeading, causeHeading, b.header.headings)
	for r := range b.rows {
		if cause, isRejected := causes[r.number]; isRejected {
			write(strconv.Itoa(r.number), cause, r.cells)
		}
	}
	out.Flush()
	return out.Error()
}

// inert leaves a negative number as it is.
func inert(cell string) string {
	_, byPoint := notation.Point.Number(cell)
	_, byComma := notation.Comma.Number(cell)
	isNumber := byPoint == nil || byComma == nil
	if isNumber && cell[0] == '-' {
		return cell
	}
	return client.Inert(cell)
}
