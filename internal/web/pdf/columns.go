package pdf

import (
	"cmp"
	"math"
	"slices"
)

// A row is the lines that stand level with each other. Their boxes are those of their letters' rooms.
type row []line

// A run is a line as it is read.
type run struct {
	letters        []letter
	isAmongColumns bool // so even a lone cell must keep its place
}

// A passage is some rows that are read together, from the top down.
type passage struct {
	rows       []row
	hasColumns bool
}

func (p *passage) add(lines ...line) {
	for _, l := range lines {
		if i, isLevel := slices.BinarySearchFunc(p.rows, l, row.compare); isLevel {
			p.rows[i] = append(p.rows[i], l)
		} else {
			p.rows = slices.Insert(p.rows, i, row{l})
		}
	}
}

// inRows returns the lines as they were drawn. But what was drawn late joins its row, as a table's column or a form's value does.
func inRows(lines []line, borders []box) []run {
	var passages []*passage
	pen := pen{last: box{math.Inf(-1), 0, math.Inf(-1), 0}, floor: math.Inf(1)}
	for _, column := range columnsOf(lines) {
		home := homeOf(column, passages, borders)
		pairs := pairsAmong(column, passages)
		isOfTable := home != nil || pairs != nil && areOfTable(pairs, borders)
		if isLate := pen.follow(column, pairs); isLate && isOfTable {
			passages = joined(passages, column, home)
			continue
		}
		if home != nil {
			since := passages[slices.Index(passages, home):]
			for _, p := range since {
				p.hasColumns = true
			}
			// What runs on below may begin a table's next row, so it must not overtake the cells that were drawn since.
			below := slices.IndexFunc(column, func(l line) bool { return home.rows[len(home.rows)-1].compare(l) < 0 })
			if below >= 0 && len(since) > 1 {
				home.add(column[:below]...)
				home, column = &passage{hasColumns: true}, column[below:]
				passages = append(passages, home)
			}
		} else {
			column = slices.DeleteFunc(column, func(l line) bool { return fillsBlank(l, passages) })
			home = &passage{hasColumns: isOfTable && len(column) > 0}
			passages = append(passages, home)
		}
		home.add(column...)
	}
	var runs []run
	for _, p := range passages {
		for _, r := range p.rows {
			runs = append(runs, run{r.letters(), p.hasColumns})
		}
	}
	return inBands(withNamesFirst(runs, borders))
}

// A pen follows the drawing of a page, to tell a row's next cell from a column that comes after the rows.
type pen struct {
	last  box     // the cell that was drawn last
	floor float64 // the foot of the lowest row that it has left
}

// follow reports whether a column stands beside a row that the pen has left, or beside more lines than a cell is likely to have.
func (p *pen) follow(column []line, pairs []pair) (isLate bool) {
	const tallestCell = 4
	isLate = len(pairs) > tallestCell || len(pairs) > 0 && (pairs[0].line.y() > p.floor || column[0].left < p.last.right)
	for i, l := range column {
		if i == 0 && isLate || l.left < p.last.left-l.height() {
			p.floor = min(p.floor, p.last.bottom)
		}
		cells := cellsOf(l.letters)
		p.last = roomOf(cells[len(cells)-1])
	}
	return isLate
}

// joined makes one passage of a late column and all that it stands beside, since each cell that wraps has ended one.
func joined(passages []*passage, column []line, home *passage) (left []*passage) {
	var table *passage
	for _, p := range passages {
		switch {
		case p != home && (!p.isAlongside(column) || p.isProse()):
			left = append(left, p)
		case table == nil:
			left, table = append(left, p), p
		default:
			table.add(slices.Concat(p.rows...)...)
		}
	}
	if table == nil { // It is a column of figures beside prose.
		table = new(passage)
		left = append(left, table)
	}
	table.hasColumns = true
	table.add(column...)
	return left
}

// homeOf returns the nearest passage whose rows a column has further cells of, or nil.
func homeOf(column []line, passages []*passage, borders []box) (home *passage) {
	nearest := math.Inf(1)
	for i, p := range slices.Backward(passages) {
		pairs := pairsOf(column, p.rows)
		isMostlyLevel := 2*len(pairs) >= len(column)
		isNext := i == len(passages)-1 && (len(pairs) > 1 || len(pairs) == 1 && len(pairs[0].row) > 1)
		if (isMostlyLevel || isNext) && (isOfValues(pairs) || isWideTable(pairs, column, p.rows, borders)) && pairs[0].distance() < nearest {
			home, nearest = p, pairs[0].distance()
		}
	}
	return home
}

// fillsBlank adds a line to a row that has left a place for it, if there is one.
func fillsBlank(l line, passages []*passage) bool {
	for _, p := range slices.Backward(passages) {
		if pairs := pairsOf([]line{l}, p.rows); pairs != nil && pairs[0].distance() == 0 {
			p.add(l)
			return true
		}
	}
	return false
}

// columnsOf parts lines wherever the next is no further down the page.
func columnsOf(lines []line) (columns [][]line) {
	var last line
	for _, l := range lines {
		if !slices.ContainsFunc(l.letters, isInWord) {
			continue
		}
		l.box = bodyOf(l.letters)
		if columns == nil || (row{last}).compare(l) >= 0 {
			columns = append(columns, nil)
		}
		columns[len(columns)-1], last = append(columns[len(columns)-1], l), l
	}
	return columns
}

// bodyOf returns a line's room, without what its few raised or lowered letters add.
func bodyOf(letters []letter) box {
	const twoLines = 1.7 // which PDFium gives as one if a hyphen joins them
	var tops, bottoms []float64
	for _, l := range letters {
		if isInWord(l) {
			tops, bottoms = append(tops, l.room.top), append(bottoms, l.room.bottom)
		}
	}
	b := roomOf(letters)
	if body := (box{b.left, median(bottoms), b.right, median(tops)}); b.height() < twoLines*body.height() {
		return body
	}
	return b
}

// compare is negative if a row is above a line, and 0 if they are level.
func (r row) compare(l line) int {
	const slack = 0.3 // of the height
	if rise := r[0].y() - l.y(); max(rise, -rise) > slack*min(r[0].height(), l.height()) {
		return cmp.Compare(0, rise)
	}
	return 0
}

func (r row) letters() (run []letter) {
	byLeft := func(a, b line) int { return cmp.Compare(a.left, b.left) }
	slices.SortStableFunc(r, byLeft)
	for i := 1; i < len(r); i++ {
		if r[i].left < r[i-1].right { // One lies in a blank of the other.
			r = r.phrases()
			slices.SortStableFunc(r, byLeft)
			break
		}
	}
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

// phrases parts a row's lines at their blanks: after a rule to write on, and wherever a figure would fit.
func (r row) phrases() (phrases row) {
	const leastGap = 0.6 // of the height
	for _, l := range r {
		var last *letter
		for i, each := range l.letters {
			if isInWord(each) {
				endsRule := last != nil && isRule(*last) && !isRule(each) && (last.rune == '_' || !isInWord(l.letters[i-1]))
				if last == nil || endsRule || each.room.left-last.room.right > leastGap*each.room.height() {
					phrases = append(phrases, line{box: each.room})
				}
				last = &l.letters[i]
			}
			if last != nil {
				phrases[len(phrases)-1].letters = append(phrases[len(phrases)-1].letters, each)
			}
		}
	}
	return phrases
}

// isRule reports whether a letter may be part of a line to write on.
func isRule(l letter) bool { return l.rune == '_' || l.rune == '.' || l.rune == '…' }
