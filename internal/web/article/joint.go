package article

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

// A joint is what goes between two texts whose figures would otherwise run together. Of several, the greatest counts.
type joint uint8

const (
	noJoint    joint = iota
	maybeGap         // Only a cascade could tell whether digits on its two sides are one figure.
	gap              // A score of 2 and 1, set side by side, is not 21.
	wideGap          // which parts names too
	sureGap          // which a style leaves, and parts two figures with a dash between them too
	maybeApart       // Room after a sign, or beside a point, may as well only align one figure.
	exponent         // 53 hours with a footnote are not 531.
)

// jointsOf returns those at an element's start and end.
func (s *sifter) jointsOf(n *html.Node, own setting) (before, after joint) {
	if own&raised != 0 || n.DataAtom == atom.A && strings.HasPrefix(attribute(n, "href"), "#") {
		return exponent, gap
	}
	style := s.tree.inlineStyleOf(n)
	isOnlyFace := !style.reshapes && hasOnlyFace(n)
	before = maybeGap
	if style.isApart {
		before = gap
	}
	switch inlineTag(n) {
	case atom.Time:
		return gap, wideGap
	case atom.Span: // One that is bare is there for a sheet to style.
		if own&removed != 0 || isOnlyFace && len(n.Attr) > 0 {
			return noJoint, noJoint
		}
		return before, wideGap
	case atom.B, atom.Strong, atom.I, atom.Em, atom.U, atom.Mark, atom.Wbr, atom.Font, atom.Ins, atom.Del, atom.S, atom.Strike, atom.Nobr, atom.Bdi:
		if isOnlyFace { // as where an editor has mended half of a figure
			return noJoint, noJoint
		}
		fallthrough
	case atom.Abbr, atom.Data, atom.Output, atom.Code, atom.Tt, atom.Var, atom.Cite: // These hold a thing of their own, such as a footnote's mark.
		if n.FirstChild != nil { // or it is an icon
			return before, before
		}
	}
	return gap, gap
}

// inlineTag returns a known tag for one that a browser gives no style: a word processor's, or a page's own.
func inlineTag(n *html.Node) atom.Atom {
	switch {
	case n.DataAtom != 0:
	case wordProcessors.MatchString(n.Data):
		return atom.Font
	case strings.Contains(n.Data, "-"), strings.Contains(n.Data, ":") && !strings.HasPrefix(n.Data, "m"): // MathML's may have a prefix.
		return atom.Span
	}
	return n.DataAtom
}

var (
	faceAttributes = wordSet("style lang dir color face datetime cite")
	wordProcessors = dfa.MustCompile(`^(o|w|st\d):`)
	fraction       = dfa.MustCompile(`^\d{1,2}[/⁄]\d`)
)

func (s *sifter) cross(at edge, j joint, in setting) {
	const mostEdges = 32
	s.joint = max(s.joint, j)
	if in&(absent|doubted|removed) == 0 && len(s.edges) < mostEdges {
		s.edges = append(s.edges, at)
	}
}

const leadingSigns, points = "-−–+", ".,"

// jointBefore settles the joint where a text would go on with a figure, or with what may be its sign.
func (s *sifter) jointBefore(next string) joint {
	if len(s.edges) == 0 || s.joint == exponent {
		return s.joint
	}
	last, size := utf8.DecodeLastRune(s.text[s.line.from:])
	beforeLast, _ := utf8.DecodeLastRune(s.text[s.line.from : len(s.text)-size])
	first, _ := utf8.DecodeRuneInString(next)
	const marks = leadingSigns + points
	figuresMeet := unicode.IsDigit(last) && unicode.IsDigit(first)
	meetsMark := unicode.IsDigit(first) && strings.ContainsRune(marks, last) || unicode.IsDigit(last) && len(next) > 1 && strings.ContainsRune(marks, first) && isDigit(next[1])
	if !figuresMeet && !meetsMark {
		return s.joint
	}
	switch room := s.tree.roomAt(s.edges); {
	case room == maybeRoom:
		return maybeApart
	case room == sureRoom && figuresMeet:
		return max(s.joint, maybeGap) // It may only space one figure's digits, so it only bears out a gap in the markup.
	case room == sureRoom:
		if strings.ContainsRune(leadingSigns, first) || strings.ContainsRune(leadingSigns, last) && unicode.IsDigit(beforeLast) {
			return sureGap
		}
		return maybeApart
	case figuresMeet && (s.joint == noJoint || s.isOneRun()) && s.tree.mayPart(s.edges, s.isOneRun()):
		return maybeGap
	case !figuresMeet || s.joint != wideGap || s.isBetweenScores():
	case s.isOneRun():
		return noJoint
	case !slices.ContainsFunc(s.edges, func(at edge) bool { return at.node.DataAtom == atom.Time || at.node.DataAtom == atom.A }):
		return maybeGap
	}
	return s.joint
}

// isBetweenScores reports whether two elements that each have only a figure meet in a box that is not one for prose.
func (s *sifter) isBetweenScores() bool {
	a, b := s.edges[0], s.edges[0].node.NextSibling
	if !a.isAfter || b == nil || b.Type != html.ElementNode || a.node.Parent.DataAtom != atom.Div || s.isOneRun() {
		return false
	}
	return !strings.ContainsFunc(shortText(a.node)+shortText(b), unicode.IsLetter)
}

// isOneRun reports whether the line ends between two spans with one inline style and no other name, as an editor leaves them.
func (s *sifter) isOneRun() bool {
	if len(s.edges) != 2 {
		return false
	}
	a, b := s.edges[0].node, s.edges[1].node
	return a.NextSibling == b && hasAttribute(a, "style") && hasOnlyFace(a) && slices.Equal(a.Attr, b.Attr) && !s.tree.inlineStyleOf(a).displayed
}

func hasOnlyFace(n *html.Node) bool {
	return !slices.ContainsFunc(n.Attr, func(a html.Attribute) bool { return !faceAttributes[a.Key] })
}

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
	case figuresMeet, j == sureGap, j == maybeApart, j == wideGap && last != ' ' && isCapital(next[0]):
		return append(out, ' ')
	}
	return out
}

// operatorBefore returns what MathML draws, or shows by position, before an element.
func operatorBefore(n *html.Node) string {
	if n.Data == "msqrt" {
		return "√"
	}
	var operator string
	switch n.Parent.Data {
	case "mfrac":
		operator = "/"
	case "msup":
		operator = "^"
	case "msub":
		operator = "_"
	}
	for other := n.PrevSibling; other != nil && operator != ""; other = other.PrevSibling {
		if other.Type == html.ElementNode {
			return operator
		}
	}
	return ""
}
