package article

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// An edge is where a style can add text: an element's ::before or its ::after.
type edge struct {
	node    *html.Node
	isAfter bool
}

type generated struct {
	text       string
	isUnsure   bool      // rules differ on it, and there is no cascade to choose among them
	isStated   bool      // some rule gives its content
	isApart    bool      // some rule sets it apart from the text beside it
	isDrawn    bool      // some rule gives it a text, even one that tells nothing
	mayBe      signKinds // by some rule
	mayInherit signKinds // from the variables that it reads
	isCount    bool      // it is the value that a style gives a counter
}

// onlyApart stands for the content of a rule that gives none, but sets apart what another gives.
const onlyApart = "apart"

// maybe goes before that of a rule which draws a sign on only some screens, or takes it from its own variable.
const maybe = "maybe "

// These stand for a counter, and for one that its own rule gives a value.
const aCounter, aCount = "counter", "count"

// onlyInherited are the signs that count only where their variable is set. A set of icons has them all, and would garble every icon's line.
const onlyInherited = tickSign | endsFigure | endingMinus

// In bytes.
const (
	maxContent    = 200
	maxGenerating = 2048 // of a rule's selectors
)

var (
	pseudoElement = dfa.MustCompile(`(?i)::?(before|after)\s*(,|$)`)
	onlyInUse     = dfa.MustCompile(`:(hover|focus|active)`)
	contentPart   = regexp.MustCompile(`"((?:[^"\\]|\\.)*)"|'((?:[^'\\]|\\.)*)'|attr\( ?([\w-]+) ?\)|[\w-]+\([^)]*\)|/.*`)
	cssString     = regexp.MustCompile(`"[^"]*"|'[^']*'`)
	cssEscape     = regexp.MustCompile(`\\([[:xdigit:]]{1,6} ?|.)`)
)

// generated returns the content that a style shows, or "" if it has no say in that.
func (s *style) generated(onEveryScreen bool) string {
	switch {
	case s.named&tickSign != 0 && strings.Contains(s.content, "var(") && !s.mayHide():
		return maybe + `"✓"`
	case s.named&(endsFigure|endingMinus) != 0 && strings.Contains(s.content, "var(") && !s.mayHide():
		return maybe + `"%" ` + s.content
	case !onEveryScreen && len(s.content) <= maxContent && (quotedSigns(s.content) != 0 && !s.isApart || quotedSigns(s.content)&tickSign != 0):
		return maybe + s.content
	case !onEveryScreen:
		return ""
	case s.mayHide() || s.size == speck || len(s.content) > maxContent:
		return "none"
	case strings.Contains(s.content, "counter") && s.counts:
		return aCount
	case strings.Contains(s.content, "counter"):
		return aCounter
	case s.content != "" && s.isApart:
		return `" " ` + s.content + ` " "`
	case s.isApart:
		return onlyApart
	}
	return s.content
}

func (m *matcher) generate(r rule) {
	if m.generated == nil {
		m.generated = map[edge]generated{}
	}
	var parts [][]string      // once an element needs them, as few rules' do
	var named, read signKinds // that it may draw, though its text is not known; that its variables may hold
	if strings.Contains(r.content, "var(") {
		read = m.signsReadBy(r.content)
		named = quotedSigns(r.content) | read&^onlyInherited
	}
	for selector := range splitOutsideBrackets(r.selectors, ",") {
		selector, isAfter, isPseudo := cutPseudoElement(selector)
		if !isPseudo {
			continue
		}
		if strings.TrimSpace(selector) != "" && strings.TrimRight(selector, " >+~") != selector {
			selector += "*"
		}
		m.hasGuessed = false
		m.each(selector, func(n *html.Node) {
			if parts == nil {
				parts = partsOf(r.content)
			}
			m.steps += len(parts) * (len(n.Attr) + maxContent/bytesInAStep)
			var text string
			for _, part := range parts {
				if value := attribute(n, part[3]); len(text)+len(value) <= maxContent {
					text += part[1] + value
				}
			}
			at := edge{n, isAfter}
			other := m.generated[at]
			if r.content == onlyApart {
				other.isApart = true
				m.generated[at] = other
				return
			}
			hidden := named
			if strings.HasPrefix(r.content, maybe) {
				hidden, text = hidden|signsIn(text)|quotedSigns(r.content)&minusSign, ""
				if hidden == 0 {
					return
				}
			}
			isUnsure := other.isUnsure || hidden != 0 || m.hasGuessed || m.isSpent() || other.isStated && strings.TrimSpace(other.text) != strings.TrimSpace(text)
			g := generated{
				text: other.text, isUnsure: isUnsure, isStated: true, isApart: other.isApart,
				isDrawn: other.isDrawn || text != "", mayBe: other.mayBe | hidden | signsIn(text),
				mayInherit: other.mayInherit | read,
				isCount:    other.isCount || r.content == aCount || r.content == aCounter && m.inlineStyleOf(n).counts && n.FirstChild == nil,
			}
			if isUnsure && strings.ContainsAny(text, drawnCrosses) {
				g.mayBe |= tickSign
			}
			if isTelling(text) || hidden != 0 {
				g.text, g.isApart = text, g.isApart || strings.TrimRightFunc(text, unicode.IsSpace) != text
			}
			m.generated[at] = g
		})
	}
}

