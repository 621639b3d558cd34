package pdf

import (
	"cmp"
	"slices"
)

// A row is the lines that stand level with each other. Their boxes are those of their letters' rooms.
type row []line

// A run is a line as it is read.
type run struct {
	letters        []letter
	isAmongColumns bool // so even a lone cell must keep its place
}

// inRows returns the lines as they were drawn. But a table that was drawn a column at a time gets a line for each row.
func inRows(lines []line) (runs []run) {
	var open []row
	hasColumns := false
	finish := func() {
		for _, r := range open {
			runs = append(runs, run{r.letters(), hasColumns})
		}
		open, hasColumns = nil, false
	}
	for _, column := range columnsOf(lines) {
		if isBeside(column, open) {
			hasColumns = true
		} else {
			finish()
		}
		for _, l := range column {
			if i, isLevel := slices.BinarySearchFunc(open, l, row.compare); isLevel {
				open[i] = append(open[i], l)
			} else {
				open = slices.Insert(open, i, row{l})
			}
		}
	}
	finish()
	return runs
}

// columnsOf parts lines wherever the next is no further down the page.
func columnsOf(lines []line) (columns [][]line) {
	var last line
	for _, l := range lines {
		var corners outline
		for _, each := range l.letters {
			if isInWord(each) {
				corners = append(corners, each.room.outline()...)
			}
		}
		if corners == nil {
			continue
		}
		l.box = corners.bounds()
		if columns == nil || (row{last}).compare(l) >= 0 {
			columns = append(columns, nil)
		}
		columns[len(columns)-1], last = append(columns[len(columns)-1], l), l
	}
	return columns
}

// compare is negative if a row is above a line, and 0 if they are level.
func (r row) compare(l line) int {
	const slack = 0.3 // of the height
	if rise := r[0].y() - l.y(); max(rise, -rise) > slack*min(r[0].height(), l.height()) {
		return cmp.Compare(0, rise)
	}
	return 0
}

// isBeside reports whether a column has further cells of some rows. Two columns of prose are both wide, and are read one after the other.
func isBeside(column []line, rows []row) bool {
	const widestFigure, widestValue, widestLabel = 3, 7, 16 // on average, in heights of a line
	var level, added, present float64
	isTable := false
	for _, l := range column {
		i, isLevel := slices.BinarySearchFunc(rows, l, row.compare)
		if !isLevel {
			continue
		}
		if slices.ContainsFunc(rows[i], func(cell line) bool { return cell.left < l.right && l.left < cell.right }) {
			return false
		}
		level, added, present = level+1, added+l.width()/l.height(), present+rows[i][0].width()/rows[i][0].height()
		isTable = isTable || level > 1 || len(rows[i]) > 1
	}
	narrow, wide := min(added, present), max(added, present)
	return isTable && (narrow < widestFigure*level || narrow < widestValue*level && wide < widestLabel*level)
}

func (r row) letters() (run []letter) {
	slices.SortStableFunc(r, func(a, b line) int { return cmp.Compare(a.left, b.left) })
	for _, l := range r {
		run = append(run, l.letters...)
		for !isInWord(run[len(run)-1]) {
			run = run[:len(run)-1]
		}
		run = append(run, letter{rune: ' '})
	}
	run[len(run)-1].rune = '\n'
	return run
}
