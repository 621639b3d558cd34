package article

import (
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// A font's size is inherited, so a speck hides only the text that no nearer element gives a size of its own.

var namedSizes = wordSet("initial x-small small medium large x-large xx-large")

// markOfSize takes a value of font-size.
func markOfSize(size string) setting {
	const leastPixels, leastRem = 6, 0.5
	number := strings.TrimRight(size, "ptxrem")
	n, _ := strconv.ParseFloat(number, 64)
	switch unit := size[len(number):]; {
	case isSpeck(size):
		return speck
	case namedSizes[size], n >= leastPixels && (unit == "px" || unit == "pt" || unit == "rem"):
		return sized
	case n >= leastRem && unit == "rem":
		return sizedByRoot
	}
	return sizedOtherwise
}

// markOfFont takes the shorthand, in which the size is the last length before any slash.
func markOfFont(font string) setting {
	font, _, _ = strings.Cut(font, "/")
	for _, word := range slices.Backward(strings.Fields(font)) {
		if mark := markOfSize(word); mark != sizedOtherwise {
			return mark
		}
	}
	return sizedOtherwise
}

// addSpeck adds text that may be too small to see. Leaving it out must neither join its neighbours nor take a figure's sign.
func (s *sifter) addSpeck(text string, in setting) {
	s.addText(text, in|doubted)
	if in&absent != 0 {
		return
	}
	if strings.ContainsFunc(text, unicode.IsSpace) {
		s.space()
	}
	if last, _ := utf8.DecodeLastRuneInString(text); strings.ContainsRune(leadingSigns+points, last) {
		s.followsUnread = true
	}
}

// markSpecks doubts the elements whose font may be a speck. One that holds legible text has only its loose words doubted.
func (t *tree) markSpecks() {
	hasSpeck := false
	for _, n := range t.elements {
		if size := t.inlineStyleOf(n).size; size != 0 {
			t.marks[n] |= size
		}
		hasSpeck = hasSpeck || t.marks[n]&speck != 0
	}
	if !hasSpeck {
		return
	}
	t.markByRules(sized|sizedByRoot, true)
	t.markByRules(sizedOtherwise, false)
	var specks []*html.Node
	legible := sized | sizedByRoot
	for n := range t.root.Descendants() {
		size, inherits := t.marks[n]&sizes, t.marks[n.Parent]&speck != 0
		if inherits && n.Parent.DataAtom == atom.Html {
			legible = sized
		}
		switch {
		case n.Type != html.ElementNode:
		case size&speck != 0, inherits && (size == 0 || size&^legible != 0):
			t.marks[n] |= speck
			specks = append(specks, n)
		case inherits:
			t.markAround(n.Parent, holdsLegible)
		}
	}
	for _, n := range specks {
		if t.marks[n]&holdsLegible == 0 {
			t.marks[n] |= doubted
		}
	}
}
