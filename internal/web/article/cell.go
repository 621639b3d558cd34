package article

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// What keeps a value in its place where the tags of a table do not: roles, styles, and the lines within a cell.

var tagOfRole = byWord(map[atom.Atom]string{
	atom.Table: "table grid treegrid", atom.Tbody: "rowgroup", atom.Tr: "row", atom.Td: "cell gridcell", atom.Th: "columnheader rowheader",
})

// claimedTag returns an element's tag, or that of the part of a table whose role it has.
func claimedTag(n *html.Node) atom.Atom {
	if len(n.Attr) == 0 {
		return n.DataAtom
	}
	switch n.DataAtom {
	case 0, atom.Div, atom.Span, atom.Section, atom.P, atom.A, atom.Ul, atom.Ol, atom.Li, atom.Dl, atom.Dt, atom.Dd, atom.Time, atom.Strong, atom.B:
		if tag := tagOfRole[attribute(n, "role")]; tag != 0 {
			return tag
		}
	}
	return n.DataAtom
}

// actingTag heeds the next element's role only where that tag could stand, or a box within a cell would begin another.
func (s *sifter) actingTag(n *html.Node) atom.Atom {
	tag, outer := claimedTag(n), s.innermost().tablePart
	switch {
	case tag == n.DataAtom, tag == atom.Table:
	case isCell(tag) != (outer == atom.Tr), isCell(outer), tag == atom.Tr && lacksCells(n):
		return n.DataAtom
	}
	return tag
}

// lacksCells gives a long row the benefit of the doubt.
func lacksCells(row *html.Node) bool {
	const firstNodes = 32
	seen := 0
	for n := range row.Descendants() {
		seen++
		if seen == firstNodes || isCell(claimedTag(n)) {
			return false
		}
	}
	return true
}

// noteStray takes a text, or an element that claims to be a cell. Outside the cells of a row of roles, they may take a column.
func (s *sifter) noteStray(in setting) {
	if in&(inRoleRow|doubted|absent|unseen) != inRoleRow || s.innermost().tablePart != atom.Tr {
		return
	}
	t := s.table()
	t.hasStray = true
	if t.column > 0 {
		s.line.in |= garbled
	}
}

func isCell(tag atom.Atom) bool { return tag == atom.Td || tag == atom.Th }

// lineMark stands for each end of a line within a cell, so that the lines of one cell can be matched with those of the next.
const lineMark = " ↵ "

// cellLines counts the ends of lines in the open cell that no text has followed yet.
type cellLines struct {
	ends     int
	isFilled bool // the current line takes room
	mayEnd   bool // before the next text
	isParted bool // by a break or an edge, which may be shown only as a space

	isMarked, isUnsure bool // an end was written; one may be missing. With both, lines would be matched wrongly.
}

// end takes a break, or the edge of a block, which ends only a line that has begun.
func (c *cellLines) end(isBreak bool) {
	if isBreak || c.isFilled {
		c.ends, c.isFilled, c.mayEnd = c.ends+1, false, false
	}
}

// endCellLine takes a break, or the edge of a block, within a cell.
func (s *sifter) endCellLine(e element) {
	lines, isBreak := &s.table().lines, e.tag == atom.Br
	lines.isParted = true
	switch box := s.boxBesideText(e.node); {
	case box == nil:
		lines.end(isBreak)
	case isBreak:
		lines.isUnsure = true
	case lines.isFilled && (!isAllOf(box, e.node) || s.tree.mayBeStacked(box)):
		lines.mayEnd = true
	}
}

// isAllOf reports whether a box has no text beside an element within it.
func isAllOf(box, n *html.Node) bool {
	for n != box && !hasTextNear(n) {
		n = n.Parent
	}
	return n == box
}

// boxBesideText returns an element, or a box around it in its cell, that may stand beside other text. Its lines are then not the cell's.
func (s *sifter) boxBesideText(n *html.Node) *html.Node {
	const mostBoxes = 8
	if n.DataAtom == atom.Br {
		n = n.Parent
	}
	for i := 0; i < mostBoxes && n != s.table().cellNode && n.Parent != nil; i, n = i+1, n.Parent {
		isBeside, isKnown := s.beside[n]
		if !isKnown {
			isBeside = hasTextNear(n) && s.tree.mayStandBeside(n)
			s.beside[n] = isBeside
		}
		if isBeside {
			return n
		}
	}
	return nil
}

// hasTextNear looks among an element's nearest siblings.
func hasTextNear(n *html.Node) bool {
	const nearest = 4
	before, after := n.PrevSibling, n.NextSibling
	for range nearest {
		if wordsOf(before) != "" || wordsOf(after) != "" {
			return true
		}
		if before != nil {
			before = before.PrevSibling
		}
		if after != nil {
			after = after.NextSibling
		}
	}
	return false
}

