package article

import (
	"slices"
	"strconv"
	"strings"
)

// A selector is such as "main > p.note". Its last compound is its subject.
type selector struct {
	compounds   []compound
	specificity int
	isGuess     bool // it has a test that is unknown
}

// What an id, a class and a tag add to a specificity, which is at most maxSpecificity.
const (
	ofTag = 1 << (8 * iota)
	ofClass
	ofID
	maxSpecificity = 1<<24 - 1
)

type compound struct {
	combinator byte // that leads to it from the one before: a space, or one of >+~
	tests      []test
}

type test struct {
	kind      testKind
	name      string
	value     string // of an attribute
	operator  byte   // the first character of =, ~=, |=, ^=, $= or *=
	anyCase   bool
	step, off int // of a place, as in 2n+1
	selectors []selector
}

type testKind uint8

const (
	isTag testKind = iota
	hasID
	hasClass
	hasAttribute
	isAnyOf
	isNoneOf
	isAtPlace
	isInState // that a reader brings about, such as :hover
	isUnknown
	isNoElement // such as ::before
)

const maxCompounds, maxNames = 32, 16

func (s selector) subject() compound { return s.compounds[len(s.compounds)-1] }

// size is how many steps it takes to go through a compound's tests, and to look up their names.
func (c compound) size() int {
	steps := 1
	for _, t := range c.tests {
		steps += 1 + len(t.name)/bytesPerStep
	}
	return steps
}

// names returns a compound's first few classes and ids.
func (c compound) names() (names []string) {
	for _, t := range c.tests[:min(len(c.tests), maxNames)] {
		switch {
		case t.kind == hasClass || t.kind == hasID:
			names = append(names, t.name)
		case t.kind == isAnyOf && t.name != "":
			names = append(names, t.name)
		}
	}
	return names
}

// keys returns names, of which any element that matches has one.
func (c compound) keys() []string {
	switch {
	case slices.ContainsFunc(c.tests[:min(len(c.tests), maxNames)], func(t test) bool { return t.kind == hasClass || t.kind == hasID }):
		return c.names()
	case len(c.tests) > 0 && c.tests[0].kind == isTag:
		return []string{c.tests[0].name}
	}
	return []string{"*"}
}

// anyOf is :is(), or the & of a nested rule. It goes by a name of its first selector's subject.
func anyOf(selectors []selector) (t test, specificity int) {
	t = test{kind: isAnyOf, selectors: selectors}
	for _, s := range selectors {
		specificity = max(specificity, s.specificity)
	}
	if names := selectors[0].subject().names(); len(names) > 0 {
		t.name = names[0]
	}
	return t, specificity
}

// A selectorParser fails on what is not valid, for which a browser drops the whole rule.
type selectorParser struct {
	rest      string
	parent    []selector // of the rule that this one is nested in
	tests     *int       // counts all that a sheet has
	sawParent bool
	unknowns  int // how many tests it has met that are unknown
	failed    bool
}

func (p *selectorParser) take(prefix string) (ok bool) {
	p.rest, ok = strings.CutPrefix(p.rest, prefix)
	return ok
}

func (p *selectorParser) skipSpace() { p.rest = strings.TrimLeft(p.rest, " \t\n\r\f") }

func (p *selectorParser) isAt(marks string) bool {
	return p.rest != "" && strings.IndexByte(marks, p.rest[0]) >= 0
}

// list returns at least one selector, unless the parser has failed.
func (p *selectorParser) list(depth int) (selectors []selector) {
	p.failed = p.failed || depth > maxNesting
	for more := true; more && !p.failed; more = p.take(",") {
		selectors = append(selectors, p.selector(depth))
	}
	return selectors
}

func (p *selectorParser) selector(depth int) (s selector) {
	p.sawParent = p.sawParent && depth > 0
	unknowns := p.unknowns
	for p.skipSpace(); p.rest != "" && !p.isAt(",)") && !p.failed; p.skipSpace() {
		c := compound{combinator: ' '}
		if p.isAt(">+~") {
			c.combinator, p.rest = p.rest[0], p.rest[1:]
			p.skipSpace()
		}
		isEmpty := !p.take("*")
		for ; p.rest != "" && !p.isAt(" \t\n\r\f>+~,)") && !p.failed; isEmpty = false {
			t, specificity := p.test(depth)
			c.tests, s.specificity = append(c.tests, t), min(s.specificity+specificity, maxSpecificity)
			p.count(1)
			if t.kind == isUnknown {
				p.unknowns++
			}
		}
		s.compounds = append(s.compounds, c)
		p.count(1)
		p.failed = p.failed || isEmpty || len(s.compounds) > maxCompounds
	}
	p.failed = p.failed || len(s.compounds) == 0
	if depth == 0 && p.parent != nil && !p.sawParent && !p.failed {
		t, specificity := p.ampersand()
		s.compounds, s.specificity = slices.Insert(s.compounds, 0, compound{' ', []test{t}}), min(s.specificity+specificity, maxSpecificity)
	}
	s.isGuess = p.unknowns > unknowns
	p.failed = p.failed || s.compounds[0].combinator != ' '
	return s
}

func (p *selectorParser) count(tests int) {
	*p.tests += tests
	p.failed = p.failed || *p.tests > maxTests
}

