package article

import (
	"bytes"
	"math/bits"
	"strconv"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// A few bytes of markup can span a great many cells, so spans are bounded.
const (
	maxColumns  = 64
	maxSpanRows = 65534
	maxSpanned  = 20_000 // cells in a page
	maxRepeated = 80     // bytes; a longer text stays in its first cell
)

// A table keeps its columns in line. A cell that spans several is written in
// each, since a reader of text can only count the bars to find a value's heading.
type table struct {
	row, column  int
	above        []span // by column
	hasHeader    bool
	notForValues uint64 // columns, by their headings
	collapsed    uint64 // columns, by their <col>
	cols         int    // that those have named so far
	rowLine      int    // in which the last cell began

	wavers, headWavers uint64 // the columns whose cells may take no room, in this row and in the header
	hasData            bool   // this row is no header
	hasStray           bool   // see [sifter.noteStray]
	unsureUntil        int    // the first row that no span can reach, whichever rows take room

	cell           span // the open one
	cellNode       *html.Node
	cellAt, inLine int    // where its text starts, and in which line
	icon           string // what stands for one in it that was not read
	lines          cellLines
	isInMenu       bool // or the comments, of a page that is laid out as a table
}

type span struct {
	rows, columns int
	place         int // its column, counted from 1, if it states that
	until         int // the first row that it does not reach
	text          string
}

// rowsOf reads a rowspan, of which 0 means all the rest of its group.
func rowsOf(value string) int {
	if strings.TrimSpace(value) == "0" {
		return maxSpanRows
	}
	return spanOf(value, maxSpanRows)
}

func spanOf(value string, most int) int {
	value = strings.TrimSpace(value)
	n, _ := strconv.Atoi(strings.TrimSuffix(value, strings.TrimLeft(value, "+0123456789")))
	return min(max(n, 1), most)
}

func (s *sifter) table() *table { return &s.tables[len(s.tables)-1] }

func (t *table) isAtHeadings() bool { return t.row == 0 && !t.hasData }

// addColumns takes a <col> or a <colgroup>. Only visibility:collapse hides its cells.
func (t *table) addColumns(e *element) {
	for child := range e.node.ChildNodes() {
		if child.DataAtom == atom.Col {
			return
		}
	}
	span := spanOf(attribute(e.node, "span"), maxColumns)
	if e.setting&(collapsed|doubted|absent) == collapsed|doubted {
		t.collapsed |= (1<<span - 1) << t.cols
	}
	t.cols += span
}

func (s *sifter) startCell(e *element, size span, around setting) {
	t, own := s.table(), e.setting&^around
	t.lines, t.cellNode = cellLines{}, e.node
	t.hasHeader = t.hasHeader || e.tag == atom.Th
	followsHidden := t.column == 0 && s.full.in&doubted != 0
	if followsHidden || t.column > 0 && own.takesNoRoom() {
		s.write(" | ", around|doubted)
	}
	if own.takesNoRoom() {
		return
	}
	if t.hasHeader && t.column > 0 && t.rowLine != s.ended && s.spanned < maxSpanned { // A long cell has broken the row.
		s.endLine()
		s.write(strings.Repeat(" | ", t.column-1), around)
		s.spanned += t.column
	}
	s.fillFromAbove(around)
	for ; t.column+1 < size.place && s.spanned < maxSpanned; s.spanned++ {
		s.nextColumn("", around)
	}
	if taken := uint64(1<<max(size.columns, 1)-1) << t.column; taken != 0 && t.collapsed&taken == taken {
		e.setting |= doubted
	}
	t.isInMenu = t.column == 0 && (own&comments != 0 || own&aside != 0 && leadsElsewhere(e.node))
	if t.isInMenu && !t.hasHeader {
		return
	}
	t.hasData = t.hasData || e.tag == atom.Td
	if own&wavering != 0 {
		t.wavers |= (1<<max(size.columns, 1) - 1) << t.column
	} else if isOutOfOrder := 0 < size.place && size.place <= t.column; isOutOfOrder || t.mayBeShifted() {
		s.line.in |= garbled
	}
	if t.hasStray {
		s.line.in |= garbled
	}
	s.nextColumn("", around)
	t.cell, t.cellAt, t.inLine, t.rowLine, t.icon = size, len(s.text), s.ended, s.ended, ""
}

// mayBeShifted reports whether the next cell's heading depends on a guess at what takes room.
func (t *table) mayBeShifted() bool {
	inHeader := bits.OnesCount64(t.headWavers & (1<<t.column - 1))
	return t.row < t.unsureUntil || t.row > 0 && t.hasData && bits.OnesCount64(t.wavers) != inHeader
}

// leadsElsewhere reports whether an element has several links near its start.
func leadsElsewhere(n *html.Node) bool {
	const several, near = 2, 100
	links, seen := 0, 0
	for inner := range n.Descendants() {
		if inner.DataAtom == atom.A {
			links++
		}
		seen++
		if seen == near {
			break
		}
	}
	return links >= several
}

func (s *sifter) endCell(around setting) {
	t := s.table()
	t.lines = cellLines{}
	s.noteHeading()
	if t.hasHeader && t.hasData && t.cellAt == len(s.text) && t.column > 0 && t.notForValues>>(t.column-1)&1 == 0 {
		s.write(t.icon, around)
	}
	if t.isInMenu {
		s.endLine()
	}
	cell := t.cell
	t.cell, t.isInMenu = span{}, false
	if cell.rows <= 1 && cell.columns <= 1 {
		return
	}
	s.cut = s.cut || s.spanned >= maxSpanned
	if text := bytes.TrimSpace(s.text[min(t.cellAt, len(s.text)):]); t.inLine == s.ended && len(text) <= maxRepeated {
		cell.text = string(text)
	}
	for i := 0; i < max(1, cell.columns) && t.column < maxColumns && s.spanned < maxSpanned; i++ {
		s.spanned++
		if i > 0 {
			s.nextColumn(cell.text, around)
		}
		for len(t.above) < t.column {
			t.above = append(t.above, span{})
		}
		cell.until = t.row + cell.rows
		if !around.takesNoRoom() && cell.until > t.above[t.column-1].until {
			t.above[t.column-1] = cell
		}
	}
}

// endRow counts a row that is struck out, but not one that takes no room.
func (s *sifter) endRow(in, around setting) {
	t := s.table()
	if (in&^around)&wavering != 0 {
		reach := 0
		for _, cell := range t.above {
			if cell.rows > 1 {
				reach = max(reach, cell.until, t.unsureUntil)
			}
		}
		if reach > t.row {
			t.unsureUntil = reach + 1
		}
	}
	if !(in &^ around).takesNoRoom() {
		for i := t.column; i < len(t.above) && in&unseen == 0; i++ {
			for t.above[i].until > t.row && t.column < i {
				s.nextColumn("", in)
			}
			s.fillFromAbove(in)
		}
		if t.row == 0 || !t.hasData && t.wavers != 0 {
			t.headWavers = t.wavers
		}
		t.row++
	}
	t.column, t.wavers, t.hasData, t.hasStray = 0, 0, false, false
}

func (s *sifter) fillFromAbove(in setting) {
	for t := s.table(); t.column < len(t.above) && t.above[t.column].until > t.row && !in.takesNoRoom(); s.spanned++ {
		if s.spanned >= maxSpanned {
			s.cut, t.above = true, nil
			return
		}
		s.nextColumn(t.above[t.column].text, in)
	}
}

func (s *sifter) nextColumn(text string, in setting) {
	t := s.table()
	t.column, t.lines = t.column+1, cellLines{}
	if t.column > 1 {
		s.write(" | ", in)
	}
	s.write(text, in)
}
