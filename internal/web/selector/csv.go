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
	rows := []any{}
	for {
		cells, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF) && len(rows) == 0:
			return rows, checkHeader(header, segments)
		case errors.Is(err, io.EOF):
			return rows, nil
		case err != nil:
			return nil, fmt.Errorf("decode CSV: %w", err)
		}
		row := make(map[string]any, len(cells))
		for i, cell := range cells {
			row[names[i]] = valueOf(strings.TrimSpace(cell))
		}
		rows = append(rows, row)
	}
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
