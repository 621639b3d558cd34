package pdf

import (
	"math"
	"slices"
	"strings"
	"unicode"
)

// padding stands for the room of one letter between columns. Unlike other spaces, it is not folded.
const padding = '\u2007'

// A layout is a page's lines, with what it says by position alone: that two figures are not one, and in which column a value stands.
type layout struct {
	lines []run
	rows  [][][]letter // the cells of each line
	grid               // that this page alone would need
	shift float64      // of its columns from those of the first page, as facing pages have

	runsLeft bool // as most of its letters do
	drawn    graphics
	shapes   []shape
}

// A grid turns places into counts of letters. A file has one, since a table may run on to the next page without its header.
type grid struct{ margin, unit float64 }

func layoutOf(letters []letter, drawn graphics) (l layout) {
	turn, isTurned := uprightOf(letters)
	for i, each := range letters {
		letters[i].room, letters[i].ink = turn(each.room), turn(each.box)
	}
	if level := levelAngles(letters); level%180 == 90 && !isTurned { // PDFium has given them across their lines.
		doubt(letters)
	}
	ruled := drawn.ruling(turn)
	letters = withoutShadows(letters)
	doubtFigures(letters, ruled)
	l.drawn, l.shapes, l.runsLeft = drawn, ruled.shapes, mostlyRunLeft(letters)
	l.margin, l.unit = gridOf(letters)
	letters, headings := withoutHeadings(letters)
	l.lines = withHeadings(runsOf(letters, ruled.borders), headings)
	usual := usualSpacing(l.lines)
	for at, line := range l.lines {
		ruled.wall(line.letters)
		cells := cellsOf(line.letters)
		for i, cell := range cells {
			doubtSpaced(cell, usual, func(gap box) bool { return isGutter(l.lines, at, gap) })
			cells[i] = withFiguresApart(cell)
		}
		l.rows = append(l.rows, cells)
	}
	ruled.align(l.rows)
	for _, cells := range l.rows {
		l.unit = narrowed(l.unit, cells)
	}
	return l
}

func doubt(letters []letter) {
	for i, l := range letters {
		letters[i].isUnsure = isInWord(l)
	}
}

func runsOf(letters []letter, borders []box) []run {
	return inRows(fromLeft(linesOf(rebroken(letters))), borders)
}

// shiftFrom returns how far the page's fullest row has moved from one like it on the page before, or else 0.
func (l layout) shiftFrom(before layout) float64 {
	const slack = 1 // point
	if len(l.rows) == 0 || len(before.rows) == 0 {
		return 0
	}
	byCells := func(a, b [][]letter) int { return len(a) - len(b) }
	fullest := slices.MaxFunc(l.rows, byCells)
	if len(fullest) != len(slices.MaxFunc(before.rows, byCells)) { // A blank cell could pass for a shift.
		return 0
	}
	for _, cells := range slices.Backward(before.rows) {
		if len(cells) != len(fullest) || len(cells) == 1 {
			continue
		}
		shifts := shiftsOf(cells[0], fullest[0])
		for i := range cells {
			shifts = slices.DeleteFunc(shifts, func(a float64) bool {
				return !slices.ContainsFunc(shiftsOf(cells[i], fullest[i]), func(b float64) bool { return math.Abs(a-b) < slack })
			})
		}
		if len(shifts) > 0 {
			return shifts[0]
		}
	}
	return 0
}

// shiftsOf returns how far a cell has moved if it is set left, set right or centred.
func shiftsOf(from, to []letter) []float64 {
	a, b := roomOf(from), roomOf(to)
	return []float64{b.left - a.left, b.right - a.right, b.x() - a.x()}
}

func roomOf(letters []letter) box {
	var corners outline
	for _, l := range letters {
		if isInWord(l) {
			corners = append(corners, l.room.outline()...)
		}
	}
	return corners.bounds()
}

func (l layout) on(g grid) (out []letter) {
	const longestValue = 30 // letters
	followsColumns, firstColumn := false, box{}
	for i, cells := range l.rows {
		run := asRead(cells[0], l.runsLeft)
		if len(cells) > 1 || followsColumns || l.lines[i].isAmongColumns {
			run = l.padded(cells, g.margin+l.shift, g.unit)
		}
		if len(cells) > 1 {
			firstColumn = roomOf(cells[0])
		}
		isLoneValue := run[0].rune == padding && (len(cells[0]) <= longestValue || followsColumns && roomOf(cells[0]).left > firstColumn.right)
		out, followsColumns = append(out, run...), len(cells) > 1 || isLoneValue
	}
	return out
}

// uprightOf returns what makes most letters run to the right, on a page that is printed sideways too.
func uprightOf(letters []letter) (turn func(box) box, isTurned bool) {
	upward, level := 0.0, 0.0
	for i := 1; i < len(letters); i++ {
		if a, b := letters[i-1], letters[i]; isInWord(a) && isInWord(b) {
			upward, level = upward+b.room.y()-a.room.y(), level+math.Abs(b.room.x()-a.room.x())
		}
	}
	switch {
	case upward > level:
		return func(b box) box { return box{b.bottom, -b.right, b.top, -b.left} }, true
	case -upward > level:
		return func(b box) box { return box{-b.top, b.left, -b.bottom, b.right} }, true
	}
	return func(b box) box { return b }, false
}

