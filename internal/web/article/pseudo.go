package article

import (
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// passes makes one test of a compound. What it returns means nothing once the steps are spent.
func (m *matcher) passes(n *html.Node, t *test) bool {
	m.steps++
	switch {
	case t.pseudoClass == "empty":
		m.charge(n, t)
		return !m.isSpent() && isEmpty(n)
	case t.simple != nil:
		m.charge(n, t)
		return !m.isSpent() && t.simple.Match(n)
	case t.pseudoClass == "is", t.pseudoClass == "where":
		return m.matchesAny(n, t.inner)
	case t.pseudoClass == "not":
		return !m.matchesAny(n, t.inner)
	case t.pseudoClass == "has":
		return slices.ContainsFunc(t.inner, func(chain []compound) bool { return m.leadsTo(n, chain) })
	case t.pseudoClass == "haschild":
		return slices.ContainsFunc(t.inner, func(chain []compound) bool {
			return m.anyBeyond(n, max(chain[0].combinator, '>'), func(child *html.Node) bool { return m.matches(child, chain) })
		})
	}
	return m.matchesAny(n, t.inner) && m.isNth(n, t)
}

// isEmpty counts white space as content, as browsers do and cascadia does not.
func isEmpty(n *html.Node) bool {
	for child := range n.ChildNodes() {
		if child.Type != html.CommentNode {
			return false
		}
	}
	return true
}

func (m *matcher) matchesAny(n *html.Node, chains [][]compound) bool {
	return slices.ContainsFunc(chains, func(chain []compound) bool { return m.matches(n, chain) })
}

// leadsTo follows a chain from its left, as :has does.
func (m *matcher) leadsTo(n *html.Node, chain []compound) bool {
	return len(chain) == 0 || m.anyBeyond(n, chain[0].combinator, func(next *html.Node) bool {
		return m.matches(next, chain[:1]) && m.leadsTo(next, chain[1:])
	})
}

// anyBeyond tries the elements that stand to the right of a combinator, if n is on its left.
func (m *matcher) anyBeyond(n *html.Node, combinator byte, fits func(*html.Node) bool) bool {
	next := n.FirstChild
	if combinator == '+' || combinator == '~' {
		next = n.NextSibling
	}
	for m.steps++; next != nil && !m.isSpent(); next = next.NextSibling {
		m.steps++
		switch {
		case next.Type != html.ElementNode:
		case fits(next), combinator == ' ' && m.anyBeyond(next, combinator, fits):
			return true
		case combinator == '+':
			return false
		}
	}
	return false
}

// isNth counts an element's place among those of its siblings that match a test's selectors.
func (m *matcher) isNth(n *html.Node, t *test) bool {
	place := 1
	count := func(sibling *html.Node) bool {
		if m.matchesAny(sibling, t.inner) {
			place++
		}
		return false
	}
	if t.pseudoClass == "nth-last-child" {
		m.anyBeyond(n, '~', count)
	} else if n.Parent != nil {
		m.anyBeyond(n.Parent, '>', func(sibling *html.Node) bool { return sibling == n || count(sibling) })
	}
	beyond := place - t.from
	return beyond == 0 || t.every != 0 && beyond%t.every == 0 && beyond/t.every > 0
}

// charge counts the steps for all that cascadia may look at in a simple test.
func (m *matcher) charge(n *html.Node, t *test) {
	m.steps += t.stepsFor(n)
	switch t.pseudoClass {
	case "first-child", "last-child", "only-child":
		m.across(n, '+')
		m.anyBeyond(n, '+', func(*html.Node) bool { return true })
	case "nth-child", "nth-last-child", "nth-of-type", "nth-last-of-type", "first-of-type", "last-of-type", "only-of-type":
		m.passSiblings(n)
	case "empty", "placeholder-shown", "containsOwn":
		for child := range n.ChildNodes() {
			m.look(child, t)
		}
	case "contains":
		for inner := range n.Descendants() {
			m.look(inner, t)
		}
	case "lang", "enabled", "disabled":
		m.lookUp(n, nil, t)
	case "checked":
		m.chargeForOption(n, t)
	}
}

// chargeForOption allows for all the options of a list, on which it depends whether one is chosen.
func (m *matcher) chargeForOption(n *html.Node, t *test) {
	if n.DataAtom != atom.Option {
		return
	}
	for list := range n.Ancestors() {
		m.look(list, t)
		if list.DataAtom == atom.Select {
			for inner := range list.Descendants() {
				m.lookUp(inner, list, t)
			}
			return
		}
	}
}

// lookUp looks at a node and at those that hold it, short of one. A legend counts only if it is the first.
func (m *matcher) lookUp(n, end *html.Node, t *test) {
	for ; n != end && !m.isSpent(); n = n.Parent {
		m.look(n, t)
		if n.DataAtom == atom.Legend {
			m.passSiblings(n)
		}
	}
}

func (m *matcher) passSiblings(n *html.Node) {
	if n.Parent == nil {
		return
	}
	for range n.Parent.ChildNodes() {
		m.steps += 1 + len(n.Data)/bytesInAStep
	}
}

func (m *matcher) look(n *html.Node, t *test) { m.steps += 1 + t.stepsFor(n) }

// stepsFor returns what it takes to go through a node's name or text, and its attributes.
func (t *test) stepsFor(n *html.Node) int {
	const ofAName = 4 // bytes, as a rule, before it differs from another
	size := ofAName + len(n.Data)
	for _, a := range n.Attr {
		size += ofAName
		if strings.Contains(t.reads, a.Key) {
			size += len(a.Val)
		}
	}
	return t.weight * size / bytesInAStep
}