func (p *selectorParser) ampersand() (test, int) {
	p.sawParent = true
	p.count(len(p.parent))
	if slices.ContainsFunc(p.parent, func(s selector) bool { return s.isGuess }) {
		p.unknowns++
	}
	return anyOf(p.parent)
}

func (p *selectorParser) test(depth int) (t test, specificity int) {
	switch {
	case p.take("."):
		return test{kind: hasClass, name: "." + p.name()}, ofClass
	case p.take("#"):
		return test{kind: hasID, name: "#" + p.name()}, ofID
	case p.take("["):
		return p.attribute(), ofClass
	case p.take("::"):
		p.name()
		p.argument()
		return test{kind: isNoElement}, ofTag
	case p.take(":"):
		return p.pseudoClass(depth)
	case p.parent != nil && p.take("&"):
		return p.ampersand()
	}
	return test{kind: isTag, name: strings.ToLower(p.name())}, ofTag
}

func (p *selectorParser) name() string {
	var name strings.Builder
	for p.rest != "" {
		switch c := p.rest[0]; {
		case c == '\\' && len(p.rest) > 1:
			p.escape(&name)
			continue
		case c == '-' || c == '_' || c >= 0x80 || '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z':
			name.WriteByte(c)
			p.rest = p.rest[1:]
			continue
		}
		break
	}
	p.failed = p.failed || name.Len() == 0
	return name.String()
}

func (p *selectorParser) escape(name *strings.Builder) {
	const maxDigits = 6
	digits := p.rest[1:min(len(p.rest), 1+maxDigits)]
	digits = digits[:len(digits)-len(strings.TrimLeft(digits, "0123456789abcdefABCDEF"))]
	if code, err := strconv.ParseInt(digits, 16, 32); err == nil {
		name.WriteRune(rune(code))
		p.rest = strings.TrimPrefix(p.rest[1+len(digits):], " ")
		return
	}
	name.WriteByte(p.rest[1])
	p.rest = p.rest[2:]
}

// argument takes what is in parentheses, if any come next.
func (p *selectorParser) argument() (inside string) {
	if p.take("(") {
		end := find(p.rest, ")")
		inside, p.rest = p.rest[:end], p.rest[end:]
		p.expect(")")
	}
	return inside
}

func (p *selectorParser) expect(mark string) {
	p.skipSpace()
	found := p.take(mark)
	p.failed = p.failed || !found
}

func (p *selectorParser) attribute() test {
	p.skipSpace()
	t := test{kind: hasAttribute, name: strings.ToLower(p.name())}
	if p.skipSpace(); p.isAt("=~|^$*") {
		t.operator, p.rest = p.rest[0], strings.TrimPrefix(p.rest[1:], "=")
		if p.skipSpace(); p.isAt(`"'`) {
			end := skip(p.rest, 0)
			t.value, p.rest = strings.ReplaceAll(p.rest[1:max(1, end-1)], `\`, ""), p.rest[end:]
		} else {
			t.value = p.name()
		}
		p.skipSpace()
		if t.anyCase = p.take("i"); t.anyCase {
			t.value = strings.ToLower(t.value)
		}
	}
	p.expect("]")
	return t
}

var (
	states       = wordSet("hover focus focus-within focus-visible active target visited checked")
	oldNoElement = wordSet("before after first-line first-letter")
)

func (p *selectorParser) pseudoClass(depth int) (t test, specificity int) {
	name := strings.ToLower(p.name())
	if (name == "is" || name == "where" || name == "not") && p.take("(") {
		selectors := p.list(depth + 1)
		if p.expect(")"); p.failed {
			return t, 0
		}
		t, specificity = anyOf(selectors)
		switch name {
		case "where":
			specificity = 0
		case "not":
			t.kind = isNoneOf
		}
		return t, specificity
	}
	argument := p.argument()
	switch t = (test{kind: isAtPlace, name: name, off: 1}); {
	case name == "root":
		t = test{kind: isTag, name: "html"}
	case name == "link" || name == "any-link":
		t = test{kind: hasAttribute, name: "href"}
	case states[name]:
		t.kind = isInState
	case oldNoElement[name]:
		t.kind = isNoElement
	case !strings.HasSuffix(name, "-child") && !strings.HasSuffix(name, "-of-type"):
		t.kind = isUnknown
	case strings.HasPrefix(name, "nth-"):
		var ok bool
		if t.step, t.off, ok = seriesOf(argument); !ok {
			t.kind = isUnknown
		}
	}
	return t, ofClass
}

var namedSeries = strings.NewReplacer("odd", "2n+1", "even", "2n", " ", "")

// seriesOf reads such as "2n+1".
func seriesOf(series string) (step, off int, ok bool) {
	times, plus, hasN := strings.Cut(namedSeries.Replace(strings.ToLower(series)), "n")
	switch {
	case !hasN:
		times, plus = "0", times
	case strings.Trim(times, "+-") == "":
		times += "1"
	}
	if hasN && plus == "" {
		plus = "0"
	}
	step, stepErr := strconv.Atoi(times)
	off, offErr := strconv.Atoi(plus)
	return step, off, stepErr == nil && offErr == nil
}
