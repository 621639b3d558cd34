package article

import (
	"iter"
	"strings"

	"golang.org/x/net/html"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// maxSteps bounds the matching of one page's styles. Steps are counted, so that every validator stops at the same place.
const maxSteps = 20_000_000

// A step is the work of passing one node, or of going through so many bytes.
const bytesInAStep, stepsForAName = 32, 2

// A matcher finds the elements that selectors may match. cascadia tests each element, and the
// matcher walks between them, since cascadia's own walk cannot be stopped and a hostile selector makes it endless.
//
// Invariant: what is not known not to match, for want of steps or of a pseudo-class, matches.
type matcher struct {
	*tree
	chain      []compound // only room, for [matcher.compile]
	steps      int
	hasGuessed bool          // something was taken to match, untested
	taken      map[name]bool // the names all of whose elements were, once the steps were spent
}

func newMatcher(t *tree) *matcher { return &matcher{tree: t, taken: map[name]bool{}} }

func (m *matcher) isSpent() bool { return m.steps >= maxSteps }

// A name is a class, an id or a tag. The zero value stands for any element.
type name struct {
	kind byte // '.', '#' or 0
	text string
}

func (key name) mayBeOf(n *html.Node) bool {
	switch key.kind {
	case '.':
		classes := attribute(n, "class")
		return len(classes) > maxHeadline || strings.Contains(classes, key.text)
	case '#':
		return attribute(n, "id") == key.text
	}
	return key.text == "" || key.text == n.Data
}

// each visits the elements that a list of selectors may match, some of them more than once.
func (m *matcher) each(selectors string, visit func(*html.Node)) {
	for selector := range splitOutsideBrackets(selectors, ",") {
		m.eachOf(m.compile(selector), visit)
	}
}

func (m *matcher) eachOf(chain []compound, visit func(*html.Node)) {
	if len(chain) == 0 {
		return
	}
	subject := chain[len(chain)-1].name
	if m.isSpent() {
		if m.taken[subject] {
			return
		}
		m.taken[subject] = true
	}
	for _, n := range m.named(subject) {
		if m.matches(n, chain) || m.isSpent() {
			m.hasGuessed = m.hasGuessed || m.isSpent()
			visit(n)
		}
	}
}

// compile returns nil for a selector that can match no element of the page. What it returns is good until it is called again.
func (m *matcher) compile(selector string) []compound {
	m.chain = m.chain[:0]
	for c := range compoundsOf(selector) {
		if len(m.named(c.name)) == 0 || strings.Contains(c.text, "::") {
			return nil
		}
		m.chain = append(m.chain, c)
	}
	chain := m.chain
	for i := range chain {
		c := &chain[i]
		inner := strings.Count(c.text, "(")
		if len(c.text) <= maxCompound {
			m.steps += inner * len(c.text) / 2 // Each level may read again all that it holds.
		}
		switch {
		case inner > maxInner && m.isSpent():
			continue
		case !source.HasPattern(c.text):
			c.compiled = m.compounds.get(c.text, compileCompound)
		}
		isOfNothing := c.tests == nil && c.name == name{} // such as :-moz-placeholder
		if isOfNothing || c.isOfPseudoElement {
			return nil
		}
	}
	return chain
}

// nameIn returns a name that an element must have to match a compound.
func nameIn(compound string) (n name) {
	kind := byte(0)
	for text, next := range splitOutsideBrackets(compound, ".#:[") {
		text, isPlain := unescaped(text)
		switch {
		case !isPlain || text == "" || text == "*":
		case kind == 0:
			n = name{0, strings.ToLower(text)}
		default:
			return name{kind, text}
		}
		if next != '.' && next != '#' {
			break
		}
		kind = next
	}
	return n
}

// unescaped reads a name such as md\:hidden. One with a character's number in it is not plain.
func unescaped(text string) (plain string, isPlain bool) {
	if strings.IndexByte(text, '\\') < 0 {
		return text, true
	}
	for i := 1; i < len(text); i++ {
		if text[i-1] == '\\' && strings.IndexByte(hexDigits+`\`, text[i]) >= 0 {
			return "", false
		}
	}
	return strings.ReplaceAll(text, `\`, ""), true
}

const hexDigits = "0123456789abcdefABCDEF"

// matches follows a chain from its right. What it returns means nothing once the steps are spent.
func (m *matcher) matches(n *html.Node, chain []compound) bool {
	last, left := &chain[len(chain)-1], chain[:len(chain)-1]
	if m.isSpent() {
		return true
	}
	if !last.name.mayBeOf(n) { // as with nearly all that a combinator leads to
		m.steps += stepsForAName + len(n.Attr)/2
		return false
	}
	if last.tests == nil {
		m.steps += len(n.Attr) + maxHeadline/bytesInAStep
		m.hasGuessed = true
	}
	for i := range last.tests {
		if !m.passes(n, &last.tests[i]) {
			return false
		}
	}
	if len(left) == 0 {
		return true
	}
	for n = m.across(n, last.combinator); n != nil; n = m.across(n, last.combinator) {
		if m.matches(n, left) {
			return true
		}
		if last.combinator == '>' || last.combinator == '+' {
			break
		}
	}
	return false
}

// across returns the next element that a combinator leads to, or nil.
func (m *matcher) across(n *html.Node, combinator byte) *html.Node {
	for {
		m.steps++
		if combinator == '+' || combinator == '~' {
			n = n.PrevSibling
		} else {
			n = n.Parent
		}
		if n == nil || n.Type == html.ElementNode {
			return n
		}
	}
}

// isInName has the bytes that never part a selector.
var isInName = setOfBytes("-_0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ")

// splitOutsideBrackets yields the pieces of a selector, each with the separator that ends it, or 0.
func splitOutsideBrackets(selector, separators string) iter.Seq2[string, byte] {
	return func(yield func(string, byte) bool) {
		from, depth, quote := 0, 0, byte(0)
		for i := 0; i < len(selector); i++ {
			switch c := selector[i]; {
			case isInName[c]:
			case c == '\\':
				digits := len(selector[i+1:]) - len(strings.TrimLeft(selector[i+1:], hexDigits))
				i += digits
				if digits == 0 || strings.HasPrefix(selector[i+1:], " ") {
					i++
				}
			case quote != 0:
				if c == quote {
					quote = 0
				}
			case depth == 0 && strings.IndexByte(separators, c) >= 0:
				if !yield(selector[from:i], c) {
					return
				}
				from = i + 1
			case c == '"' || c == '\'':
				quote = c
			case c == '(' || c == '[':
				depth++
			case c == ')' || c == ']':
				depth--
			}
		}
		yield(selector[from:], 0)
	}
}
