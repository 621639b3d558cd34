package selector

import (
	"bytes"
	"cmp"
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
	rows, texts, marks := []any{}, textsSought(segments), make([]numberMarks, len(header))
	shared, named := sharedNames(names), columnsIn(segments)
	for {
		cells, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(rows) == 0:
			return rows, checkHeader(header, segments)
		case errors.Is(err, io.EOF):
			return rows, cmp.Or(checkColumns(header, columnsIn(segments)), checkPoints(names, marks, separator, segments))
		case err != nil:
			return nil, fmt.Errorf("decode CSV: %w", err)
		}
		row := make(map[string]any, len(cells))
		for i, cell := range cells {
			cell = strings.TrimSpace(cell)
			row[names[i]] = texts[names[i]].valueOf(cell)
			marks[i] |= marksOf(cell)
		}
		for _, columns := range shared {
			name, first := names[columns[0]], valueOf(strings.TrimSpace(cells[columns[0]]))
			if !slices.ContainsFunc(columns, func(i int) bool { return valueOf(strings.TrimSpace(cells[i])) != first }) {
				continue
			}
			if slices.Contains(named, name) {
				return nil, fmt.Errorf("%w: several columns are called %s", ErrOtherForm, name)
			}
			all := make([]any, len(columns)) // A template that reads one value there refuses a list, and others lose nothing.
			for k, i := range columns {
				all[k] = valueOf(strings.TrimSpace(cells[i]))
			}
			row[name] = all
		}
		rows = append(rows, row)
	}
}

// sharedNames returns the columns of each name that several have.
func sharedNames(names []string) (shared [][]int) {
	columns := map[string][]int{}
	for i, name := range names {
		columns[name] = append(columns[name], i)
	}
	for i, name := range names {
		if same := columns[name]; len(same) > 1 && same[0] == i {
			shared = append(shared, same)
		}
	}
	return shared
}

// numberMarks are what a column's cells show of how it writes numbers.
type numberMarks uint8

const (
	pointInDoubt numberMarks = 1 << iota // 12.000
	decimalPoint                         // 12.5 or 0.125
	pointsInARow                         // 1.234.567
	decimalComma                         // 12,5 or 1.200,50
)

var (
	thousandsByPoints = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(\.\d{3})+$`)
	decimalsByComma   = regexp.MustCompile(`^[-+]?(\d+|\d{1,3}(\.\d{3})+),\d\d?$`)
)

func marksOf(cell string) numberMarks {
	switch points := strings.Count(cell, "."); {
	case !isFigure(cell):
	case strings.Contains(cell, ",") && decimalsByComma.MatchString(cell):
		return decimalComma
	case points > 1 && thousandsByPoints.MatchString(cell):
		return pointsInARow
	case points == 1 && thousandsByPoints.MatchString(cell):
		return pointInDoubt
	case points == 1 && number.MatchString(cell):
		return decimalPoint
	}
	return 0
}

// checkPoints refuses a number such as 12.000 if the file shows that its point may mark thousands: its column has
// 1.234.567, or the file has a decimal comma. A column that has 12.5 too is not in doubt, nor one that is left out.
func checkPoints(names []string, marks []numberMarks, separator byte, segments []segment) error {
	hasCommas := separator != ',' && slices.ContainsFunc(marks, func(m numberMarks) bool { return m&decimalComma != 0 })
	picksOne := len(segments) > 0 && segments[len(segments)-1].names() && len(segments[len(segments)-1].Selectors()) == 1
	named := columnsIn(segments)
	for i, m := range marks {
		if m&(pointInDoubt|decimalPoint) == pointInDoubt && (hasCommas || m&pointsInARow != 0) && (!picksOne || slices.Contains(named, names[i])) {
			return fmt.Errorf("%w: a point in column %s may mark thousands or decimals", ErrOtherForm, names[i])
		}
	}
	return nil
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
