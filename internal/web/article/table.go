package article

import (
	"bytes"
	"strconv"
	"strings"
)

// A few bytes of markup can span a great many cells, so spans are bounded.
const (
	maxColumns  = 64
	maxSpanRows = 100
	maxSpanned  = 20_000 // cells in a page
	maxRepeated = 80     // bytes; a longer text stays in its first cell
)

// A table keeps its columns in line. A cell that spans several is written in
// each, since a reader of text can only count the bars to find a value's heading.
type table struct {
	column int
	above  []span // by column

	cell           span // the open one
	cellAt, inLine int  // where its text starts, and in which line
}

type span struct {
	rows, columns int
	text          string
}

func spanOf(value string, most int) int {
	n, _ := strconv.Atoi(strings.TrimSpace(value))
	return min(max(n, 1), most)
}

func (s *sifter) table() *table { return &s.tables[len(s.tables)-1] }

func (s *sifter) startCell(size span, in, around setting) {
	t := s.table()
	s.fillFromAbove(around)
	if t.column == 0 && in&^around&aside != 0 {
		t.inLine = -1 // the menu of a page that is laid out as a table
		return
	}
	s.nextColumn("", around)
	t.cell, t.cellAt, t.inLine = size, len(s.text), s.ended
}

func (s *sifter) endCell(around setting) {
	t := s.table()
	cell := t.cell
	t.cell = span{}
	if t.inLine != s.ended || cell.rows <= 1 && cell.columns <= 1 {
		return
	}
	if text := bytes.TrimSpace(s.text[min(t.cellAt, len(s.text)):]); len(text) <= maxRepeated {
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
		t.above[t.column-1] = span{rows: cell.rows - 1, text: cell.text}
	}
}

func (s *sifter) endRow(in setting) {
	s.fillFromAbove(in)
	s.table().column = 0
}

func (s *sifter) fillFromAbove(in setting) {
	for t := s.table(); t.column < len(t.above) && t.above[t.column].rows > 0 && s.spanned < maxSpanned; s.spanned++ {
		t.above[t.column].rows--
		s.nextColumn(t.above[t.column].text, in)
	}
}

func (s *sifter) nextColumn(text string, in setting) {
	t := s.table()
	t.column++
	if t.column > 1 {
		s.write(" | ", in)
	}
	s.write(text, in)
}
