package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
)

// A row is one line of a CSV file, numbered as an editor would.
type row struct {
	number int
	cells  []string
}

// readSheet returns the rows that are well formed, and reports the others. A
// row is one line, so that a stray quote cannot swallow the rows after it.
func readSheet(file string, bad badRows, header ...string) (rows []row, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	const byteOrderMark = "\uFEFF" // Spreadsheets begin with one.
	for i, line := range strings.Split(strings.TrimPrefix(string(text), byteOrderMark), "\n") {
		cells, err := csv.NewReader(strings.NewReader(line)).Read()
		switch {
		case i == 0 && !slices.Equal(cells, header):
			return nil, fmt.Errorf("%s: row 1 must be %s", file, strings.Join(header, ","))
		case i == 0 || strings.TrimSpace(line) == "":
		case err != nil:
			bad[i+1] = errors.New("its quotes do not match")
		case len(cells) != len(header):
			bad[i+1] = fmt.Errorf("it has %d cells, not %d", len(cells), len(header))
		default:
			rows = append(rows, row{i + 1, cells})
		}
	}
	return rows, nil
}

// badRows are told at the end, so that they neither stop the good rows nor
// break up the progress bar.
type badRows map[int]error

func (b badRows) err(file string) error {
	if len(b) == 0 {
		return nil
	}
	var list strings.Builder
	for _, number := range slices.Sorted(maps.Keys(b)) {
		fmt.Fprintf(&list, "\n  row %d: %v", number, b[number])
	}
	return fmt.Errorf("%s: these rows were left out; mend them, and run the whole file again%s", file, &list)
}

func progress(total int, what string) *progressbar.ProgressBar {
	return progressbar.NewOptions(total,
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetDescription(what), progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionOnCompletion(func() { fmt.Fprintln(os.Stderr) }))
}