// rebroken ends lines by where letters stand. PDFium guesses, and in a form or a sparse table it breaks a line and joins two.
func rebroken(letters []letter) (out []letter) {
	const touching, spaced = 0.1, 0.8 // of the height
	last := -1
	for _, l := range letters {
		if !isInWord(l) {
			out = append(out, l)
			continue
		}
		if last >= 0 && last < len(out)-1 {
			before, isBroken := out[last].room, slices.ContainsFunc(out[last:], func(l letter) bool { return l.rune == '\n' })
			switch {
			case isBroken && (l.room.continues(before) || l.room.stepsFrom(before, touching)):
				out = out[:last+1]
			case isBroken && l.room.left > before.right && (row{{box: before}}.compare(line{box: l.room}) == 0 || l.room.stepsFrom(before, spaced)):
				out = append(out[:last+1], letter{rune: ' '})
			case !isBroken && l.room.within(before).height() < 0 && !areStacked(out[:last+1]):
				out = append(out, letter{rune: '\n'})
			}
		}
		last, out = len(out), append(out, l)
	}
	return out
}

// areStacked reports whether the last two letters stand one above the other, as in a word that is set sideways.
func areStacked(letters []letter) bool {
	a, b := letters[max(len(letters)-2, 0)], letters[len(letters)-1]
	return isInWord(a) && math.Abs(a.room.y()-b.room.y()) > math.Abs(a.room.x()-b.room.x())
}

func (b box) continues(before box) bool {
	const slack = 0.1 // of the height
	return max(math.Abs(b.left-before.right), math.Abs(b.bottom-before.bottom)) < slack*b.height()
}

// stepsFrom reports whether a line goes on, within some gap, into small raised or lowered letters or out of them.
func (b box) stepsFrom(before box, gap float64) bool {
	const smallest, largest = 0.5, 0.9 // of the larger's height
	small, large := min(b.height(), before.height()), max(b.height(), before.height())
	return smallest*large <= small && small < largest*large && b.within(before).height() > small/3 && math.Abs(b.left-before.right) < gap*large
}

// gridOf returns where a page's text begins, and a width so narrow that a cell's letters seldom outrun it.
func gridOf(letters []letter) (margin, unit float64) {
	const share = 0.85 // of the mean width
	margin, count := math.Inf(1), 0.0
	for _, l := range letters {
		if isInWord(l) {
			margin, unit, count = min(margin, l.room.left), unit+l.room.width(), count+1
		}
	}
	if count == 0 {
		return margin, math.Inf(1)
	}
	return margin, max(share*unit/count, 1)
}

// narrowed returns a unit by which no cell of a row outruns the start of the next, however small its print.
func narrowed(unit float64, cells [][]letter) float64 {
	const narrowest, between = 2, 2 // points, and letters
	for i, cell := range cells[:len(cells)-1] {
		cell = cell[slices.IndexFunc(cell, isInWord):]
		unit = min(unit, max((cells[i+1][0].room.left-cell[0].room.left)/float64(len(cell)+between), narrowest))
	}
	return unit
}

const widestSpace = 0.8 // of the height, and more than two spaces

// cellsOf splits a line at each wider gap, and at each rule.
func cellsOf(run []letter) (cells [][]letter) {
	start, last := 0, -1
	for i, l := range run {
		if !isInWord(l) {
			continue
		}
		if last >= 0 && (l.beginsCell || l.room.left-run[last].room.right > widestSpace*l.room.height()) {
			cells, start = append(cells, run[start:i]), i
		}
		last = i
	}
	return append(cells, run[start:])
}

func (l layout) padded(cells [][]letter, margin, unit float64) (run []letter) {
	const widest = 400 // letters
	for _, cell := range cells {
		if first := slices.IndexFunc(cell, isInWord); first >= 0 {
			cell = cell[first:]
			for len(run) > 0 && !isInWord(run[len(run)-1]) {
				run = run[:len(run)-1]
			}
			column := int(min(math.Round((cell[0].room.left-margin)/unit), widest))
			run = append(run, slices.Repeat([]letter{{rune: padding}}, max(column-len(run), 2*min(len(run), 1)))...)
		}
		for _, each := range asRead(cell, l.runsLeft) {
			each.isInColumn = len(cells) > 1
			run = append(run, each)
		}
	}
	return run
}

// folded leaves single spaces in a line, but for its padding.
func folded(line string) string {
	words := strings.FieldsFunc(line, func(r rune) bool { return r != padding && unicode.IsSpace(r) })
	return strings.TrimRight(strings.ReplaceAll(strings.Join(words, " "), string(padding), " "), " ")
}
