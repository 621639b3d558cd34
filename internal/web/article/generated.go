package article

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// An edge is where a style can add text: an element's ::before or its ::after.
type edge struct {
	node    *html.Node
	isAfter bool
}

type generated struct {
	text     string
	isUnsure bool // rules differ on it, and there is no cascade to choose among them
	isStated bool // some rule gives its content
	isApart  bool // some rule sets it apart from the text beside it
}

// onlyApart stands for the content of a rule that gives none, but sets apart what another gives.
const onlyApart = "apart"

// In bytes.
const (
	maxContent    = 200
	maxGenerating = 2048 // of a rule's selectors
)

var (
	pseudoElement = regexp.MustCompile(`(?i)::?(before|after)\s*(,|$)`)
	onlyInUse     = regexp.MustCompile(`:(hover|focus|active)`)
	contentPart   = regexp.MustCompile(`"((?:[^"\\]|\\.)*)"|'((?:[^'\\]|\\.)*)'|attr\( ?([\w-]+) ?\)|[\w-]+\([^)]*\)|/.*`)
	cssEscape     = regexp.MustCompile(`\\([[:xdigit:]]{1,6} ?|.)`)
)

// generated returns the content that a style shows, or "" if it has no say in that.
func (s style) generated() string {
	switch {
	case s.mayHide() || len(s.content) > maxContent || strings.Contains(s.content, "counter"):
		return "none"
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
	parts := contentPart.FindAllStringSubmatch(r.content, -1)
	for _, part := range parts {
		part[1] = cssEscape.ReplaceAllStringFunc(part[1]+part[2], unescape)
	}
	for selector := range splitOutsideBrackets(r.selectors, ",") {
		suffix := pseudoElement.FindStringSubmatch(selector)
		if suffix == nil || onlyInUse.MatchString(selector) {
			continue
		}
		m.each(strings.TrimSuffix(selector, suffix[0]), func(n *html.Node) {
			m.steps += len(parts) * (len(n.Attr) + maxContent/bytesInAStep)
			var text string
			for _, part := range parts {
				if value := attribute(n, part[3]); len(text)+len(value) <= maxContent {
					text += part[1] + value
				}
			}
			at := edge{n, strings.EqualFold(suffix[1], "after")}
			other := m.generated[at]
			if r.content == onlyApart {
				other.isApart = true
				m.generated[at] = other
				return
			}
			isUnsure := other.isUnsure || m.isSpent() || other.isStated && strings.TrimSpace(other.text) != strings.TrimSpace(text)
			if !isTelling(text) {
				text = other.text
			}
			m.generated[at] = generated{text: text, isUnsure: isUnsure, isStated: true, isApart: other.isApart || strings.HasSuffix(text, " ")}
		})
	}
}

func unescape(escape string) string {
	if code, err := strconv.ParseInt(strings.TrimSpace(escape[1:]), 16, 32); err == nil {
		return string(rune(code))
	}
	return escape[1:]
}

// signs change what a figure or a line says.
const signs = "-−–+±<>≤≥~.,%°()$€£✓✔✗✘☑☐☒✅❌▲▼"

func isTelling(text string) bool {
	return strings.ContainsAny(text, signs) || strings.ContainsFunc(text, isInWord)
}

// writeGenerated believes a sign that all rules agree on. Words may only object, since a rule may be for a state that the page is not in.
func (s *sifter) writeGenerated(at edge, in setting) {
	g := s.tree.generated[at]
	mayBeMinus := !at.isAfter && strings.TrimRight(g.text, "-−–") != g.text
	switch {
	case g.text == "" || in&unseen != 0:
	case strings.ContainsFunc(g.text, unicode.IsLetter):
		s.write(g.text, in|doubted)
	case at.node.DataAtom == atom.Li && strings.Trim(g.text, "-–+> ") == "": // a bullet
	case mayBeMinus && (g.isUnsure || g.isApart):
		s.followsUnread = true
	case !g.isUnsure:
		s.write(g.text, in)
	}
}
