package article

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
	"strings"

	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/date"
)

// A shape stands for the boxes around some text, by their tags and their names. An article's
// paragraphs have one shape, even if they come in several boxes, and readers' posts have another.
type shape uint64

var nameSeed = maphash.MakeSeed()

// with returns the shape within an element, whose names are a hash.
func (s shape) with(tag atom.Atom, names uint64) shape {
	isBox := false
	switch tag {
	case atom.Div, atom.Section, atom.Article, atom.Form, 0: // Custom elements have no atom.
		isBox = true
	case atom.Aside, atom.Ol, atom.Ul, atom.Dl, atom.Li, atom.Details, atom.Footer, atom.Figure, atom.Fieldset, atom.Table:
		isBox = names != 0
	}
	if !isBox {
		return s
	}
	return shape(maphash.Comparable(nameSeed, [...]uint64{uint64(s), uint64(tag), names}))
}

// A label is what a box's names say of the prose in it.
type label uint8

const (
	unnamed     label = iota
	unknownName       // which may be any language's word for comments
	someText          // such as "content", which a reader's post may be called too
	quotation         // such as "twitter-tweet"
	summary           // such as "standfirst"
	articleText       // such as "article-body"
)

var (
	textWords    = wordSet("body text content contents fulltext mainbody bodytext richtext copy")
	summaryWords = wordSet(`summary standfirst abstract excerpt blurb dek deck lede lead intro subtitle subhead subheading subheadline highlights quote disclaimer
		vorspann chapo entradilla sommario ingress perex`)
	articleWords = wordSet("article story")
	tableWords   = wordSet("table tbl datatable wikitable tablepress data facts results") // A table that is called so is as plain as one with no name.
	plainWords   = wordSet("c body text content contents article story post entry single main the page field name container wrapper wrap inner and ads fulltext mainbody bodytext richtext")
	wholeNames   = wordSet("articlebody articletext articlecontent storybody storytext storycontent artikeltext")
	ownBoxes     = wordSet("article story article-main post-entry") // A reader's post may be "post" or "entry", but not these.
)

// withoutHash drops what CSS modules add to a name, as in "Article_body__60Liu".
func withoutHash(name []byte) []byte {
	const hashSize = 5
	end := max(len(name)-hashSize, 0)
	stem, isMarked := bytes.CutSuffix(name[:end], []byte("__"))
	if isMarked && (isDigit(name[end]) || slices.ContainsFunc(name[end+1:], isCapital)) {
		return stem
	}
	return name
}

// split parts the lines that are surely an article's from those in boxes of another shape, or beyond its own part.
// Those may be more of it or readers' posts, and no list of names can tell which. So they can be neither believed nor left out.
func (o *outline) split(chosen []line) (own, rest []line) {
	body, _ := o.bodyOf(chosen)
	o.overlookWrappers(body)
	body, end := o.bodyOf(chosen)
	last := o.parts[o.ownPart()].to
	if end == 0 {
		end = last
	}
	boxes, isNamed := map[shape]bool{0: true}, false // that hold the body; and whether the page calls one its text
	for i := body; i > 0; i = o.parts[i].parent {
		p := &o.parts[i]
		boxes[p.shape], isNamed = true, isNamed || p.label == articleText || p.label == someText && !p.holds(o.headline)
	}
	stated := o.inStatedBody(chosen)
	whole, insets, begun := o.parts[o.marked()], o.insets(boxes), false
	for i, l := range o.lines {
		isWithin := i < last
		switch s := o.parts[l.part].shape; {
		case i >= end:
			isWithin = isWithin && boxes[s] && (isNamed || l.in&inList == 0)
		case body > 0 && s == o.parts[body].shape:
			begun = begun || i > o.headline && o.isParagraph(l)
		case i < o.headline && o.isProse(l), begun && (o.isParagraph(l) || !isNamed):
			isWithin = isWithin && insets[l.part] != unknownName
		}
		isOwn := isWithin || l.isStamp || o.around(l)&(banner|inBody) != 0 || isAmong(stated, l)
		switch isChosen := isAmong(chosen, l); {
		case isChosen && isOwn:
			own = append(own, l)
		case isChosen, i >= end && whole.own != 0 && whole.holds(i) && o.isParagraph(l):
			rest = append(rest, l)
		}
	}
	return own, rest
}

