package pdf

import (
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
// A needless join refuses quotes that span lines, but a missed one may give a row another's value.
func isWideTable(pairs []pair, column []line, rows []row) bool {
	var beside []line
	for _, r := range rows {
		if r.compare(column[0]) >= 0 && r.compare(column[len(column)-1]) <= 0 {
			beside = append(beside, r[0])
		}
	}
	if len(pairs) < 2 || 4*len(pairs) < 3*min(len(column), len(beside)) {
		return false
	}
	return !runsOn(column) || !runsOn(beside) || breakAlike(column, beside)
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
