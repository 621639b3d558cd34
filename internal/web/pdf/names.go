package pdf

import (
	"cmp"
	"math"
	"slices"
)

// A table's row must begin with its name. The text shows no rule or space between rows, so a line of a tall cell that came before it would be the row above's.

func firstCell(r run) box { return roomOf(cellsOf(r.letters)[0]) }

func (b box) isCentredOn(c, line box) bool {
	const slack = 0.2 // of the line's height
	return math.Abs(b.y()-c.y()) < slack*line.height()
}

// withNamesFirst lifts a name to the top of its row, if it stands in the middle or at the foot. No value is moved.
func withNamesFirst(runs []run, borders []box) (out []run) {
	const tallest = 12 // lines
	for _, row := range rowsOf(runs, borders) {
		followsRow := len(out) > 0 && (out[len(out)-1].isAmongColumns || len(cellsOf(out[len(out)-1].letters)) > 1)
		if at := nameOf(row); at > 0 && followsRow && len(row) <= tallest && row[at].isAmongColumns {
			cells := cellsOf(row[at].letters)
			out = append(out, run{append(slices.Clone(cells[0]), letter{rune: '\n'}), true})
			if row[at].letters = slices.Concat(cells[1:]...); len(cells) == 1 {
				row = slices.Concat(row[:at], row[at+1:])
			}
		}
		out = append(out, row...)
	}
	return out
}

// rowsOf parts lines at each border, and wherever there is more room between them than between those of a cell.
func rowsOf(runs []run, borders []box) (rows [][]run) {
	const leastPadding = 0.12 // of the height
	rooms, leading, start := make([]box, len(runs)), math.Inf(1), 0
	for i, r := range runs {
		rooms[i] = bodyOf(r.letters)
		for j := max(i-2, 0); j < i; j++ { // Another cell's line may come between two of one cell.
			if r.isAmongColumns && runs[j].isAmongColumns && rooms[i].y() < rooms[j].y() && !rooms[i].isBeside(rooms[j]) {
				leading = min(leading, rooms[j].bottom-rooms[i].top)
			}
		}
	}
	for i, room := range rooms {
		if i+1 == len(runs) || isBordered(borders, firstCell(runs[i]), rooms[i+1].y()) || room.bottom-rooms[i+1].top > leading+leastPadding*room.height() {
			rows, start = append(rows, runs[start:i+1]), i+1
		}
	}
	return rows
}

// nameOf returns the line in which a row's leftmost cell begins. It returns 0 if the lines above that may be something else, such as a section's title or a total's terms.
func nameOf(row []run) int {
	leftmost := leftmostOf(row)
	isNamed := func(r run) bool { return firstCell(r).left <= leftmost.right }
	at, name, whole := slices.IndexFunc(row, isNamed), leftmost, leftmost
	for _, r := range row {
		if whole = whole.with(bodyOf(r.letters)); isNamed(r) {
			name = name.with(firstCell(r))
		}
	}
	last := row[len(row)-1]
	goesOnAtFoot := isNamed(last) && slices.ContainsFunc(row[0].letters, isLetter) && slices.ContainsFunc(cellsOf(last.letters), func(cell []letter) bool {
		return slices.ContainsFunc(shiftsOf(cell, cellsOf(row[0].letters)[0]), func(shift float64) bool { return math.Abs(shift) < 1 })
	})
	if goesOnAtFoot || name.isCentredOn(whole, leftmost) {
		return at
	}
	return 0
}

func leftmostOf(runs []run) box {
	return firstCell(slices.MinFunc(runs, func(a, b run) int { return cmp.Compare(firstCell(a).left, firstCell(b).left) }))
}

// inBands reads cells that are centred on one row from the left, so that a value of two lines does not begin before its name.
func inBands(runs []run) []run {
	for start, end := 0, 0; start < len(runs); start = end {
		band := firstCell(runs[start])
		for end = start + 1; end < len(runs) && runs[start].isAmongColumns && runs[end].isAmongColumns && band.isBeside(firstCell(runs[end])); end++ {
			band = band.with(firstCell(runs[end]))
		}
		name := leftmostOf(runs[start:end])
		var names, others []run
		whole := name
		for _, r := range runs[start:end] {
			if cell := firstCell(r); cell.left < name.right {
				names, whole = append(names, r), whole.with(cell)
			} else {
				others = append(others, r)
			}
		}
		if whole.isCentredOn(band, name) {
			copy(runs[start:], append(names, others...))
		}
	}
	return runs
}
