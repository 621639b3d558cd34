package pdf

import (
	"cmp"
	"math"
	"slices"
	"unicode"
)

// Whether a column belongs to the rows beside it. Two columns of prose do not, and are read one after the other.

// A pair is a line, and the row that it is level with.
type pair struct {
	line line
	row  row
}

// pairsOf returns nil if any line of a column is drawn over a row's words.
func pairsOf(column []line, rows []row) (pairs []pair) {
	for _, l := range column {
		i, isLevel := slices.BinarySearchFunc(rows, l, row.compare)
		if !isLevel {
			continue
		}
		if slices.ContainsFunc(rows[i], l.clashes) {
			return nil
		}
		pairs = append(pairs, pair{l, rows[i]})
	}
	return pairs
}

// isBeside reports whether two lines are level, or as far from it as the cells of a row that are centred on it.
func (b box) isBeside(c box) bool { return b.within(c).height() > min(b.height(), c.height())/4 }

// pairsAmong pairs each line with the nearest row beside it, or else just above or below it, in whatever passage.
func pairsAmong(column []line, passages []*passage) (pairs []pair) {
	passages = slices.DeleteFunc(slices.Clone(passages), func(p *passage) bool { return !p.isAlongside(column) })
	for _, l := range column {
		var beside []pair
		for _, p := range passages {
			for _, r := range p.rowsBeside(l) {
				beside = append(beside, pair{l, r})
			}
		}
		for _, p := range passages {
			if i, _ := slices.BinarySearchFunc(p.rows, l, row.compare); beside == nil && 0 < i && i < len(p.rows) {
				beside = []pair{{l, p.rows[i-1]}, {l, p.rows[i]}}
			}
		}
		if beside != nil {
			pairs = append(pairs, slices.MinFunc(beside, func(a, b pair) int { return cmp.Compare(a.distance(), b.distance()) }))
		}
	}
	return pairs
}

func (p *passage) rowsBeside(l line) []row {
	i, _ := slices.BinarySearchFunc(p.rows, l, row.compare)
	return slices.DeleteFunc(slices.Clone(p.rows[max(i-1, 0):min(i+1, len(p.rows))]), func(r row) bool { return !r[0].isBeside(l.box) })
}

// isAlongside reports whether a column shares some of a passage's height, and is drawn over none of its words.
func (p *passage) isAlongside(column []line) bool {
	return len(p.rows) > 0 && p.rows[0][0].with(p.rows[len(p.rows)-1][0].box).within(column[0].with(column[len(column)-1].box)).height() > column[0].height()/4 &&
		!slices.ContainsFunc(column, func(l line) bool {
			return slices.ContainsFunc(p.rowsBeside(l), func(r row) bool { return slices.ContainsFunc(r, l.clashes) })
		})
}

// isProse reports whether a passage is one wide column of running text.
func (p *passage) isProse() bool {
	const fewest, narrowest = 4, 7 // lines, and heights of one
	var lines []line
	for _, r := range p.rows {
		lines = append(lines, r[0])
	}
	widest := slices.MaxFunc(lines, func(a, b line) int { return cmp.Compare(a.width(), b.width()) })
	return !p.hasColumns && len(lines) >= fewest && widest.width() > narrowest*widest.height() && runsOn(lines) &&
		!slices.ContainsFunc(p.rows, func(r row) bool { return r.hasCells() || r[0].within(widest.box).width() < 0 })
}

func (r row) hasCells() bool { return len(r) > 1 || len(cellsOf(r[0].letters)) > 1 }

// areOfTable reports whether one side is narrow, or many of the lines have columns already, or rules run between them.
func areOfTable(pairs []pair, borders []box) bool {
	count := 0
	for _, p := range pairs {
		if p.row.hasCells() || (row{p.line}).hasCells() {
			count++
		}
	}
	beside := slices.DeleteFunc(slices.Clone(pairs), func(p pair) bool { return !p.line.isBeside(p.row[0].box) })
	return isOfValues(pairs) || 2*count >= len(pairs) || len(beside) > 1 && areRuled(beside, borders)
}

func (l line) clashes(other line) bool {
	isInked := func(l letter) bool { return isInWord(l) && !isRule(l) }
	return l.touches(other.box) && slices.ContainsFunc(l.letters, func(a letter) bool {
		return isInked(a) && slices.ContainsFunc(other.letters, func(b letter) bool {
			return isInked(b) && b.room.left <= a.room.x() && a.room.x() <= b.room.right
		})
	})
}

