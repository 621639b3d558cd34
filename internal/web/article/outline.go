package article

import (
	"sync"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// An outline is a page's visible lines, and the elements that hold them. Both are
// in the page's order, so a part comes after its parent, and its lines are a range.
type outline struct {
	tree   *tree
	parts  []part // the first is the whole page
	lines  []line
	links  []link
	text   []byte // of all the lines
	head   head
	cut    bool
	hidden int // bytes of prose

	// doubted are the lines that a style may hide in whole or in part, with all of their words. lines has them without those.
	doubted []line

	frames       []Frame
	placeholders []int         // the parts that hold one
	carried      []string      // the texts of scripts, templates and whatever else is out of sight
	folded       []source.Line // corrections among those, which a button may show
	runsScripts  bool
	hasLateData  bool   // a script brings content for a place that is not known
	refresh      string // what its <meta> says of loading a page in its place

	headline int  // a line, or -1
	isDated  bool // it tells programs that it is an article, or when it was published
	isSure   bool // it surely is an article
}

// A part is an element that can be seen.
type part struct {
	node     *html.Node
	tag      atom.Atom
	parent   int
	own      setting // what it says of itself
	from, to int     // its lines
	names    uint64  // a hash
	shape    shape
	label    label

	hasPicture bool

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
	marker   string  // its number in a list, which no judgment of it counts
	isStamp  bool    // it tells a time and nothing else
	number   int     // its place in the page, among doubted lines too
}

func (l line) size() int { return l.to - l.from }

// isLink reports whether a line does little but lead elsewhere.
func (l line) isLink() bool {
	mayBeTeaser := l.in&inRoleRow != 0 && l.linked > longestName
	return 4*l.linked > 3*l.size() && (l.in&(inRow|inPre) == 0 || mayBeTeaser)
}

func (l line) isButton() bool { return l.in&inButton != 0 }

type link struct {
	address  string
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

// release keeps only the outline's buffers, and nothing that holds the page.
func (o *outline) release() {
	o.tree.release()
	clear(o.parts)
	clear(o.lines)
	clear(o.links)
	*o = outline{parts: o.parts, lines: o.lines, links: o.links, text: o.text}
	outlines.Put(o)
}
