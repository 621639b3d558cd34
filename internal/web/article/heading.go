package article

import (
	"bytes"
	"slices"
	"sort"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// headingsOf returns each further heading that own text follows. Without it, a section would join the one above.
// A link that says more than a name is unsure: it may as well be the title of another page, and must not report.
func (o *outline) headingsOf(own []line) (headings, unsure []line) {
	leadsToOwn, isValue := false, o.linkedValues(own)
	for i, l := range slices.Backward(o.lines) {
		isOwn := isAmong(own, l)
		leadsToOwn = isOwn || leadsToOwn && l.from > min(own[0].from, o.lines[max(o.headline, 0)].from) && (o.isSectionHeading(i) || o.mayNameSection(i, own))
		if isOwn || !leadsToOwn && !isValue[i] {
			continue
		}
		isGuessed := !isValue[i] && !o.isSectionHeading(i)
		switch {
		case !l.isLink() || i == o.headline:
			headings = append(headings, l)
		case isGuessed && !l.isButton() && l.size() > longestName && o.isDropped(l): // Most are teasers, which must not object.
			headings = append(headings, breaksAt([]line{l})...)
		case isGuessed && o.boxEndingAt(i).from < i: // What comes first in its box may be the name.
			unsure = append(unsure, l)
		case isOnlyName(o.textOf(l)) && !datedAddress.MatchString(o.firstLink(l).address):
			l.marker = source.LinkLabel + "\n" + l.marker
			headings = append(headings, l)
		default:
			unsure = append(unsure, l)
		}
	}
	return headings, unsure
}

// breaksAt returns what shows that a section may end at each of some lines, with none of their words.
func breaksAt(lines []line) (breaks []line) {
	for _, l := range lines {
		breaks = append(breaks, line{from: l.from, to: l.from, marker: "* * *"})
	}
	return breaks
}

func merged(lines ...[]line) []line {
	all := slices.Concat(lines...)
	slices.SortFunc(all, inPageOrder)
	return all
}

func isOnlyName(text []byte) bool {
	const mostWords = 5
	initial, _ := utf8.DecodeRune(text[bytes.LastIndexByte(text, ' ')+1:])
	return bytes.Count(text, []byte(" ")) < mostWords && !unicode.IsLower(initial) && !bytes.ContainsFunc(text, unicode.IsDigit)
}

const longestName = 40 // bytes

var titleWords = wordSet("title heading header name")

// mayNameSection reports whether a line that is no heading by its tag is a link or a button, right above own text.
// In an article that takes some stress, since most such lines there only lead elsewhere.
func (o *outline) mayNameSection(line int, own []line) bool {
	l := o.lines[line]
	if !l.isLink() || o.around(l)&(notProse|dropped) != 0 || !isAmong(own, o.lines[line+1]) || o.endsList(line) {
		return false
	}
	if l.isButton() {
		return true
	}
	if l.in&inHeading != 0 || o.endsMenu(line) || o.turnsPage(l) {
		return false
	}
	box, isStressed := &o.parts[l.part], !o.isSure
	for ; box.parent > 0 && !box.holds(line+1); box = &o.parts[box.parent] {
		isStressed = isStressed || box.tag == atom.B || box.tag == atom.Strong || anyWord([]byte(attribute(box.node, "class")), titleWords)
	}
	return isStressed && !o.isCalledTeaser(l, box)
}

// boxEndingAt returns the greatest part that holds a line and not the next.
func (o *outline) boxEndingAt(line int) part {
	box := part{from: line, to: line + 1}
	for i := o.lines[line].part; i > 0 && !o.parts[i].holds(line+1); i = o.parts[i].parent {
		box = o.parts[i]
	}
	return box
}

// endsList reports whether a line is the last of several in a list, as a tab beside the open one is.
func (o *outline) endsList(line int) bool {
	box := o.boxEndingAt(line)
	return box.from < line && o.lines[line-1].in&o.lines[line].in&inList != 0 && o.parts[box.parent].within&inList == 0
}

var turningWords = wordSet("next prev previous")

func (o *outline) turnsPage(l line) bool {
	n := o.parts[o.firstLink(l).part].node
	return n != nil && anyWord([]byte(attribute(n, "rel")), turningWords)
}

// endsMenu reports whether a link follows another that lies as deep, as the last of some tabs does.
func (o *outline) endsMenu(line int) bool {
	if line == 0 || !o.lines[line-1].isLink() {
		return false
	}
	a, b := o.lines[line-1].part, o.lines[line].part
	for a != b && o.parts[a].tag == o.parts[b].tag && !o.parts[b].holds(line+1) {
		a, b = o.parts[a].parent, o.parts[b].parent
	}
	for b > 0 && !o.parts[b].holds(line-1) {
		b = o.parts[b].parent
	}
	return a == b || !o.parts[b].holds(line+1)
}

// linkedValues marks the lines that are links, and give the values of a term in own text.
func (o *outline) linkedValues(own []line) []bool {
	isValue := make([]bool, len(o.lines))
	for i, l := range o.lines {
		if i == 0 || l.in&inList == 0 || !l.isLink() || l.isButton() || o.around(l)&notProse != 0 {
			continue
		}
		before := o.lines[i-1]
		term, list := &o.parts[before.part], o.listOfValue(l)
		followsTerm := term.tag == atom.Dt || o.parts[term.parent].tag == atom.Dt
		isValue[i] = (isValue[i-1] || isAmong(own, before)) && (followsTerm || list > 0 && list == o.listOfValue(before))
	}
	return isValue
}

// listOfValue returns the part that holds a line's <dd>, or 0.
func (o *outline) listOfValue(l line) int {
	i := l.part
	for i > 0 && o.parts[i].tag != atom.Dd {
		i = o.parts[i].parent
	}
	return o.parts[i].parent
}

// isSectionHeading tells one from the title of a teaser or of a box beside the article.
func (o *outline) isSectionHeading(line int) bool {
	l := o.lines[line]
	heading := &o.parts[l.part]
	for heading.own&inHeading == 0 && heading.tag != atom.Dt && heading.tag != atom.Summary && heading.tag != atom.Caption {
		if heading.parent == 0 {
			return false
		}
		heading = &o.parts[heading.parent]
	}
	box := heading
	for box.parent > 0 && !o.parts[box.parent].holds(line+1) {
		box = &o.parts[box.parent]
	}
	if l.isLink() && o.isCalledTeaser(l, box) {
		return false
	}
	isBoxed := box.shape != o.parts[box.parent].shape
	mayBeTeaser := l.isLink() && (l.size() > longestName && (isBoxed || !o.isParagraph(o.lines[line+1])) || isBoxed && box.from < heading.from)
	return !mayBeTeaser && o.parts[heading.parent].within&notProse == 0 && heading.within&dropped == 0
}

// datedAddress is that of a story, and not of a place or a person.
var datedAddress = dfa.MustCompile(`/(19|20)\d\d[-/]\w`)

// firstLink gives a line that has none its own part, and no address.
func (o *outline) firstLink(l line) link {
	if i := sort.Search(len(o.links), func(i int) bool { return o.links[i].to > l.from }); i < len(o.links) && o.links[i].from < l.to {
		return o.links[i]
	}
	return link{part: l.part}
}

var teaserWords = wordSet("teaser related recommended sponsored ugc")

// isCalledTeaser looks at a line's first link, and at all that holds that within a box.
func (o *outline) isCalledTeaser(l line, box *part) bool {
	for i := max(l.part, o.firstLink(l).part); i > box.parent; i = o.parts[i].parent {
		if n := o.parts[i].node; anyWord([]byte(attribute(n, "class")+" "+attribute(n, "rel")), teaserWords) {
			return true
		}
	}
	return false
}
