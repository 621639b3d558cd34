package web

import (
	"bytes"
	"hash/maphash"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// maxDepth bounds the open elements, and so the cost of a stray end tag.
// A page that nests deeper is read up to that point.
const maxDepth = 256

// minArticle is the length, in bytes, from which a marked text is surely no teaser.
const minArticle = 200

// maxIcon is the longest description of an image in a table that is taken for its value.
const maxIcon = 24

// A sifter sorts a page's text in one pass over its tokens, and builds no tree.
//
// Text inherits a setting from the elements around it. It is gathered a line at
// a time, and each line is kept or dropped when it ends. Whether the page marks
// out its article is known only at the end, so two texts grow side by side.
type sifter struct {
	open    []element
	tables  []table // those that are open, after one for stray cells
	spanned int     // cells filled in
	sheet   sheet

	lines    int // ended so far
	line     []byte
	linked   int     // bytes of the line that are in links
	dated    int     // and in <time>
	lineIsIn setting // all the settings of its text

	joint      byte // goes between the line and the next text, if digits would meet
	closedSpan bool // and no text since

	all    []byte // every line kept
	marked []byte // those in <main> or <article>

	finished bool // <main> has ended, and held an article
}

type element struct {
	tag     atom.Atom
	name    uint64 // a hash, since custom elements have no atom
	setting setting
}

var (
	nameSeed = maphash.MakeSeed()
	sifters  = sync.Pool{New: func() any { return new(sifter) }}
)

func article(page []byte) string {
	hidden := sheetOf(page)
	text := sift(page, hidden)
	if text == "" && len(hidden) > 0 {
		return sift(page, nil) // The whole page waits for a script to reveal it.
	}
	return text
}

func sift(page []byte, hidden sheet) string {
	s := sifters.Get().(*sifter)
	defer sifters.Put(s)
	*s = sifter{open: append(s.open[:0], element{}), tables: append(s.tables[:0], table{}), sheet: hidden,
		line: s.line[:0], all: s.all[:0], marked: s.marked[:0]}
	tokens := html.NewTokenizer(bytes.NewReader(page))
	for len(s.open) <= maxDepth && len(s.marked) <= MaxText && !s.finished {
		switch token := tokens.Next(); token {
		case html.ErrorToken:
			return s.result()
		case html.TextToken:
			if in := s.innermost().setting; in&(unseen|clutter) == 0 {
				s.text(tokens.Text(), in)
			}
		case html.StartTagToken, html.SelfClosingTagToken:
			s.start(tokens, token == html.SelfClosingTagToken)
		case html.EndTagToken:
			s.end(maphash.Bytes(nameSeed, tagName(tokens.Raw())))
		}
	}
	return s.result()
}

func (s *sifter) innermost() *element { return &s.open[len(s.open)-1] }

func (s *sifter) start(tokens *html.Tokenizer, selfClosing bool) {
	name := tagName(tokens.Raw())
	hasAttributes := len(tokens.Raw()) > len(name)+len("<>")
	e := element{tag: atom.Lookup(name), name: maphash.Bytes(nameSeed, name)}
	for endedBy(s.innermost().tag, e.tag) {
		s.pop()
	}
	around := s.innermost().setting
	s.breakAt(e.tag, around)
	// As in a browser, <script/> still opens a script.
	empty := isVoid(e.tag) || selfClosing && e.tag != atom.Script
	if empty && e.tag != atom.Img {
		return
	}
	var more extras
	if e.setting = around; around&unseen == 0 {
		e.setting, more = s.settingOf(e.tag, around, tokens, hasAttributes)
	}
	if around&(unseen|clutter) == 0 {
		s.enter(e, more, around)
	}
	if !empty {
		s.open = append(s.open, e)
	}
}

// enter does what a browser's layout would, where text alone would mislead.
func (s *sifter) enter(e element, more extras, around setting) {
	switch e.tag {
	case atom.Table:
		s.endLine()
		s.tables = append(s.tables, table{})
	case atom.Td, atom.Th:
		s.startCell(more.size, e.setting, around)
	case atom.Img:
		if e.setting&(inRow|unseen|clutter) == inRow && len(more.alt) <= maxIcon {
			s.write(more.alt, around) // a tick or a cross
		}
	case atom.Sup:
		s.joint = '^' // 53 hours with a footnote are not 531.
	case atom.Span:
		if s.closedSpan {
			s.joint = ' ' // Nor is a score of 2 and 1, set side by side, 21.
		}
	}
}

func (s *sifter) leave(e element, around setting) {
	switch e.tag {
	case atom.Table:
		if len(s.tables) > 1 {
			s.tables = s.tables[:len(s.tables)-1]
		}
	case atom.Td, atom.Th:
		s.endCell(around)
	case atom.Tr:
		if e.setting&(unseen|clutter) == 0 {
			s.endRow(e.setting)
		}
	case atom.Span:
		s.closedSpan = true
	}
}

// end closes the innermost element of a name, and all that were left open inside it.
func (s *sifter) end(name uint64) {
	for i := len(s.open) - 1; i > 0; i-- {
		if s.open[i].name == name {
			for len(s.open) > i {
				s.pop()
			}
			return
		}
	}
}

func (s *sifter) pop() {
	closed := *s.innermost()
	s.open = s.open[:len(s.open)-1]
	around := s.innermost().setting
	if around&(unseen|clutter) == 0 {
		s.leave(closed, around)
	}
	s.breakAt(closed.tag, around)
	// A page has one main part, and by its own word what follows is something else.
	if closed.setting&^around&inMain != 0 && around&inArticle == 0 && len(s.marked) >= minArticle {
		s.finished = true
	}
}

// breakAt ends the line at the edge of a block. A table's row stays on one
// line, so that each value stays beside its label.
func (s *sifter) breakAt(tag atom.Atom, around setting) {
	switch {
	case !isBlock(tag) || around&(unseen|clutter) != 0:
	case around&inRow != 0 && tag != atom.Tr:
		s.space()
	default:
		s.endLine()
	}
}

func (s *sifter) space() {
	if n := len(s.line); n > 0 && s.line[n-1] != ' ' {
		s.line = append(s.line, ' ')
	}
}

func (s *sifter) text(text []byte, in setting) {
	if in&inPre == 0 {
		s.write(text, in)
		return
	}
	for line := range bytes.Lines(text) {
		if s.write(line, in); line[len(line)-1] == '\n' {
			s.endLine()
		}
	}
}

// write adds text to the line, without the invisible characters in which instructions can hide.
func (s *sifter) write(text []byte, in setting) {
	if len(text) == 0 || len(s.line) > MaxText {
		return
	}
	if n := len(s.line); s.joint != 0 && n > 0 && isDigit(s.line[n-1]) && isDigit(text[0]) {
		s.line = append(s.line, s.joint)
	}
	s.joint, s.closedSpan = 0, false
	before := len(s.line)
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		switch {
		case ' ' < r && r < unicode.MaxASCII:
			s.line = append(s.line, text[0])
		case unicode.IsSpace(r):
			s.space()
		case unicode.IsGraphic(r):
			s.line = utf8.AppendRune(s.line, r)
		}
		text = text[size:]
	}
	written := len(s.line) - before
	if written > 0 {
		s.lineIsIn |= in
	}
	if in&inLink != 0 {
		s.linked += written
	}
	if in&inTime != 0 {
		s.dated += written
	}
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func (s *sifter) endLine() {
	s.lines++
	if line := bytes.TrimRight(s.line, " |"); len(line) > 0 && s.worthKeeping(line) {
		s.all = appendLine(s.all, line)
		if s.lineIsIn&inArticle != 0 {
			s.marked = appendLine(s.marked, line)
		}
	}
	s.line, s.linked, s.dated, s.lineIsIn = s.line[:0], 0, 0, 0
}

func (s *sifter) worthKeeping(line []byte) bool {
	if s.lineIsIn&(inRow|inPre) != 0 {
		return true // A timetable is all links and times.
	}
	isMenu := 4*s.linked > 3*len(line) && s.lineIsIn&inHeadline == 0
	return !isMenu && s.dated < len(line) && !isTimestamp(line)
}

func appendLine(text, line []byte) []byte {
	if len(text) > MaxText {
		return text
	}
	if len(text) > 0 {
		text = append(text, '\n')
	}
	return append(text, line...)
}

// result trusts the page's own marking, unless that holds so little that it must be on a teaser.
func (s *sifter) result() string {
	s.endLine()
	if len(s.marked) >= min(minArticle, len(s.all)/3+1) {
		return string(s.marked)
	}
	return string(s.all)
}
