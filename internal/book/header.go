package book

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/web/selector"
)

// A header is looked for within so many lines and bytes.
const headerLines, headerBytes = 50, 64 << 10

// A header says what each cell of a row is.
type header struct {
	row, skip int // its number, and the lines to pass over to reach it
	separator rune
	headings  []string // as they were written
	columns   []column // in the order of their fields, so that the file's own order changes no policy
	isOurs    bool     // [Book.WriteRejected] wrote the file

	fewestCells func() int // of any whole row
}

// A column is where a file has a field.
type column struct {
	field
	place int
}

// findHeader takes the line that names the most fields. Those above it are titles.
func findHeader(text []byte, template *contract.Template, format Format) (*header, error) {
	known, err := newFields(template, format)
	if err != nil {
		return nil, err
	}
	var best *header
	mostNamed := 0
	for skip := range headerLines {
		table := selector.OpenSheet(text[:min(len(text), headerBytes)], skip)
		headings, err := table.Next()
		named := 0
		for _, heading := range headings {
			if _, isKnown := known.find(heading); isKnown {
				named++
			}
		}
		if err == nil && named > mostNamed {
			best, mostNamed = &header{row: table.Line(), skip: skip, separator: table.Separator(), headings: headings}, named
		}
		if mostNamed > 1 { // A wider header further down must not make titles of the rows between.
			break
		}
	}
	if best == nil {
		return nil, fmt.Errorf("none of its first %d rows is a header, with the columns %s; "+
			"save the sheet as CSV in UTF-8, or name its encoding with --encoding", headerLines, known.required())
	}
	return best, best.bind(known)
}

var lineEnd = regexp.MustCompile(`\r\n?|\n`)

// checkTitles refuses a line above the header that may be a policy, as after a sheet was sorted with its header.
func (h *header) checkTitles(text []byte) error {
	lines := lineEnd.Split(string(text[:min(len(text), headerBytes)]), h.row)
	lines = lines[:len(lines)-1]
	for i := range lines {
		reader := csv.NewReader(strings.NewReader(strings.Join(lines[i:], "\n"))) // A cell may have several lines.
		reader.Comma, reader.LazyQuotes = h.separator, true
		cells, _ := reader.Read() // One that cannot be read has none.
		if lines[i] != "" && h.mayBePolicy(cells) {
			return RejectedRow{Row: i + 1, Cause: fmt.Sprintf("it looks like a policy, and is above the header, which is row %d; move the header to the top, or delete this row if it is a title", h.row)}
		}
	}
	return nil
}

// mayBePolicy is true of cells that fill most of the columns or most of the required ones, or that can be read as a policy with more than an id.
func (h *header) mayBePolicy(cells []string) bool {
	filled := 0
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
		if cells[i] != "" {
			filled++
		}
	}
	if filled < 2 {
		return filled == 1 && len(h.headings) == 1 && !strings.ContainsAny(cells[0], " =")
	}
	required, given := 0, 0
	for _, c := range h.columns {
		if c.required {
			required++
		}
		if c.required && c.place < len(cells) && cells[c.place] != "" {
			given++
		}
	}
	_, fault := h.read(row{cells: cells})
	return fault == nil || 2*filled > len(h.headings) || given > 2 && 2*given > required
}

func (h *header) bind(known *fields) error {
	var faults []error
	for place, heading := range h.headings {
		f, isKnown := known.find(heading)
		h.isOurs = h.isOurs || heading == causeHeading
		cause := ""
		switch {
		case heading == "", f.name == ignored:
			continue
		case isDamaged(heading):
			cause = errDamaged.Error()
		case !isKnown:
			cause = fmt.Sprintf("the template has no such param; say what it is with --column %.80q, or with =metadata or =ignore", heading+"=NAME")
		case h.headingOf(f.name) != "":
			cause = fmt.Sprintf("the column %s gives %s too", h.headingOf(f.name), f.shortName())
		default:
			h.columns = append(h.columns, column{f, place})
			continue
		}
		faults = append(faults, RejectedRow{Row: h.row, Column: h.nameAt(place), Cause: cause})
	}
	for _, f := range known.all {
		if f.required && h.headingOf(f.name) == "" {
			faults = append(faults, RejectedRow{Row: h.row, Cause: "the header has no column " + f.shortName()})
		}
	}
	slices.SortFunc(h.columns, func(a, b column) int { return cmp.Or(a.rank-b.rank, strings.Compare(a.name, b.name)) })
	return errors.Join(faults[:min(len(faults), faultsShown)]...)
}

// headingOf returns that of a field's column, or "".
func (h *header) headingOf(field string) string {
	for _, c := range h.columns {
		if c.name == field {
			return h.nameAt(c.place)
		}
	}
	return ""
}

// nameAt returns a column's heading, or else its number.
func (h *header) nameAt(place int) string {
	if place < len(h.headings) && h.headings[place] != "" {
		return fmt.Sprintf("%.64s", h.headings[place])
	}
	return fmt.Sprint(place + 1)
}

func (h *header) fault(row int, field, cause string) *RejectedRow {
	return &RejectedRow{Row: row, Column: h.headingOf(field), Cause: cause}
}

// read returns a row's policy. With a fault, that has only its id, if it got so far.
func (h *header) read(r row) (client.Policy, *RejectedRow) {
	var d draft
	reject := func(place int, format string, args ...any) (client.Policy, *RejectedRow) {
		return client.Policy{ID: d.ID}, &RejectedRow{Row: r.number, Column: h.nameAt(place), Cause: fmt.Sprintf(format, args...)}
	}
	if r.isBroken {
		return reject(len(r.cells), `a quotation mark is out of place; put the cell in quotes, and double those within it`)
	}
	for place, cell := range r.cells {
		isHeaded := place < len(h.headings) && h.headings[place] != ""
		if cell != "" && !isHeaded {
			return reject(place, "%.40q is under no heading; a cell that holds %q must be in quotes", cell, h.separator)
		}
	}
	if totalsLabel.MatchString(r.cells[0]) {
		return reject(0, "%q begins a row of totals; delete the row", r.cells[0])
	}
	if last := len(h.headings) - 1; len(r.cells) > last+1 && r.cells[last] != "" && len(r.cells) > h.fewestCells() {
		return reject(last+1, "the row has %d cells, and another has %d; a cell that holds %q must be in quotes", len(r.cells), h.fewestCells(), h.separator)
	}
	for _, c := range h.columns {
		if c.place >= len(r.cells) {
			return reject(c.place, "the row ends before it, with %d cells; the file may have been cut short", len(r.cells))
		}
		cell := r.cells[c.place]
		if bare, isMarked := strings.CutPrefix(cell, "'"); isMarked && h.isOurs && client.Inert(bare) == cell {
			cell = bare
		}
		switch {
		case cell == "" && c.required:
			return reject(c.place, "it is empty, and every policy needs one")
		case cell == "":
		case isDamaged(cell):
			return reject(c.place, "%v", errDamaged)
		default:
			if err := c.set(&d, cell); err != nil {
				return reject(c.place, "%.60q %v", cell, err)
			}
		}
	}
	policy, err := d.finish()
	if err != nil {
		return policy, h.fault(r.number, "metadata", err.Error())
	}
	return policy, nil
}

var totalsLabel = regexp.MustCompile(`^(?i:(sub|grand )?totals?):?$`)

var errDamaged = errors.New("its text is in another encoding; save the file as CSV in UTF-8, or name its encoding, as with --encoding windows-1252")

// isDamaged finds both the mark that a decoder leaves, and bytes that are not UTF-8.
func isDamaged(text string) bool { return strings.ContainsRune(text, '\ufffd') }
