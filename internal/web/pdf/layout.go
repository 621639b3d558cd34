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
}

// A grid turns places into counts of letters. A file has one, since a table may run on to the next page without its header.
type grid struct{ margin, unit float64 }

func layoutOf(letters []letter) (l layout) {
	turnUpright(letters)
	l.margin, l.unit = gridOf(letters)
	l.lines = inRows(linesOf(rebroken(letters)))
	for _, line := range l.lines {
		cells := cellsOf(withFiguresApart(line.letters))
		l.rows, l.unit = append(l.rows, cells), narrowed(l.unit, cells)
	}
	return l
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
	followsColumns := false
	for i, cells := range l.rows {
		run := cells[0]
		if len(cells) > 1 || followsColumns || l.lines[i].isAmongColumns {
			run = padded(cells, g.margin+l.shift, g.unit)
		}
		isLoneValue := run[0].rune == padding && len(cells[0]) <= longestValue
		out, followsColumns = append(out, run...), len(cells) > 1 || isLoneValue
	}
	return out
}

// turnUpright turns the letters' rooms until most of them run to the right, as on a page that is printed sideways.
func turnUpright(letters []letter) {
	upward, level := 0.0, 0.0
	for i := 1; i < len(letters); i++ {
		if a, b := letters[i-1], letters[i]; isInWord(a) && isInWord(b) {
			upward, level = upward+b.room.y()-a.room.y(), level+math.Abs(b.room.x()-a.room.x())
		}
	}
	for i, l := range letters {
		if b := l.room; upward > level {
			letters[i].room = box{b.bottom, -b.right, b.top, -b.left}
		} else if -upward > level {
			letters[i].room = box{-b.top, b.left, -b.bottom, b.right}
		}
	}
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
			case !isBroken && l.room.within(before).height() < 0 && !isTurned(out[:last+1]):
				out = append(out, letter{rune: '\n'})
			}
		}
		last, out = len(out), append(out, l)
	}
	return out
}

// isTurned reports whether the last two letters stand one above the other, as in a word that is set sideways.
func isTurned(letters []letter) bool {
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

// withFiguresApart parts digits that touch but differ in size or height, as a footnote's mark does.
func withFiguresApart(run []letter) (out []letter) {
	const leastShift, small = 0.15, 0.78 // of the height
	for i, l := range run {
		before := i - 1
		if before > 0 && strings.ContainsRune(".,", run[before].rune) {
			before--
		}
		isSigned := strings.ContainsRune("-−", l.rune) && i+1 < len(run) && unicode.IsDigit(run[i+1].rune)
		if before >= 0 && unicode.IsDigit(run[before].rune) && (unicode.IsDigit(l.rune) || isSigned) {
			a, b := run[before].room, l.room
			switch shift := leastShift * max(a.height(), b.height()); {
			case b.bottom-a.bottom > shift:
				out = append(out, letter{box: l.box, room: l.room, rune: '^'})
			case a.bottom-b.bottom > shift || min(a.height(), b.height()) < small*max(a.height(), b.height()):
				out = append(out, letter{rune: ' '})
			}
		}
		out = append(out, l)
	}
	return out
}

// cellsOf splits a line at each gap that is wider than two spaces.
func cellsOf(run []letter) (cells [][]letter) {
	const leastGap = 0.8 // of the height
	start, last := 0, -1
	for i, l := range run {
		if !isInWord(l) {
			continue
		}
		if last >= 0 && l.room.left-run[last].room.right > leastGap*l.room.height() {
			cells, start = append(cells, run[start:i]), i
		}
		last = i
	}
	return append(cells, run[start:])
}

func padded(cells [][]letter, margin, unit float64) (run []letter) {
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
		for _, l := range cell {
			l.isInColumn = len(cells) > 1
			run = append(run, l)
		}
	}
	return run
}

// folded leaves single spaces in a line, but for its padding.
func folded(line string) string {
	words := strings.FieldsFunc(line, func(r rune) bool { return r != padding && unicode.IsSpace(r) })
	return strings.TrimRight(strings.ReplaceAll(strings.Join(words, " "), string(padding), " "), " ")
}