// partsOf returns the matches of contentPart, each with its string unescaped in its first group. It is never nil.
func partsOf(content string) [][]string {
	parts := append([][]string{}, contentPart.FindAllStringSubmatch(content, -1)...)
	for _, part := range parts {
		part[1] = cssEscape.ReplaceAllStringFunc(part[1]+part[2], unescape)
	}
	return parts
}

// cutPseudoElement returns the selector of the element to which another adds a ::before or an ::after, unless it does so only in use.
func cutPseudoElement(selector string) (ofElement string, isAfter, isPseudo bool) {
	if !pseudoElement.MatchString(selector) || onlyInUse.MatchString(selector) {
		return "", false, false
	}
	from := 0
	if !strings.Contains(selector, ",") { // It is then at the end, and the search need not try every place.
		from = max(strings.LastIndexByte(selector, ':')-1, 0)
	}
	suffix := pseudoElement.Regexp.FindStringSubmatch(selector[from:])
	return strings.TrimSuffix(selector, suffix[0]), strings.EqualFold(suffix[1], "after"), true
}

func unescape(escape string) string {
	if code, err := strconv.ParseInt(strings.TrimSpace(escape[1:]), 16, 32); err == nil {
		return string(rune(code))
	}
	return escape[1:]
}

// quotedSigns returns those in the strings of a value of CSS.
func quotedSigns(value string) (kinds signKinds) {
	if !strings.ContainsAny(value, `"'`) {
		return 0
	}
	for _, quoted := range cssString.FindAllString(value, -1) {
		kinds |= signsIn(cssEscape.ReplaceAllStringFunc(quoted[1:len(quoted)-1], unescape))
	}
	return kinds
}

func (t *tree) isDrawnOn(n *html.Node) bool {
	return len(t.generated) > 0 && (t.generated[edge{n, false}].isDrawn || t.generated[edge{n, true}].isDrawn)
}

// drawnCrosses are those of Font Awesome, and the signs that pass for one.
const drawnCrosses = "\uf00d\uf057×✕✖"

// signs change what a figure or a line says.
const signs = source.Dashes + "+±<>≤≥~.,%°()$€£✓✔✗✘☑☐☒✅❌▲▼"

func isTelling(text string) bool {
	return strings.ContainsAny(text, signs) || strings.ContainsFunc(text, isInWord)
}

// writeGenerated believes a sign that all rules agree on. Words may only object, since a rule may be for a state that the page is not in.
func (s *sifter) writeGenerated(at edge, in setting) {
	if len(s.tree.generated) == 0 {
		return
	}
	g := s.tree.generated[at]
	if g.mayInherit&tickSign != 0 && in&namesTick != 0 {
		g.mayBe, g.isUnsure = g.mayBe|tickSign, true
	}
	if g.mayInherit&(endsFigure|endingMinus) != 0 && in&namesEnding != 0 {
		g.mayBe, g.isUnsure = g.mayBe|endsFigure, true
	}
	if g.isCount && in&(unseen|doubted) == 0 {
		s.line.in |= garbled
	}
	if !g.isDrawn && g.mayBe == 0 || in&unseen != 0 {
		return
	}
	isApart := g.mayBe&minusSign != 0 && (g.isApart || s.tree.roomBy(at.node, roomWithin) != noRoom)
	wouldTouch := isApart && !at.isAfter && strings.TrimRightFunc(g.text, unicode.IsSpace) == g.text
	switch {
	case strings.ContainsFunc(g.text, unicode.IsLetter):
		s.write(g.text, in|doubted)
	case at.node.DataAtom == atom.Li && strings.Trim(g.text, "-–+> ") == "":
		if isApart && g.mayBe&tickSign == 0 {
			return // a bullet
		}
	case g.text != "" && !g.isUnsure && !wouldTouch:
		s.write(g.text, in)
		return
	}
	if in&doubted == 0 { // What is left out may sign a figure, or part two.
		if !g.isUnsure || g.isApart { // a chevron
			g.mayBe &^= boundSign
		}
		if g.isApart { // which folds a section
			g.mayBe &^= endingMinus
		}
		s.joint = max(s.joint, maybeGap)
		s.leaveOut(g.mayBe)
	}
}
