package pdf

import (
	"math"
	"slices"
	"strings"
	"unicode"
)

// padding stands for the room of one letter between columns. Unlike other spaces, it is not folded.
const padding = '\u2007'

// laidOut adds what a page says by position alone: that two figures are not one, and in which column a value stands.
func laidOut(letters []letter) (out []letter) {
	const longestValue = 30 // letters
	turnUpright(letters)
	margin, unit := gridOf(letters)
	var rows [][][]letter
	lines := inRows(linesOf(rejoined(letters)))
	for _, line := range lines {
		cells := cellsOf(withFiguresApart(line.letters))
		rows, unit = append(rows, cells), narrowed(unit, cells)
	}
	followsColumns := false
	for i, cells := range rows {
		run := cells[0]
		if len(cells) > 1 || followsColumns || lines[i].isAmongColumns {
			run = padded(cells, margin, unit)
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

// rejoined drops the line breaks that PDFium puts between letters which touch, as it does within some forms.
func rejoined(letters []letter) (out []letter) {
	last := -1
	for _, l := range letters {
		if isInWord(l) {
			if last >= 0 && out[len(out)-1].rune == '\n' && l.room.continues(out[last].room) {
				out = out[:last+1]
			}
			last = len(out)
		}
		out = append(out, l)
	}
	return out
}

func (b box) continues(before box) bool {
	const slack = 0.1 // of the height
	return max(math.Abs(b.left-before.right), math.Abs(b.bottom-before.bottom)) < slack*b.height()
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
	return margin, max(share*unit/max(count, 1), 1)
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
