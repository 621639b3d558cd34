package selector

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

// decodeCSV returns an object for each row, whose members the first row names.
// A row of another length is an error, since it is how a file that was cut short ends.
func decodeCSV(body []byte, segments []segment) (any, error) {
	if !bytes.Contains(bytes.TrimSpace(body), []byte("\n")) {
		body = bytes.ReplaceAll(body, []byte("\r"), []byte("\n")) // as some spreadsheets still end their lines
	}
	// Public bodies like to put notes above the table. Further down, "#1" may be data.
	for bytes.HasPrefix(body, []byte("#")) && !bytes.HasPrefix(body, []byte("#,")) {
		_, body, _ = bytes.Cut(body, []byte("\n"))
	}
	separator := separatorOf(body)
	if err := bound.CSV(body, separator); err != nil {
		return nil, err
	}
	reader := csv.NewReader(bytes.NewReader(body))
	reader.Comma = rune(separator)
	header, err := reader.Read()
	if err != nil {
		return nil, fmt.Errorf("decode CSV: %w", err)
	}
	names := make([]string, len(header))
	for i, name := range header {
		names[i] = strings.TrimSpace(name)
	}
	if slices.ContainsFunc(names, isLong) {
		return nil, errLongName
	}
	rows, texts := []any{}, textsSought(segments)
	for {
		cells, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(rows) == 0:
			return rows, checkHeader(header, segments)
		case errors.Is(err, io.EOF):
			return rows, checkColumns(header, columnsIn(segments))
		case err != nil:
			return nil, fmt.Errorf("decode CSV: %w", err)
		}
		row := make(map[string]any, len(cells))
		for i, cell := range cells {
			row[names[i]] = texts[names[i]].valueOf(strings.TrimSpace(cell))
		}
		rows = append(rows, row)
	}
}

// sought is what a selector seeks in a column as text. A CSV file cannot say that 72503 is a name, but a filter can.
type sought struct {
	all   bool // a pattern is to match them
	cells map[string]bool
}

func textsSought(segments []segment) map[string]sought {
	columns := map[string]sought{}
	for _, s := range segments {
		for _, c := range s.comparisons() {
			if len(c.path) == 0 {
				continue
			}
			column, seen := columns[c.path[0]]
			if !seen {
				column.cells = map[string]bool{}
			}
			column.all = column.all || c.isPattern()
			if c.isText && c.isEquality() {
				column.cells[c.constant] = true
			}
			columns[c.path[0]] = column
		}
	}
	return columns
}

func (s sought) valueOf(cell string) any {
	if cell != "" && (s.all || s.cells[cell]) {
		return cell
	}
	return valueOf(cell)
}

func separatorOf(body []byte) byte {
	header, _, _ := bytes.Cut(body, []byte("\n"))
	return slices.MaxFunc([]byte(",;\t|"), func(a, b byte) int {
		return bytes.Count(header, []byte{a}) - bytes.Count(header, []byte{b})
	})
}

// number leaves out codes, such as 007 and 1E5, and what is too long to be held exactly.
var number = regexp.MustCompile(`^[-+]?((0|[1-9]\d{0,14})(\.\d+([eE][-+]?\d+)?)?|\.\d+)$`)

func valueOf(cell string) any {
	if cell == "" {
		return nil
	}
	if n, err := strconv.ParseFloat(cell, 64); err == nil && number.MatchString(cell) {
		return n
	}
	return cell
}