func (p pair) distance() float64 {
	least := math.Inf(1)
	for _, cell := range p.row {
		least = min(least, max(cell.left-p.line.right, p.line.left-cell.right, 0))
	}
	return least
}

// isFilledIn reports whether the line stands in a blank of its row, or one of the two is a label.
func (p pair) isFilledIn() bool {
	left := p.row[len(p.row)-1]
	if p.line.left < left.left {
		left = p.line
	}
	for _, l := range slices.Backward(left.letters) {
		if isInWord(l) {
			return l.rune == ':' || p.distance() == 0
		}
	}
	return false
}

// isOfValues reports whether one side is too narrow for prose, or the lines fill in a form.
func isOfValues(pairs []pair) bool {
	const widestFigure, widestValue, widestLabel = 3, 7, 16 // on average, in heights of a line
	var added, present float64
	isForm, level := true, float64(len(pairs))
	for _, p := range pairs {
		added, present = added+p.line.width()/p.line.height(), present+p.row[0].width()/p.row[0].height()
		isForm = isForm && p.isFilledIn()
	}
	narrow, wide := min(added, present), max(added, present)
	return isForm || narrow < widestFigure*level || narrow < widestValue*level && wide < widestLabel*level
}

// isWideTable takes wide columns whose lines are level for a table, unless both read as running prose.
// A needless join shows prose side by side, as its page does, but a missed one may give a row another's value.
func isWideTable(pairs []pair, column []line, rows []row, borders []box) bool {
	var beside []line
	for _, r := range rows {
		if r.compare(column[0]) >= 0 && r.compare(column[len(column)-1]) <= 0 {
			beside = append(beside, r[0])
		}
	}
	if len(pairs) < 2 || 4*len(pairs) < 3*min(len(column), len(beside)) {
		return false
	}
	return !runsOn(column) || !runsOn(beside) || breakAlike(column, beside) || areRuled(pairs, borders)
}

// areRuled reports whether a border runs between the same two lines of both columns.
func areRuled(pairs []pair, borders []box) bool {
	areParted := func(upper, lower line) bool { return isBordered(borders, upper.box, lower.y()) }
	for i, p := range pairs[1:] {
		if areParted(pairs[i].line, p.line) && areParted(pairs[i].row[0], p.row[0]) {
			return true
		}
	}
	return false
}

// isBordered reports whether a border runs under most of a line, and above some height.
func isBordered(borders []box, upper box, floor float64) bool {
	from := func(y float64) int {
		i, _ := slices.BinarySearchFunc(borders, y, func(b box, y float64) int { return cmp.Compare(b.y(), y) })
		return i
	}
	return slices.ContainsFunc(borders[from(floor):max(from(floor), from(upper.y()))], func(b box) bool { return 2*b.within(upper).width() > upper.width() })
}

// runsOn reports whether many lines go on with the sentence of a full line just above.
func runsOn(lines []line) bool {
	const full = 0.8 // of the widest
	count, widest := 0, 0.0
	for _, l := range lines {
		widest = max(widest, l.width())
	}
	for i, l := range lines[1:] {
		first := l.letters[slices.IndexFunc(l.letters, isInWord)].rune
		if unicode.IsLetter(first) && !unicode.IsUpper(first) && lines[i].width() > full*widest {
			count++
		}
	}
	return 3*count >= len(lines)-1
}

// breakAlike reports whether all the paragraphs of one column begin level with those of another, as cells of several lines do.
// One break in each is too often level by chance.
func breakAlike(a, b []line) bool {
	a, b = afterBreaks(a), afterBreaks(b)
	if len(a) > len(b) {
		a, b = b, a
	}
	return len(a) > 0 && len(b) > 1 && !slices.ContainsFunc(a, func(l line) bool {
		return !slices.ContainsFunc(b, func(other line) bool { return row{l}.compare(other) == 0 })
	})
}

func afterBreaks(lines []line) (firsts []line) {
	const leastBreak = 0.5 // of the height
	for i, l := range lines[1:] {
		if lines[i].bottom-l.top > leastBreak*l.height() {
			firsts = append(firsts, l)
		}
	}
	return firsts
}
