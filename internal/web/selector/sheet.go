package selector

// A Sheet reads the rows of a CSV file for a caller that finds the header itself. Its quotation marks must all be in place.
type Sheet struct{ table *table }

// OpenSheet passes over so many lines, and then over blank ones and notes. The caller bounds the file's size.
func OpenSheet(body []byte, skip int) Sheet {
	t, _ := openTable(body, Spec{Skip: skip}, nil) // Its only error is a bound on what a page may cost.
	t.reader.LazyQuotes = false
	return Sheet{t}
}

// Next returns the cells of the next row that has any, or io.EOF. If a row's quotes are broken, the error comes with the cells before those.
func (s Sheet) Next() ([]string, error) { return s.table.next() }

// Line returns the line of the file on which the last row began.
func (s Sheet) Line() int { return s.table.line() }

// Separator returns the mark between cells.
func (s Sheet) Separator() rune { return s.table.reader.Comma }
