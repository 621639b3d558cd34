package pdf

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"unicode"
)

// Words that are set sideways or at a slant, as the headings of narrow columns are.

// isTurned reports whether a letter runs another way than most of its page, once [levelAngles] has seen it.
func (l letter) isTurned() bool {
	const least = 15 // degrees
	return isInWord(l) && least < l.angle && l.angle < 360-least
}

func (l letter) isSlanted() bool { return l.isTurned() && l.angle%90 != 0 }

// levelAngles measures the letters' angles from the commonest, which it returns.
func levelAngles(letters []letter) int {
	var counts [360]int
	for _, l := range letters {
		if isInWord(l) {
			counts[l.angle]++
		}
	}
	level := slices.Index(counts[:], slices.Max(counts[:]))
	for i := range letters {
		letters[i].angle = (letters[i].angle + 360 - level) % 360
	}
	return level
}

// stepTo returns how far another letter is along this one's line, and below it, in heights of a line.
func (l letter) stepTo(next letter) (along, below float64) {
	sin, cos := math.Sincos(float64(l.angle) * math.Pi / 180)
	size := l.size()
	x, y := (next.room.x()-l.room.x())/size, (next.room.y()-l.room.y())/size
	return x*cos + y*sin, x*sin - y*cos
}

func (l letter) isInLineWith(next letter) bool {
	const slack = 0.3
	_, below := l.stepTo(next)
	return l.angle == next.angle && math.Abs(below) <= slack
}

// A heading is a line of turned letters that stands over a table.
type heading struct {
	letters []letter
	foot    box // the room of its lowest letter
}

// turnedLine returns the line that some letters begin with, and how many of them it takes. PDFium breaks such a line anywhere.
func turnedLine(letters []letter) (line []letter, count int) {
	const farthest = 1.5
	line, count = []letter{letters[0]}, 1
	for i := 1; i < len(letters); i++ {
		last, l := line[len(line)-1], letters[i]
		if !isInWord(l) {
			continue
		}
		if along, _ := last.stepTo(l); !last.isInLineWith(l) || math.Abs(along) > farthest {
			break
		}
		if shared := last.room.within(l.room); letters[count].rune == ' ' || i > count && min(shared.width(), shared.height()) < -1 {
			line = append(line, letter{rune: ' '})
		}
		line, count = append(line, l), i+1
	}
	return line, count
}

// rejoined puts each piece of a turned line after the one that it goes on from. PDFium gives them in any order.
func rejoined(letters []letter) []letter {
	var pieces [][]letter
	var turned []int
	for len(letters) > 0 {
		count := 1
		if letters[0].isTurned() {
			_, count = turnedLine(letters)
			turned = append(turned, len(pieces))
		}
		pieces, letters = append(pieces, letters[:count]), letters[count:]
	}
	for _, i := range turned {
		at := slices.IndexFunc(turned, func(j int) bool {
			if j == i || pieces[j] == nil {
				return false
			}
			last := pieces[j][len(pieces[j])-1]
			along, _ := last.stepTo(pieces[i][0])
			return 0 < along && along < 1 && last.isInLineWith(pieces[i][0])
		})
		if at >= 0 {
			pieces[turned[at]], pieces[i] = slices.Concat(pieces[turned[at]], []letter{{rune: '\n'}}, pieces[i]), nil
		}
	}
	return slices.Concat(pieces...)
}

// withoutHeadings takes them out of a page's letters, since they are often drawn last.
func withoutHeadings(letters []letter) (others []letter, headings []heading) {
	if !slices.ContainsFunc(letters, letter.isTurned) {
		return letters, nil
	}
	rows := placesOf(runsOf(slices.DeleteFunc(slices.Clone(letters), letter.isTurned), nil))
	var last letter // of the turned line before
	for letters = rejoined(letters); len(letters) > 0; {
		if !letters[0].isTurned() {
			others, letters = append(others, letters[0]), letters[1:]
			continue
		}
		line, count := turnedLine(letters)
		h := heading{line, line[0].room}
		if end := line[len(line)-1].room; end.bottom < h.foot.bottom {
			h.foot = end
		}
		switch {
		case last.isInLineWith(line[0]) && slices.ContainsFunc(line[:min(2, len(line))], isDigit): // a cell of a table that is itself turned, whose column is lost
			doubt(line)
			others = append(others, line...)
		case h.isOver(rows):
			headings = append(headings, h)
		default:
			others = append(others, line...)
		}
		letters, last = letters[count:], line[len(line)-1]
	}
	doubtSideways(others)
	return others, headings
}