// overlookWrappers gives the body's shape to the boxes that differ from it only by lacking a wrapper, as where
// the first paragraphs have one more for a paywall. Posts would be in some box that the body is not.
func (o *outline) overlookWrappers(body int) {
	isBodys, byKind := map[shape]bool{}, map[shape]shape{}
	for i := body; i > 0 && !o.parts[i].holds(o.headline); i = o.parts[i].parent {
		p := &o.parts[i]
		if kind := shape(0).with(p.tag, p.names); kind != 0 && p.names != 0 {
			byKind[kind] = cmp.Or(byKind[kind], p.shape)
		}
		isBodys[p.shape] = true
	}
	for i := 1; i < len(o.parts); i++ {
		p, outer := &o.parts[i], o.parts[o.parts[i].parent].shape
		p.shape = outer.with(p.tag, p.names)
		if isBodys[outer] && !isBodys[p.shape] {
			p.shape = cmp.Or(byKind[shape(0).with(p.tag, p.names)], p.shape)
		}
	}
}

// inStatedBody returns the lines that the page's linked data has as its article. Each
// word of that vouches for one line only, so a post gains nothing by quoting it.
func (o *outline) inStatedBody(chosen []line) (stated []line) {
	const maxSearches = 1000
	unused := o.head.body
	for _, l := range chosen[:min(len(chosen), maxSearches)] {
		if unused == "" {
			break
		}
		letters := lettersOf(string(o.textOf(l)))
		if _, after, isThere := strings.Cut(unused, letters); isThere && len(letters) >= minTitle {
			stated, unused = append(stated, l), after
		}
	}
	return stated
}

// insets marks each part that is set apart from some boxes as of an unknown name, unless it is within one whose name is sure.
func (o *outline) insets(boxes map[shape]bool) []label {
	labels := make([]label, len(o.parts))
	for i := range o.parts {
		p := &o.parts[i]
		switch outer := labels[p.parent]; {
		case boxes[p.shape]:
		case p.label >= quotation && (p.label != summary || outer != unknownName): // A post may quote another, or have an excerpt.
			labels[i] = p.label
		case p.shape == o.parts[p.parent].shape || p.tag == atom.Li: // Editors name the items of a plain list.
			labels[i] = outer
		default:
			labels[i] = cmp.Or(outer, unknownName)
		}
	}
	return labels
}

// mayBeBoard reports whether nothing shows that a page is an article: no date, no element, and no run of paragraphs among its own lines.
// A status board has its facts in boxes of many shapes, and would be unavailable for good if those were doubted.
func (o *outline) mayBeBoard(own []line) bool {
	if o.headline >= 0 && (o.isDated || o.showsDate() || o.around(o.lines[o.headline])&inArticle != 0) {
		return false
	}
	return len(slices.DeleteFunc(slices.Clone(own), func(l line) bool { return !o.isParagraph(l) })) < wholeArticle
}

// wholeArticle is how many paragraphs look like one.
const wholeArticle = 3

// ownPart returns the least part that looks like a whole article: the headline, and some paragraphs under it.
// Only the page's own markup can vouch for more. It is the whole page if there is none.
func (o *outline) ownPart() int {
	if o.headline < 0 {
		return 0
	}
	end := o.headline + 1
	for seen := 0; end < len(o.lines) && seen < wholeArticle; end++ {
		if o.isParagraph(o.lines[end]) {
			seen++
		}
	}
	own := o.lines[o.headline].part
	for own > 0 && (o.parts[own].to < end || o.parts[o.parts[own].parent].within&(inArticle|inBody) != 0) {
		own = o.parts[own].parent
	}
	return own
}

// bodyOf returns the part of a paragraph of the article's own shape. That is the first shape to come twice, since one paragraph
// alone may be a summary, or else the last that leads on to no more. The end is the line after the last paragraph of that shape, or 0.
func (o *outline) bodyOf(chosen []line) (body, end int) {
	seen, previous, headline := map[shape]bool{}, -1, o.headlineText()
	for i, l := range o.lines {
		if i <= o.headline || !isAmong(chosen, l) || string(o.textOf(l)) == headline {
			continue
		}
		switch s := o.parts[l.part].shape; {
		case previous < 0 && !o.isParagraph(l) && o.isSentence(l):
			previous = i // A brief may be one short sentence.
		case !o.isParagraph(l):
		case end == 0 && seen[s]:
			body, end = l.part, i+1
		case end == 0 && o.isLabelled(l, quotation):
		case end == 0 && previous >= 0 && o.isUnderPicture(l):
		case end == 0 && previous >= 0 && !o.leadsOn(previous, i):
			body, end = o.lines[previous].part, previous+1
		case end == 0:
			seen[s], previous = true, i
		case s == o.parts[body].shape:
			end = i + 1
		}
	}
	if end == 0 && previous >= 0 && !o.isLabelled(o.lines[previous], summary) {
		return o.lines[previous].part, o.endOfBrief(previous) // Posts may be too short for paragraphs, or in a list.
	}
	return body, end
}

