package article

import (
	"sync"

	"golang.org/x/net/html/atom"
)

// An outline is a page's visible lines, and the elements that hold them. Both are
// in the page's order, so a part comes after its parent, and its lines are a range.
type outline struct {
	parts  []part // the first is the whole page
	lines  []line
	links  []link
	text   []byte // of all the lines
	head   head
	frames []frame
	cut    bool
	hidden int // bytes of prose

	refresh    string // what its <meta> says of loading a page in its place
	hasMuted   bool   // a muted box was left out
	stopsShort bool   // it ends inside a part that needs an end tag
	headline   int    // a line, or -1
}

// A part is an element that can be seen.
type part struct {
	tag      atom.Atom
	parent   int
	own      setting // what it says of itself
	from, to int     // its lines
	shape    shape
	label    label

	within setting // what holds for its text, once wrappers are told from clutter
	prose  int     // bytes
	stamps int     // lines that tell a time
	score  int
}

func (p *part) holds(line int) bool { return p.from <= line && line < p.to }

type line struct {
	from, to int     // in the outline's text
	part     int     // the innermost that holds all of it
	linked   int     // bytes that lead to other pages
	timed    int     // bytes in <time>
	datetime string  // of the first <time>
	in       setting // all the settings of its text
	isStamp  bool    // it tells a time and nothing else
	hasMuted bool    // some of its letters or digits are muted, and not just an arrow or a dot
}

func (l line) size() int { return l.to - l.from }

// isLink reports whether a line does little but lead elsewhere.
func (l line) isLink() bool { return 4*l.linked > 3*l.size() && l.in&(inRow|inPre) == 0 }

type link struct {
	address  []byte
	part     int
	from, to int // that text
}

func (o *outline) textOf(l line) []byte { return o.text[l.from:l.to] }

func (o *outline) around(l line) setting { return o.parts[l.part].within }

var outlines = sync.Pool{New: func() any { return new(outline) }}

func newOutline() *outline {
	o := outlines.Get().(*outline)
	*o = outline{parts: append(o.parts[:0], part{}), lines: o.lines[:0], links: o.links[:0], text: o.text[:0], headline: -1}
	return o
}

func (o *outline) release() { outlines.Put(o) }
