package article

import (
	"bytes"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

// A sifter makes an outline in one walk over a tree. It leaves out only
// what cannot be seen, and judges nothing else.
type sifter struct {
	*outline
	marks   map[*html.Node]setting
	open    []element
	tables  []table // those that are open, after one for stray cells
	spanned int     // cells filled in

	ended  int  // lines, empty ones too
	line   line // the one being written, at the end of the text
	lowest int  // nothing in open[:lowest] has closed since that line began

	full     line   // that line with its doubted words, once it has some
	fullText []byte // of all such lines
	leadIn   []byte // doubted marks since the last sure text, which count if doubted words follow

	rows   map[*html.Node][]string // see [sifter.cellsIn]
	beside map[*html.Node]bool     // see [sifter.boxBesideText]

	joint         joint     // between the line and the next text
	edges         []edge    // that lie there
	followsUnread bool      // the next text follows a sign that could not be read
	unsureSigns   signKinds // that were left out before the next text
	marker        marker    // of an item whose first line is yet to end
}

type element struct {
	node    *html.Node
	tag     atom.Atom
	marks   setting // on the node itself
	setting setting
	part    int

	tablePart atom.Atom // the innermost table, row or cell

	isBuried bool   // it, or one around it, is removed for good
	textFrom int    // where its text starts
	link     int    // if it is one, counted from 1
	datetime string // if it is a <time>
	after    joint
	items    *numbering // if the innermost list is an <ol>
}

func sift(t *tree) *outline {
	s := &sifter{outline: newOutline(), marks: t.marks, tables: []table{{}}, rows: map[*html.Node][]string{}}
	s.tree, s.cut, s.beside = t, t.cut, map[*html.Node]bool{}
	s.open = append(t.open[:0], element{})
	s.walk(t.root)
	t.open = s.open
	s.endLine()
	s.parts[0].to = len(s.lines)
	for i := range s.parts {
		s.parts[i].to = min(s.parts[i].to, len(s.lines)) // The last line may have come to nothing.
	}
	for i := range s.doubted {
		s.doubted[i].from += len(s.text)
		s.doubted[i].to += len(s.text)
	}
	s.text = append(s.text, s.fullText...)
	return s.outline
}

func (s *sifter) walk(n *html.Node) {
	switch e := s.innermost(); {
	case n.Type == html.TextNode && e.setting&unseen == 0 && e.marks&(speck|shown) == speck:
		s.addSpeck(n.Data, e.setting)
	case n.Type == html.TextNode && e.setting&unseen == 0:
		s.addText(n.Data, e.setting)
	case n.Type == html.TextNode:
		s.noteCarried(n.Data)
		if e.tag == atom.P && e.setting&aside == 0 && len(n.Data) >= minSentence {
			s.hidden += len(n.Data)
		}
	case n.Type == html.ElementNode:
		s.walkElement(n)
	}
}

func (s *sifter) walkElement(n *html.Node) {
	switch marks := s.marks[n]; {
	case marks&ignored != 0:
		s.joint = max(s.joint, gap)
		if isCell(s.actingTag(n)) { // It keeps its column.
			s.push(n, marks)
			s.pop()
		}
	case len(s.open) > bound.MaxDepth:
		s.cut = true
	default:
		s.push(n, marks)
		for child := n.FirstChild; child != nil; child = child.NextSibling {
			s.walk(child)
		}
		s.pop()
	}
}

func (s *sifter) innermost() *element { return &s.open[len(s.open)-1] }

func (s *sifter) push(n *html.Node, marks setting) {
	around := s.innermost().setting
	tag := s.actingTag(n)
	own, more := s.settingOf(n, tag, marks)
	e := element{node: n, marks: marks, items: s.innermost().items, tag: tag, setting: around | own, part: s.innermost().part, datetime: more.datetime}
	e.isBuried = s.innermost().isBuried || isBuried(n, own)
	e.tablePart = s.innermost().tablePart
	if e.tag == atom.Table || e.tag == atom.Tr || isCell(e.tag) {
		e.tablePart = e.tag
	}
	s.breakAt(&e, around, false)
	if e.setting&comments == 0 || e.tag == atom.Meta || e.tag == atom.Script || marks&dating != 0 {
		s.head.read(n, around)
		s.head.noteTime(n, more.property, marks&dating != 0, e.part)
	}
	if around&unseen == 0 {
		s.noteOthers(n, own)
		var before joint
		before, e.after = s.jointsOf(n, own)
		s.cross(edge{n, false}, before, own)
		s.enter(&e, &more, around)
	}
	if e.setting&unseen == 0 && !isVoid(e.tag) {
		s.parts = append(s.parts, part{node: n, tag: n.DataAtom, parent: e.part, own: own, from: len(s.lines), shape: s.parts[e.part].shape.with(n.DataAtom, more.hash), names: more.hash, label: more.label})
		e.part, e.textFrom = len(s.parts)-1, len(s.text)
		if own&inLink != 0 {
			s.links = append(s.links, link{address: more.href, part: e.part, from: len(s.text)})
			e.link = len(s.links)
		}
	}
	s.open = append(s.open, e)
	s.writeGenerated(edge{n, false}, e.setting)
}

// enter does what a browser's layout would, where text alone would mislead.
func (s *sifter) enter(e *element, more *extras, around setting) {
	switch e.tag {
	case atom.Table:
		s.endLine()
		s.tables = append(s.tables, table{})
	case atom.Thead, atom.Tbody, atom.Tfoot:
		s.table().above = nil // Spans end with their group of rows.
	case atom.Td, atom.Th:
		s.startCell(e, more.size, around)
	case atom.Col, atom.Colgroup:
		s.table().addColumns(e)
	}
	if e.setting&inRoleRow != 0 && !isCell(e.tag) && isCell(tagOfRole[attribute(e.node, "role")]) {
		s.noteStray(e.setting)
	}
	switch e.node.DataAtom { // whatever its role
	case atom.Img:
		s.parts[e.part].hasPicture = true
	case atom.Ol:
		e.items = s.numberingOf(e.node)
	case atom.Ul, atom.Menu:
		e.items = nil
	case atom.Li:
		if e.setting&(ticked|doubted|unseen) == ticked {
			s.leaveOut(tickSign)
		}
		if e.items != nil && e.setting&(absent|wavering|unlisted) == 0 {
			s.marker = e.items.markerOf(e.node, e.setting)
		} else if e.items != nil && e.setting&^around&wavering != 0 {
			e.items.passWavering()
		}
	}
	if t := s.table(); around&inRow != 0 && e.setting&(absent|doubted) == 0 && t.icon == "" {
		t.icon = unreadIcon(e.node)
	}
	if e.setting&absent == 0 {
		symbol := symbolOf(e.node, around&inRow != 0)
		s.write(operatorBefore(e.node)+symbol, around|e.setting&doubted)
		if symbol == "−" && e.tag != atom.Img && e.setting&doubted == 0 { // Such an icon may as well mean "steady".
			s.followsUnread = true
		}
		if symbol == "" && e.setting&(inRow|inLink|doubted|unseen) == 0 && !s.tree.isDrawnOn(e.node) && s.isBlankCell(e.node) {
			s.write(blankLabel, e.setting)
		}
		if figure := figureDrawnIn(e.node); symbol == "" && figure != "" && e.setting&(removed|doubted) == 0 {
			s.write(" "+figure+" ", around|doubted)
			if len(s.text) > s.line.from || !isBadge(e.node, figure) {
				s.line.in |= garbled
			}
		}
	}
}

func (s *sifter) leave(e *element, around setting) {
	if s.joint == exponent && e.setting&^around&raised != 0 { // It was empty.
		s.joint = noJoint
	}
	s.cross(edge{e.node, true}, e.after, e.setting)
	switch e.tag {
	case atom.Table:
		if len(s.tables) > 1 {
			s.tables = s.tables[:len(s.tables)-1]
		}
	case atom.Td, atom.Th:
		s.endCell(around)
	case atom.Tr:
		s.endRow(e.setting, around)
	case atom.Button:
		if e.setting&(inRow|inHeading|doubted|unseen) == inRow && s.isPhrase(e.node) {
			s.write(buttonLabel, around)
		}
	}
}

func (s *sifter) pop() {
	closed := *s.innermost()
	s.writeGenerated(edge{closed.node, true}, closed.setting)
	if closed.datetime != "" && closed.setting&(unseen|doubted) == 0 && !isVoid(closed.tag) {
		s.settleTime(closed)
	}
	s.open = s.open[:len(s.open)-1]
	s.lowest = min(s.lowest, len(s.open))
	around := s.innermost().setting
	if closed.link > 0 {
		s.links[closed.link-1].to = len(s.text)
	}
	if around&unseen == 0 {
		s.leave(&closed, around)
	}
	s.breakAt(&closed, around, true)
	if closed.node.DataAtom == atom.Li {
		s.marker = marker{}
	}
	if closed.setting&unseen == 0 && !isVoid(closed.tag) {
		p := &s.parts[closed.part]
		s.parts[p.parent].hasPicture = s.parts[p.parent].hasPicture || p.hasPicture
		p.to = len(s.lines)
		if len(s.text) > s.line.from {
			p.to++ // the line that is still being written
		}
	}
}

// settleTime puts the exact time in place of "5 minutes ago", which would soon be false.
func (s *sifter) settleTime(e element) {
	if s.line.datetime == "" {
		s.line.datetime = e.datetime
	}
	if e.textFrom < s.line.from || e.textFrom > len(s.text) {
		return
	}
	if shown := bytes.TrimSpace(s.text[e.textFrom:]); len(shown) == 0 || isRelative(shown) {
		s.text = s.text[:e.textFrom]
		s.space()
		s.write(e.datetime, e.setting)
	}
}

// breakAt ends the line at the edge of a block. A table's row stays on one
// line, so that each value stays beside its label.
func (s *sifter) breakAt(e *element, around setting, isEnd bool) {
	const longCell = 200 // bytes; a table with such cells lays out a page
	switch {
	case e.setting&^around&declared != 0, e.setting&^around&inButton != 0 && around&unseen == 0: // No line is partly own text.
		s.endLine()
	case !isBlock(e.tag) || around&unseen != 0:
	case around&doubted != 0 && len(s.text) > s.line.from: // What may be hidden breaks no line that is in sight.
		s.write(" ", around)
	case around&inRow != 0 && e.tag != atom.Tr && e.tag != atom.H1 && len(s.text)-s.table().cellAt < longCell:
		s.write(" ", around)
		if e.setting&(doubted|unseen) == 0 && (e.tag != atom.Br || !isEnd) {
			s.endCellLine(*e)
		}
	default:
		s.endLine()
	}
}