// endOfBrief returns the line after an article's only paragraph. If a box sets that apart from
// the headline, it goes on through that box's last part of the same shape, such as a plain list under a table.
func (o *outline) endOfBrief(paragraph int) int {
	own, end := o.parts[o.lines[paragraph].part], paragraph+1
	if o.parts[own.parent].holds(o.headline) {
		return end
	}
	for _, p := range o.parts {
		if p.parent == own.parent && p.shape == own.shape {
			end = max(end, p.to)
		}
	}
	return end
}

// leadsOn reports whether a line is surely the paper's own, though it has another shape than the lone paragraph before it.
// A summary above an article looks just like a brief above readers' posts, so the page must say which it is.
func (o *outline) leadsOn(paragraph, next int) bool {
	if o.isSummary(o.lines[paragraph], next) {
		return true
	}
	outermost, isBoxed := unnamed, false
	for i := o.lines[next].part; i > 0 && !o.parts[i].holds(paragraph); i = o.parts[i].parent {
		p := &o.parts[i]
		if p.own&inBody != 0 || p.label == articleText {
			return true
		}
		if p.shape != o.parts[p.parent].shape {
			outermost, isBoxed = cmp.Or(p.label, outermost), true
		}
	}
	return !isBoxed || outermost == someText
}

// isSummary reports whether a paragraph is named as one, or is the page's stated description and has a style of its own. Many sites
// describe a brief by its only paragraph, so that must not be in a box which is named as text and ends before the next line.
func (o *outline) isSummary(l line, next int) bool {
	if o.isLabelled(l, summary) {
		return true
	}
	for i := l.part; i > 0 && !o.parts[i].holds(next); i = o.parts[i].parent {
		if o.parts[i].label == someText || o.parts[i].label == articleText {
			return false
		}
	}
	block := l.part
	for block > 0 && !isBlock(o.parts[block].tag) {
		block = o.parts[block].parent
	}
	return o.parts[block].label != unnamed && slices.Contains(o.head.descriptions, lettersOf(string(o.textOf(l))))
}

// isUnderPicture reports whether a paragraph is all the prose in a box that has a picture.
func (o *outline) isUnderPicture(l line) bool {
	for i := l.part; i > 0 && o.parts[i].prose < proseIn(l)+minSentence; i = o.parts[i].parent {
		if o.parts[i].hasPicture {
			return true
		}
	}
	return false
}

// isLabelled looks at the parts that hold a line and not the headline.
func (o *outline) isLabelled(l line, wanted label) bool {
	for i := l.part; i > 0 && !o.parts[i].holds(o.headline); i = o.parts[i].parent {
		if o.parts[i].label == wanted {
			return true
		}
	}
	return false
}

// isSentence is not misled by a byline that ends in an abbreviation, such as "4 January 2027, 15:48 · 2 min."
func (o *outline) isSentence(l line) bool {
	mayBeLabel := o.parts[l.part].tag != atom.P && bytes.Contains(o.textOf(l), []byte(":")) && !date.Day(string(o.textOf(l))).IsZero()
	return o.isProse(l) && bytes.HasSuffix(o.textOf(l), []byte(".")) && !mayBeLabel
}

func (o *outline) isParagraph(l line) bool { return o.isProse(l) && proseIn(l) >= minSentence }

func (o *outline) isProse(l line) bool {
	return o.around(l)&(notProse|inHeader) == 0 && l.in&(inHeading|inList) == 0 && l.in&(inRow|inRoleRow) != inRow && !l.isStamp
}

func isAmong(lines []line, l line) bool {
	from, to := 0, len(lines)
	for from < to { // A search of the library's would copy a line at each step.
		if middle := (from + to) / 2; lines[middle].from < l.from {
			from = middle + 1
		} else {
			to = middle
		}
	}
	return from < len(lines) && lines[from].from == l.from
}