// wordsOf is [shortText] for any node, or none.
func wordsOf(n *html.Node) string {
	switch {
	case n == nil:
		return ""
	case n.Type == html.TextNode:
		return strings.TrimSpace(n.Data)
	}
	return shortText(n)
}

// markLines goes before each text in a row that is surely shown. A heading only wraps, unless figures would meet.
func (s *sifter) markLines(text string, in setting) {
	t, words := s.table(), strings.TrimSpace(text)
	if ends := t.lines.ends; ends > 0 && words != "" {
		t.lines.ends = 0
		if !t.isAtHeadings() || startsWithDigit(words) {
			s.write(strings.Repeat(lineMark, ends), in)
			t.lines.isMarked = true
		}
	}
	if words != "" {
		wouldJoin := t.lines.isParted && groupOfThousands.MatchString(words) && endsInFigure(s.text[s.line.from:])
		t.lines.isParted = false
		if wouldJoin {
			s.write(figureMark, in)
		}
		t.lines.isUnsure = t.lines.isUnsure || t.lines.mayEnd
		if t.lines.isMarked && t.lines.isUnsure {
			s.line.in |= garbled
		}
	}
	isBlankLine := words == "" && strings.Contains(text, "\u00a0")
	t.lines.isFilled = t.lines.isFilled || isBlankLine || strings.ContainsFunc(text, isInWord)
}

// figureMark parts two figures of one cell that a space alone would make into one, as in "5 300".
const figureMark = "; "

var groupOfThousands = regexp.MustCompile(`^\p{Nd}{3}(\P{Nd}|$)`)

func endsInFigure(text []byte) bool {
	last, _ := utf8.DecodeLastRune(bytes.TrimSpace(text))
	return unicode.IsDigit(last)
}

// blankLabel stands for an empty box that a style may set out as a cell.
const blankLabel = " (blank) "

// isBlankCell reports whether an element is empty, and keeps a place among short values, one of which is a figure.
// Those are its row, if another such row has a value in that place, or else its neighbours in a grid.
func (s *sifter) isBlankCell(n *html.Node) bool {
	const leastCells = 3
	if !isBlankBox(n) {
		return false
	}
	if row := s.cellsIn(n.Parent); len(row) >= leastCells && slices.ContainsFunc(row, hasDigit) && s.isFilledElsewhere(n, len(row)) {
		return true
	}
	isUnlike := func(other *html.Node) bool {
		return other != nil && (other.Data != n.Data || len(shortText(other)) > longestName)
	}
	before, after := neighboursOf(n)
	if after == nil || isUnlike(before) || isUnlike(after) || !isBlankBox(after) && !hasDigit(shortText(after)) && (before == nil || !hasDigit(shortText(before))) {
		return false
	}
	return s.tree.mayBeInGrid(n)
}

// isFilledElsewhere looks in the first rows, and in those beside a cell's own. A box that is empty in all is an ornament.
func (s *sifter) isFilledElsewhere(cell *html.Node, width int) bool {
	const firstNodes = 32
	place := 0
	for other, _ := neighboursOf(cell); other != nil; other, _ = neighboursOf(other) {
		place++
	}
	before, after := neighboursOf(cell.Parent)
	rows := []*html.Node{before, after}
	for row := cell.Parent.Parent.FirstChild; row != nil && len(rows) < firstNodes; row = row.NextSibling {
		rows = append(rows, row)
	}
	return slices.ContainsFunc(rows, func(row *html.Node) bool {
		cells := s.cellsIn(row)
		return len(cells) == width && cells[place] != ""
	})
}

func hasDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

func isBlankBox(n *html.Node) bool {
	switch n.DataAtom {
	case atom.Div, atom.Span, atom.P, atom.Li, atom.Dd:
		child := n.FirstChild
		return child == nil || child == n.LastChild && (isSpace(child) || len(child.Attr) == 0 && isBlankBox(child))
	}
	return false
}

// cellsIn returns the texts of an element's children, if those are short, of one tag, and all that it has.
func (s *sifter) cellsIn(row *html.Node) []string {
	cells, isKnown := s.rows[row]
	if isKnown || row == nil {
		return cells
	}
	tag := ""
	for child := range row.ChildNodes() {
		if isSpace(child) {
			continue
		}
		text := shortText(child)
		if child.Type != html.ElementNode || tag != "" && child.Data != tag || len(text) > longestName || len(cells) == maxColumns {
			cells = nil
			break
		}
		tag, cells = child.Data, append(cells, text)
	}
	s.rows[row] = cells
	return cells
}
