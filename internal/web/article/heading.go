package article

import (
	"bytes"
	"slices"
	"sort"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html/atom"
)

// headingsOf returns each further heading that own text follows. Without it, a section would join the one above.
// A link that says more than a name is unsure: it may as well be the title of another page, and must not report.
func (o *outline) headingsOf(own []line) (headings, unsure []line) {
	leadsToOwn := false
	for i, l := range slices.Backward(o.lines) {
		isOwn := isAmong(own, l)
		leadsToOwn = isOwn || leadsToOwn && l.from > min(own[0].from, o.lines[max(o.headline, 0)].from) && o.isSectionHeading(i)
		switch {
		case isOwn || !leadsToOwn:
		case !l.isLink() || isOnlyName(o.textOf(l)) || i == o.headline:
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

// isSectionHeading tells one from the title of a teaser or of a box beside the article.
func (o *outline) isSectionHeading(line int) bool {
	const longestName = 40 // bytes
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

var teaserWords = wordSet("teaser related recommended sponsored ugc")

// isCalledTeaser looks at a line's first link, and at all that holds that within a box.
func (o *outline) isCalledTeaser(l line, box *part) bool {
	innermost := l.part
	if i := sort.Search(len(o.links), func(i int) bool { return o.links[i].from >= l.from }); i < len(o.links) && o.links[i].from < l.to {
		innermost = o.links[i].part
	}
	for i := innermost; i > box.parent; i = o.parts[i].parent {
		if n := o.parts[i].node; anyWord([]byte(attribute(n, "class")+" "+attribute(n, "rel")), teaserWords) {
			return true
		}
	}
	return false
}
