package article

import (
	"bytes"
	"errors"
	"hash/maphash"
	"io"
	"slices"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

// maxIcon is the longest description of an image in a table that is taken for its value.
const maxIcon = 24

// A sifter makes an outline in one pass over a page's tokens. It leaves out only
// what cannot be seen, and judges nothing else.
type sifter struct {
	*outline
	open    []element
	tables  []table // those that are open, after one for stray cells
	spanned int     // cells filled in
	sheet   sheet
	unended bool // it began as a whole page, whose end has not come

	withMuted  bool   // what is muted is taken to be in sight
	attributes []byte // of the last tag: each key and each value, with a zero after it

	ended  int  // lines, empty ones too
	line   line // the one being written, at the end of the text
	lowest int  // nothing in open[:lowest] has closed since that line began

	joint byte // goes between the line and the next text, if two numbers or names would meet
}

type element struct {
	tag     atom.Atom
	name    uint64 // a hash, since custom elements have no atom
	setting setting
	part    int

	textFrom int    // where its text starts
	link     int    // if it is one, counted from 1
	datetime string // if it is a <time>
}

var nameSeed = maphash.MakeSeed()

func sift(page []byte, hidden sheet, withMuted bool) *outline {
	s := &sifter{outline: newOutline(), open: make([]element, 1, 32), tables: []table{{}}, sheet: hidden, withMuted: withMuted}
	tokens := bound.NewTokenizer(page)
	for token := tokens.Next(); token != html.ErrorToken && len(s.open) <= bound.MaxDepth; token = tokens.Next() {
		s.take(token, tokens.Tokenizer)
	}
	s.cut = s.cut || !errors.Is(tokens.Err(), io.EOF)
	s.stopsShort = !s.cut && s.unended && slices.ContainsFunc(s.open, needsEndTag)
	for len(s.open) > 1 {
		s.pop()
	}
	s.endLine()
	s.parts[0].to = len(s.lines)
	for i := range s.parts {
		s.parts[i].to = min(s.parts[i].to, len(s.lines)) // The last line may have come to nothing.
	}
	return s.outline
}

func needsEndTag(e element) bool {
	return e.tag == atom.Article || e.tag == atom.Main || e.tag == atom.Section || e.tag == atom.Div || e.tag == atom.Table
}

func (s *sifter) take(token html.TokenType, tokens *html.Tokenizer) {
	switch e := s.innermost(); {
	case token == html.StartTagToken || token == html.SelfClosingTagToken:
		s.start(tokens, token == html.SelfClosingTagToken)
	case token == html.EndTagToken:
		s.end(maphash.Bytes(nameSeed, tagName(tokens.Raw())))
	case token != html.TextToken:
	case e.setting&(unseen|shrunk) == 0:
		s.addText(tokens.Text(), e.setting)
	case e.tag == atom.Title && s.head.title == "" && s.open[len(s.open)-2].setting&unseen == 0:
		s.head.title = tidy(tokens.Text())
	case e.tag == atom.P && e.setting&aside == 0 && len(tokens.Raw()) >= minSentence:
		s.hidden += len(tokens.Raw())
	case e.tag == atom.Script:
		s.head.readScript(tokens.Raw(), e.setting&linkedData != 0)
	}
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
	own, more := s.settingOf(e.tag, tokens, hasAttributes)
	if more.isStyled {
		around &^= shrunk // Columns are often set side by side so, and get their size from a sheet that is not read.
	}
	if own&muted != 0 && !s.withMuted {
		s.hasMuted = s.hasMuted || (around|own)&unseen == 0
		own |= unseen
	}
	e.setting, e.part, e.datetime = around|own, s.innermost().part, string(more.datetime)
	if e.setting&comments == 0 || e.tag == atom.Meta {
		s.head.readElement(e.tag, e.part, more)
	}
	s.noteOthers(e, around, more.styled)
	s.unended = s.unended || e.tag == atom.Html || e.tag == atom.Body
	if around&unseen == 0 {
		s.enter(e, more, around)
	}
	// As in a browser, <script/> still opens a script.
	if isVoid(e.tag) || selfClosing && e.tag != atom.Script {
		return
	}
	if e.setting&unseen == 0 {
		s.parts = append(s.parts, part{tag: e.tag, parent: e.part, own: own, from: len(s.lines), shape: s.parts[e.part].shape.with(e.tag, more.names), label: more.label})
		e.part, e.textFrom = len(s.parts)-1, len(s.text)
		if own&inLink != 0 {
			s.links = append(s.links, link{address: more.href, part: e.part, from: len(s.text)})
			e.link = len(s.links)
		}
	}
	s.open = append(s.open, e)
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
		if e.setting&(inRow|unseen) == inRow && len(more.alt) <= maxIcon {
			s.write(more.alt, around) // a tick or a cross
		}
	case atom.Sup:
		s.joint = '^' // 53 hours with a footnote are not 531.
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
		if e.setting&^around&aside != 0 && s.table().column == 0 {
			s.endLine()
		}
	case atom.Tr:
		if e.setting&unseen == 0 {
			s.endRow(e.setting)
		}
	case atom.Span, atom.Time:
		s.joint = ' ' // A score of 2 and 1, set side by side, is not 21.
	}
}

// end closes the innermost element of a name, and all that were left open inside it.
func (s *sifter) end(name uint64) {
	for i := len(s.open) - 1; i > 0; i-- {
		if s.open[i].name != name {
			continue
		}
		s.unended = s.unended && s.open[i].tag != atom.Body && s.open[i].tag != atom.Html
		// Browsers go on with the body after its end tag.
		for len(s.open) > i && s.open[i].tag != atom.Body && s.open[i].tag != atom.Html {
			s.pop()
		}
		return
	}
}

func (s *sifter) pop() {
	closed := *s.innermost()
	if closed.datetime != "" && closed.setting&unseen == 0 {
		s.settleTime(closed)
	}
	s.open = s.open[:len(s.open)-1]
	s.lowest = min(s.lowest, len(s.open))
	around := s.innermost().setting
	if closed.link > 0 {
		s.links[closed.link-1].to = len(s.text)
	}
	if around&unseen == 0 {
		s.leave(closed, around)
	}
	s.breakAt(closed.tag, around)
	if closed.setting&unseen == 0 {
		p := &s.parts[closed.part]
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
		s.write([]byte(e.datetime), e.setting)
	}
}

// breakAt ends the line at the edge of a block. A table's row stays on one
// line, so that each value stays beside its label.
func (s *sifter) breakAt(tag atom.Atom, around setting) {
	const longCell = 200 // bytes; a table with such cells lays out a page
	switch {
	case !isBlock(tag) || around&unseen != 0:
	case around&inRow != 0 && tag != atom.Tr && tag != atom.H1 && len(s.text)-s.table().cellAt < longCell:
		s.space()
	default:
		s.endLine()
	}
}
