package article

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/andybalholm/cascadia"

	"github.com/tallyhall/tallyhall/internal/web/dfa"
)

const (
	maxCompound = 4 << 10 // bytes
	maxInner    = 32      // selectors, one within another
)

// A compound is the part of a selector that tests one element, such as p.note:first-child.
type compound struct {
	text       string
	name       name
	combinator byte // that leads to the compound on its left
	compiled
}

// compiled is what a compound is on any page.
type compiled struct {
	tests             []test // nil if it is not understood
	specificity       cascadia.Specificity
	isOfPseudoElement bool
}

// A test is a part of a compound: one that cascadia makes, or a pseudo-class that holds further selectors.
//
// Invariant: cascadia is given none that holds a selector, since it would walk the page unmetered.
type test struct {
	pseudoClass string // its name, if it is one

	simple cascadia.Sel
	weight int    // how many times it may go through what it looks at
	reads  string // has the names of all the attributes whose values it may look at

	inner       [][]compound
	every, from int // of :nth-child(An+B of S)
}

// compoundsOf yields a selector's compounds, which are yet to be compiled.
func compoundsOf(selector string) iter.Seq[compound] {
	return func(yield func(compound) bool) {
		combinator := byte(' ')
		for text, separator := range splitOutsideBrackets(selector, " \t\n>+~") {
			if text != "" {
				if !yield(compound{text: text, name: nameIn(text), combinator: combinator}) {
					return
				}
				combinator = ' '
			}
			if separator > ' ' {
				combinator = separator
			}
		}
	}
}

// passingState finds those that, like :hover, no element is in until a visitor or a script acts.
var passingState = dfa.MustCompile(`(^|[^:\\]):(popover-open|modal|(?:-webkit-|-moz-)?(?:full-?screen|autofill)|picture-in-picture|user-(?:in)?valid|` +
	`playing|seeking|buffering|stalled|target-(?:within|current)|active-view-transition|(?:state|active-view-transition-type)\([^()]*\))($|[^\w-])`)

// compileCompound goes by what cascadia writes of a compound, and not by how the page spells it.
func compileCompound(text string) compiled {
	if len(text) > maxCompound {
		return compiled{}
	}
	parsed, err := cascadia.ParseWithPseudoElement(passingState.ReplaceAllString(text, "$1:hover$3"))
	if err != nil || parsed.PseudoElement() != "" {
		return compiled{isOfPseudoElement: err == nil}
	}
	return compiled{tests: testsOf(parsed.String(), maxInner), specificity: parsed.Specificity()}
}

// testsOf takes a compound as cascadia writes it. It returns nil unless every part is understood.
func testsOf(written string, room int) []test {
	tests, plain, isFirst := make([]test, 1), "", true
	for piece := range splitOutsideBrackets(written, ":") {
		if isFirst {
			plain, isFirst = piece, false
			continue
		}
		name, argument, rest := cutPseudoClass(piece)
		t, isKnown := pseudoTest(name, argument, room)
		if !isKnown {
			return nil
		}
		tests, plain = append(tests, t), plain+rest
	}
	if plain == "" {
		return tests[1:]
	}
	tests[0] = simpleTest("", plain)
	if tests[0].simple == nil {
		return nil
	}
	return tests
}

// cutPseudoClass takes what follows a colon, such as "not(a).b".
func cutPseudoClass(text string) (name, argument, rest string) {
	rest = strings.TrimLeftFunc(text, func(r rune) bool { return r == '-' || r <= 'z' && isLetter(byte(r)) })
	name = text[:len(text)-len(rest)]
	if inside, isOpen := strings.CutPrefix(rest, "("); isOpen {
		for argument := range splitOutsideBrackets(inside, ")") {
			return name, argument, strings.TrimPrefix(inside[len(argument):], ")")
		}
	}
	return name, "", rest
}

func pseudoTest(name, argument string, room int) (t test, isKnown bool) {
	formula, among, hasAmong := strings.Cut(argument, " of ")
	switch {
	case holdsSelectors[name]:
	case hasAmong && strings.HasPrefix(name, "nth-"):
		if _, err := fmt.Sscanf(formula, "%dn%d", &t.every, &t.from); err != nil {
			return test{}, false
		}
		argument = among
	default:
		t = simpleTest(name, strings.TrimSuffix(":"+name+"("+argument+")", "()"))
		return t, t.simple != nil
	}
	if room == 0 {
		return test{}, false
	}
	t.pseudoClass = name
	for selector := range splitOutsideBrackets(argument, ",") {
		chain := slices.Collect(compoundsOf(selector))
		for i := range chain {
			chain[i].tests = testsOf(chain[i].text, room-1)
			if chain[i].tests == nil {
				return test{}, false
			}
		}
		if len(chain) > 0 {
			t.inner = append(t.inner, chain)
		}
	}
	return t, true
}

var holdsSelectors = wordSet("not is where has haschild")

// simpleTest returns the zero test unless a text is no more than it seems.
func simpleTest(pseudoClass, text string) test {
	simple, err := cascadia.Parse(text)
	if err != nil || simple.String() != text {
		return test{}
	}
	t := test{pseudoClass: pseudoClass, simple: simple, reads: strings.ToLower(text)}
	if pseudoClass != "" {
		t.reads += " size type"
	} else if strings.Contains(text, ".") {
		t.reads += " class"
	}
	t.weight = max(1, strings.Count(text, ".")+strings.Count(text, "#")+strings.Count(text, "[")) + len(text)/bytesInAStep
	return t
}
