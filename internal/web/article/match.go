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
	atRest       moment = iota // as the page was sent
	inUse                      // a reader may point, click or follow a link within it
	afterScripts               // and scripts may have changed its classes and attributes
)

// maxSteps bounds the work of matching a page's rules. A step is about one test of one element.
const maxSteps, bytesPerStep = 30_000_000, 8

// A matcher holds selectors against elements. Once it is out of steps, its answers mean nothing.
type matcher struct {
	*tree
	steps        int
	when         moment
	mayGain      bool // it matters that a script may add a class
	ofAll, ofTag []place
}

func (m *matcher) isSpent() bool { return m.steps > maxSteps }

func (m *matcher) surely(r *rule, n int, when moment) bool {
	m.when, m.mayGain = when, false
	return r.holds == yes && m.chain(r.compounds, n, yes) == yes
}

func (m *matcher) possibly(r *rule, n int, when moment) bool {
	m.when, m.mayGain = when, true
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
		has := hasWord(m.value(n, "class"), t.name[1:])
		if m.when == afterScripts && (!has && m.mayGain || has && isPassing(t.name[1:], n)) {
			return maybe
		}
		return truthOf(has)
	case hasAttribute:
		if m.when == afterScripts {
			return maybe
		}
		m.steps += (len(e.attributes) + len(t.value)) / bytesPerStep
		value, ok := e.attribute(t.name)
		return truthOf(ok && t.accepts(value))
	case isAnyOf:
		return m.anyOf(t.selectors, n)
	case isNoneOf:
		m.mayGain = !m.mayGain
		defer func() { m.mayGain = !m.mayGain }()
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

// passingWords are in the classes of what scripts open, or take off once they have run.
var passingWords = wordSet(`js loading preload lazy init collapse collapsed collapsible closed folded inactive truncate truncated
	more expand expandable toggle tab tabs pane panel accordion slide slides slider carousel reveal fade animate preview paywall locked`)

// isPassing reports whether a class that an element has may be a script's to take off, or to act on.
func isPassing(class string, n int) bool {
	var buffer [maxWord]byte
	for word, rest := nextWord([]byte(class), &buffer); len(word) > 0; word, rest = nextWord(rest, &buffer) {
		if passingWords[string(word)] {
			return true
		}
	}
	return n <= bodyNode
}

func (r *rule) sharesNameWith(other *rule) bool {
	return r != nil && other != nil && slices.ContainsFunc(r.names, func(name string) bool { return slices.Contains(other.names, name) })
}