// doubtSideways doubts a figure in several lines that are set sideways among upright ones, since their order is lost. A note in the margin has one.
func doubtSideways(letters []letter) {
	const widestLeading, longest = 2, 40 // heights of a line
	var sideways []*letter
	for i, l := range letters {
		if l.isTurned() && l.angle%180 == 90 {
			sideways = append(sideways, &letters[i])
		}
	}
	isOverALine := func(digit letter) bool {
		return isDigit(digit) && anyOf(sideways, func(l letter) bool {
			along, below := digit.stepTo(l)
			return l.angle == digit.angle && !digit.isInLineWith(l) && math.Abs(below) < widestLeading && math.Abs(along) < longest
		})
	}
	if anyOf(sideways, isOverALine) {
		for _, l := range sideways {
			l.isUnsure = true
		}
	}
}

func placesOf(runs []run) (rows []line) {
	for _, r := range runs {
		rows = append(rows, line{roomOf(r.letters), r.letters})
	}
	return rows
}

// rowUnder returns the nearest, or len(rows).
func (h heading) rowUnder(rows []line) int {
	nearest := len(rows)
	for i, r := range rows {
		if r.y() < h.foot.bottom && (nearest == len(rows) || r.y() > rows[nearest].y()) {
			nearest = i
		}
	}
	return nearest
}

// isOver tells a heading from a watermark, a note in the margin, and the name of the rows beside it.
func (h heading) isOver(rows []line) bool {
	const few = 3 // rows, since the first may be blank
	whole, beside := roomOf(h.letters), 0
	for _, r := range rows {
		if whole.isLevelWith(r.box) && slices.ContainsFunc(r.letters, isDigit) {
			beside++
		}
	}
	under := rows[h.rowUnder(rows):]
	return beside <= 1 && slices.ContainsFunc(under[:min(len(under), few)], func(r line) bool { return r.left < h.foot.right && len(cellsOf(r.letters)) > 1 })
}

func isDigit(l letter) bool  { return unicode.IsDigit(l.rune) }
func isLetter(l letter) bool { return unicode.IsLetter(l.rune) }

var errCrowded = failure{errors.New("a table's figures stand too close to tell which turned heading each is under")}

// wraps reports whether the next line is more of this heading. It fails if they may head two columns that are read as one.
func (h heading) wraps(next heading, under []line) bool {
	const widestLeading = 1.35
	along, below := h.letters[len(h.letters)-1].stepTo(next.letters[0])
	wraps := next.letters[0].angle%90 == 0 && 0 < below && below < widestLeading && along < 1
	for _, r := range under {
		cells := cellsOf(r.letters)
		cellUnder := func(h heading) int {
			return slices.IndexFunc(cells, func(cell []letter) bool { return roomOf(cell).within(h.foot).width() > 0 })
		}
		switch a, b := cellUnder(h), cellUnder(next); {
		case a < 0 || b < 0:
		case a != b:
			wraps = false
		case !slices.ContainsFunc(cells[a], isLetter) && len(splitAfter(cells[a], endsWord)) > 1:
			panic(errCrowded)
		}
	}
	return wraps
}

// withHeadings gives each a line above its table, which begins where its column does. On one line they would outrun their columns.
func withHeadings(runs []run, headings []heading) (all []run) {
	if headings == nil {
		return runs
	}
	rows, above := placesOf(runs), make([][]heading, len(runs)+1)
	for len(headings) > 0 {
		h, at, count := headings[0], headings[0].rowUnder(rows), 1
		for ; count < len(headings) && headings[count-1].wraps(headings[count], rows[at:]); count++ {
			h.letters = append(append(h.letters, letter{rune: ' '}), headings[count].letters...)
			h.foot.left = min(h.foot.left, headings[count].foot.left)
		}
		above[at], headings = append(above[at], h), headings[count:]
	}
	for i := range above {
		slices.SortStableFunc(above[i], func(a, b heading) int { return cmp.Compare(a.foot.left, b.foot.left) })
		for _, h := range above[i] {
			if len(all) > 0 { // It may be an upright heading.
				all[len(all)-1].isAmongColumns = true
			}
			for j := range h.letters {
				h.letters[j].room = h.foot
			}
			all = append(all, run{append(h.letters, letter{rune: '\n'}), true})
		}
		all = append(all, runs[i:min(i+1, len(runs))]...)
	}
	return all
}
