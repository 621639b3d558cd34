package article

import (
	"slices"
	"strings"
)

// A truth is in order, so that min is "and" and max is "or".
type truth int8

const (
	no truth = iota
	maybe
	yes
)

func truthOf(b bool) truth {
	if b {
		return yes
	}
	return no
}

// A moment is when a selector is to match.
type moment int

const (
	atRest moment = iota // as the page was sent
	inUse                // a reader may point, click or follow a link within it
)

// A step is about one byte of style that is parsed, or one test of one element.
const maxSteps, bytesPerStep = 30_000_000, 8

// A budget counts all the work on a page's styles, from the first byte of a sheet to the last match.
type budget struct{ steps int }

func (b *budget) isSpent() bool { return b.steps > maxSteps }

// afford counts some steps before they are taken, and reports whether they may be.
func (b *budget) afford(steps int) bool {
	b.steps += steps
	return !b.isSpent()
}

// A matcher holds selectors against elements. Once it is out of steps, its answers mean nothing.
type matcher struct {
	*tree
	*budget
	when         moment
	ofAll, ofTag []place
}

func (m *matcher) surely(r *rule, n int, when moment) bool {
	m.when = when
	return r.holds == yes && m.chain(r.compounds, n, yes) == yes
}

func (m *matcher) possibly(r *rule, n int, when moment) bool {
	m.when = when
	return m.chain(r.compounds, n, maybe) != no
}

// chain looks no further once it has found enough.
func (m *matcher) chain(compounds []compound, n int, enough truth) truth {
	last, before := compounds[len(compounds)-1], compounds[:len(compounds)-1]
	own := yes
	m.steps++
	for i := 0; i < len(last.tests) && own != no && !m.isSpent(); i++ {
		own = min(own, m.passes(&last.tests[i], n))
	}
	if own == no || len(before) == 0 {
		return own
	}
	found := no
	for found < min(own, enough) && !m.isSpent() {
		if last.combinator == ' ' || last.combinator == '>' {
			n = m.nodes[n].parent
		} else {
			n = m.nodes[n].previous
		}
		if n == noNode {
			break
		}
		found = max(found, m.chain(before, n, enough))
		if last.combinator == '>' || last.combinator == '+' {
			break
		}
	}
	return min(own, found)
}

func (m *matcher) passes(t *test, n int) truth {
	e := &m.nodes[n]
	m.steps += 1 + len(t.name)/bytesPerStep
	switch t.kind {
	case isTag:
		return truthOf(e.name == t.name)
	case hasID:
		return truthOf(m.value(n, "id") == t.name[1:])
	case hasClass:
		classes := m.value(n, "class")
		return truthOf(m.afford(len(classes)/2) && hasWord(classes, t.name[1:]))
	case hasAttribute:
		if m.when == inUse && t.name == "open" && (e.name == "details" || e.name == "dialog") {
			return maybe // A click sets it.
		}
		m.steps += (len(e.attributes) + len(t.value)) / bytesPerStep
		value, ok := e.attribute(t.name)
		return truthOf(ok && m.afford(len(value)) && t.accepts(value))
	case isAnyOf:
		return m.anyOf(t.selectors, n)
	case isNoneOf:
		return yes - m.anyOf(t.selectors, n)
	case isAtPlace:
		return truthOf(m.isAt(t, n))
	case isInState:
		return min(maybe, truthOf(m.when != atRest))
	case isUnknown:
		return maybe
	}
	return no
}

func (m *matcher) value(n int, name string) string {
	m.steps += len(m.nodes[n].attributes) / bytesPerStep
	return m.nodes[n].value(name)
}

func (m *matcher) anyOf(selectors []selector, n int) (found truth) {
	for i := 0; i < len(selectors) && found != yes && !m.isSpent(); i++ {
		found = max(found, m.chain(selectors[i].compounds, n, yes))
	}
	return found
}

func hasWord(list, word string) bool {
	for w := range strings.FieldsSeq(list) {
		if w == word {
			return true
		}
	}
	return false
}

func (t *test) accepts(value string) bool {
	if t.anyCase {
		value = strings.ToLower(value)
	}
	switch t.operator {
	case '=':
		return value == t.value
	case '~':
		return hasWord(value, t.value)
	case '|':
		return value == t.value || strings.HasPrefix(value, t.value+"-")
	case '^':
		return t.value != "" && strings.HasPrefix(value, t.value)
	case '$':
		return t.value != "" && strings.HasSuffix(value, t.value)
	case '*':
		return t.value != "" && strings.Contains(value, t.value)
	}
	return true
}

func (m *matcher) isAt(t *test, n int) bool {
	if m.ofAll == nil {
		m.ofAll, m.ofTag = m.places(false), m.places(true)
	}
	p := m.ofAll[n]
	if strings.HasSuffix(t.name, "-of-type") {
		p = m.ofTag[n]
	}
	past := p.fromStart - t.off
	switch {
	case strings.HasPrefix(t.name, "only-"):
		return p == place{1, 1}
	case strings.Contains(t.name, "last-"):
		past = p.fromEnd - t.off
	}
	return past == 0 || t.step != 0 && past%t.step == 0 && past/t.step > 0
}

func (m *matcher) shareName(a, b *rule) bool {
	return a != nil && b != nil && slices.ContainsFunc(a.names, func(name string) bool {
		return m.afford(len(b.names)*(1+len(name)/bytesPerStep)) && slices.Contains(b.names, name)
	})
}
