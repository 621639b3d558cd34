package article

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// A joint is what goes between two texts whose figures would otherwise run together. Of several, the greatest counts.
type joint uint8

const (
	noJoint  joint = iota
	maybeGap       // Only a cascade could tell whether digits on its two sides are one figure.
	gap            // A score of 2 and 1, set side by side, is not 21.
	wideGap        // which parts names too
	exponent       // 53 hours with a footnote are not 531.
)

// jointsOf returns those at an element's start and end.
func (s *sifter) jointsOf(n *html.Node, own setting) (before, after joint) {
	if own&raised != 0 || n.DataAtom == atom.A && strings.HasPrefix(attribute(n, "href"), "#") {
		return exponent, gap
	}
	style := s.tree.styles.get(attribute(n, "style"), inlineStyle)
	isOnlyFace := !style.reshapes && !slices.ContainsFunc(n.Attr, func(a html.Attribute) bool { return !faceAttributes[a.Key] })
	before = maybeGap
	if style.isApart {
		before = gap
	}
	switch n.DataAtom {
	case atom.Time:
		return gap, wideGap
	case atom.Span: // One that is bare is there for a sheet to style.
		if own&removed != 0 || isOnlyFace && len(n.Attr) > 0 {
			return noJoint, noJoint
		}
		return before, wideGap
	case atom.B, atom.Strong, atom.I, atom.Em, atom.U, atom.Mark, atom.Wbr, atom.Font, atom.Ins, atom.Del, atom.S, atom.Strike:
		if isOnlyFace { // as where an editor has mended half of a figure
			return noJoint, noJoint
		}
		if n.FirstChild != nil { // or it is an icon
			return before, before
		}
	}
	return gap, gap
}

var (
	faceAttributes = wordSet("style lang dir color face datetime cite")
	fraction       = regexp.MustCompile(`^\d{1,2}[/⁄]\d`)
)

// appendTo continues the line that starts at out[from], before the next text.
func (j joint) appendTo(out []byte, from int, next string) []byte {
	if j == noJoint || len(out) == from {
		return out
	}
	last, size := utf8.DecodeLastRune(out[from:])
	first, _ := utf8.DecodeRuneInString(next)
	if j == exponent {
		if last == '.' || last == ',' { // A footnote after a full stop is no fraction.
			last, _ = utf8.DecodeLastRune(out[from : len(out)-size])
		}
		first, _ = utf8.DecodeRuneInString(strings.TrimLeft(next, "-−+"))
	}
	switch figuresMeet := unicode.IsDigit(last) && unicode.IsDigit(first); {
	case figuresMeet && j == exponent:
		return append(out, '^')
	case figuresMeet, j == wideGap && last != ' ' && isCapital(next[0]):
		return append(out, ' ')
	}
	return out
}

// operatorBefore returns what MathML draws, or shows by position, before an element.
func operatorBefore(n *html.Node) string {
	if n.Data == "msqrt" {
		return "√"
	}
	operator := operators[n.Parent.Data]
	for other := n.PrevSibling; other != nil && operator != ""; other = other.PrevSibling {
		if other.Type == html.ElementNode {
			return operator
		}
	}
	return ""
}

var operators = map[string]string{"mfrac": "/", "msup": "^", "msub": "_"}
