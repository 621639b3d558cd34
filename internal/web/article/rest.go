package article

import (
	"hash/maphash"
	"slices"

	"golang.org/x/net/html/atom"
)

// A shape stands for the boxes around some text, by their tags and their names. An article's
// paragraphs have one shape, even if they come in several boxes, and readers' posts have another.
type shape uint64

// with returns the shape within an element, whose names are a hash.
func (s shape) with(tag atom.Atom, names uint64) shape {
	isBox := false
	switch tag {
	case atom.Div, atom.Section, atom.Article, atom.Form, 0: // Custom elements have no atom.
		isBox = true
	case atom.Aside, atom.Ol, atom.Ul, atom.Dl, atom.Li:
		isBox = names != 0
	}
	if !isBox {
		return s
	}
	return shape(maphash.Comparable(nameSeed, [...]uint64{uint64(s), uint64(tag), names}))
}

// hashNames leaves out digits, by which boxes of one kind are numbered.
func hashNames(names []byte) (hash uint64) {
	var buffer [maxWord]byte
	for word, rest := nextWord(names, &buffer); len(word) > 0; word, rest = nextWord(rest, &buffer) {
		hash += maphash.Bytes(nameSeed, word)
	}
	return hash
}

// split parts the lines that are surely a dated article's from what follows them, in boxes of another shape or beyond its own part.
// That may be more of it or readers' posts, and no list of names can tell which. So it can be neither believed nor left out.
func (o *outline) split(chosen []line) (own, rest []line) {
	body, end := o.bodyOf(chosen)
	last := o.parts[o.ownPart()].to
	if end == 0 {
		end = last
	}
	var boxes []shape // that hold the body
	for i := body; i > 0; i = o.parts[i].parent {
		boxes = append(boxes, o.parts[i].shape)
	}
	whole := o.parts[o.marked()]
	for i, l := range o.lines {
		isWithin := i < last && (i < end || slices.Contains(boxes, o.parts[l.part].shape))
		switch isChosen := isAmong(chosen, l); {
		case isChosen && (isWithin || l.isStamp || o.around(l)&(banner|inBody) != 0):
			own = append(own, l)
		case isChosen, i >= end && whole.own != 0 && whole.holds(i) && o.isParagraph(l):
			rest = append(rest, l)
		}
	}
	return own, rest
}

// ownPart returns the least part that looks like a whole article: the headline of a dated page, and some paragraphs under it.
// Only the page's own markup can vouch for more. It is the whole page if there is none.
func (o *outline) ownPart() int {
	const paragraphs = 3
	if o.headline < 0 || !o.isDated() {
		return 0
	}
	end := o.headline + 1
	for seen := 0; end < len(o.lines) && seen < paragraphs; end++ {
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

// bodyOf returns the first part whose shape an earlier paragraph has too, since one alone may be
// a summary. The end is the line after the last paragraph of that shape, or 0 if there is no such body.
func (o *outline) bodyOf(chosen []line) (body, end int) {
	if o.headline < 0 || !o.isDated() && !o.hasDateline() {
		return 0, 0
	}
	seen := map[shape]bool{}
	for i, l := range o.lines {
		if i <= o.headline || !o.isParagraph(l) || !isAmong(chosen, l) {
			continue
		}
		switch s := o.parts[l.part].shape; {
		case end == 0 && seen[s]:
			body, end = l.part, i+1
		case end == 0:
			seen[s] = true
		case s == o.parts[body].shape:
			end = i + 1
		}
	}
	return body, end
}

func (o *outline) isParagraph(l line) bool {
	return o.around(l)&(notProse|inHeader) == 0 && l.in&(inHeading|inList|inRow) == 0 && proseIn(l) >= minSentence
}

func isAmong(lines []line, l line) bool {
	_, found := slices.BinarySearchFunc(lines, l, inPageOrder)
	return found
}
