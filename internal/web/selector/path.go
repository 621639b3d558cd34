package selector

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// A step leads from a node to some of those within it.
type step struct {
	kind  stepKind
	name  string
	index int    // from 0, or from -1 at the end
	tests []test // that a node must pass to be kept
}

type stepKind uint8

const (
	byName  stepKind = iota
	byDepth          // by name, at any depth
	byIndex
	each
)

// A test compares a member with a constant. With no operator it keeps one node, by its index.
type test struct {
	member   []step
	operator string
	constant any // a string, a json.Number, a bool or nil
	index    int

	number, from, to int // of a comparison: how many come before it in its selector, and where it stands there
}

// A PathError says where a selector leaves the forms that can be checked.
type PathError struct {
	At      string // the rest of the selector, from there
	Instead string // selects the items among which it chooses
}

func (e *PathError) Error() string {
	return fmt.Sprintf("a selector has only names, indexes, wildcards, and comparisons of a member with a constant that must all hold, which %.40q is not", e.At)
}

// A scanner takes tokens from the start of what is left of a selector.
type scanner struct {
	rest  string
	isXML bool

	size, comparisons int // the length of the whole, and how many it has had so far
}

func token(pattern string) *regexp.Regexp { return regexp.MustCompile(`^\s*(?:` + pattern + `)`) }

const (
	jsonText = `"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'`
	xmlName  = `[\pL_][\pL\pM\pN_.-]*`
)

var (
	dollar, at, closing, end = token(`\$`), token(`@`), token(`\]`), token(`$`)
	opener, closer           = token(`\(`), token(`\)`)
	number                   = token(`-?(?:\d+(?:\.\d+)?|\.\d+)(?:[eE][-+]?\d{1,3})?`)

	jsonEach, jsonFilter = token(`\.\*|\[\s*\*\s*\]`), token(`\[\s*\?`)
	jsonName             = token(`\.([_A-Za-z[:^ascii:]][\w[:^ascii:]]*)`)
	jsonQuotedName       = token(`\[\s*(` + jsonText + `)\s*\]`)
	jsonIndex            = token(`\[\s*(-?\d{1,9})\s*\]`)
	jsonString, jsonWord = token(jsonText), token(`true|false|null`)
	jsonAnd, jsonCompare = token(`&&`), token(`[=!<>]=|[<>]`)

	xmlSlashes, xmlFilter = token(`//?`), token(`\[`)
	xmlSelf               = token(`\.`)
	xmlNode               = token(`text\(\)|\*|@?(?:` + xmlName + `:)?` + xmlName)
	xmlIndex              = token(`\[\s*([1-9]\d{0,8}|last\(\))\s*\]`)
	xmlString             = token(`"[^"]*"|'[^']*'`)
	xmlAnd, xmlCompare    = token(`and\b`), token(`[!<>]=|[=<>]`)
)

// take returns the last group of a token, or else all of it.
func (s *scanner) take(token *regexp.Regexp) (string, bool) {
	match := token.FindStringSubmatch(s.rest)
	if match == nil {
		return "", false
	}
	s.rest = s.rest[len(match[0]):]
	return strings.TrimSpace(match[len(match)-1]), true
}

func (s *scanner) skip(token *regexp.Regexp) bool {
	_, ok := s.take(token)
	return ok
}

func parsePath(format Format, path string) (steps []step, _ error) {
	if len(path) > MaxPath {
		return nil, fmt.Errorf("a selector may be at most %d bytes long", MaxPath)
	}
	s := &scanner{rest: path, isXML: format == XML, size: len(path)}
	if !s.isXML && !s.skip(dollar) {
		return nil, &PathError{At: path, Instead: "$[*]"}
	}
	if s.isXML && path == "/" {
		return nil, nil
	}
	for !s.skip(end) {
		from := s.rest
		next, ok := s.step(len(steps) == 0)
		if !ok {
			return nil, &PathError{At: from, Instead: itemsOf(format, path, from)}
		}
		steps = append(steps, next)
	}
	return steps, nil
}

// xmlItems finds the plain steps with which an XPath begins, within any function.
var xmlItems = regexp.MustCompile(`(?://?(?:` + xmlName + `:)?` + xmlName + `)+`)

// itemsOf returns a selector for the items among which a refused one chooses.
func itemsOf(format Format, path, refused string) string {
	switch {
	case format != XML && strings.HasPrefix(refused, ".."):
		return strings.TrimSuffix(path, refused) + ".LIST[*]"
	case format != XML:
		return strings.TrimSuffix(path, refused) + "[*]"
	case xmlItems.MatchString(path):
		return xmlItems.FindString(path)
	}
	return "/ROOT/ITEM"
}

// parsePlace reads the path of one value. It returns nil for "".
func parsePlace(format Format, path string) ([]step, error) {
	if path == "" {
		return nil, nil
	}
	steps, err := parsePath(format, path)
	if err != nil || len(steps) == 0 || slices.ContainsFunc(steps, step.chooses) {
		return nil, fmt.Errorf("whole: %.40q is not the path of one value, such as $.meta.total", path)
	}
	return steps, nil
}

func (s step) chooses() bool { return s.kind == each || s.tests != nil }

func (s *scanner) step(isFirst bool) (step, bool) {
	switch {
	case s.isXML:
		return s.xmlStep(isFirst)
	case s.skip(jsonEach):
		return step{kind: each}, true
	case s.skip(jsonFilter):
		tests, ok := s.filter(jsonAnd)
		return step{kind: each, tests: tests}, ok
	}
	return s.jsonPlace()
}

// jsonPlace takes a name or an index.
func (s *scanner) jsonPlace() (step, bool) {
	if name, ok := s.take(jsonName); ok {
		return step{name: name}, true
	}
	if quoted, ok := s.take(jsonQuotedName); ok {
		name, ok := unquote(quoted)
		return step{name: name}, ok
	}
	digits, ok := s.take(jsonIndex)
	index, _ := strconv.Atoi(digits)
	return step{kind: byIndex, index: index}, ok
}

// requote writes the inside of either kind of string as JSON does.
var requote = strings.NewReplacer(`\\`, `\\`, `\"`, `\"`, `\'`, `'`, `"`, `\"`)

func unquote(quoted string) (text string, ok bool) {
	err := json.Unmarshal([]byte(`"`+requote.Replace(quoted[1:len(quoted)-1])+`"`), &text)
	return text, err == nil
}

func (s *scanner) xmlStep(isFirst bool) (step, bool) {
	slashes, _ := s.take(xmlSlashes)
	next, ok := s.xmlPlace()
	switch {
	case slashes == "" && !isFirst, slashes == "//" && next.kind == each:
		return step{}, false
	case slashes == "//":
		next.kind = byDepth
	}
	for ok {
		if place, isIndex := s.take(xmlIndex); isIndex {
			position, _ := strconv.Atoi(place) // That of last() is 0.
			next.tests = append(next.tests, test{index: position - 1})
			continue
		}
		if !s.skip(xmlFilter) {
			break
		}
		var tests []test
		tests, ok = s.filter(xmlAnd)
		next.tests = append(next.tests, tests...)
	}
	return next, ok
}

func (s *scanner) xmlPlace() (step, bool) {
	name, ok := s.take(xmlNode)
	switch name {
	case "*":
		return step{kind: each}, true
	case "text()":
		name = ownText
	}
	return step{name: name}, ok
}

// filter takes comparisons up to a closing bracket. Since all must hold, parentheses change nothing.
func (s *scanner) filter(and *regexp.Regexp) (tests []test, ok bool) {
	for depth := 0; ; {
		for s.skip(opener) {
			depth++
		}
		from := s.size - len(s.rest)
		next, ok := s.comparison()
		if !ok {
			return nil, false
		}
		next.number, next.from, next.to = s.comparisons, from, s.size-len(s.rest)
		s.comparisons++
		tests = append(tests, next)
		for depth > 0 && s.skip(closer) {
			depth--
		}
		if !s.skip(and) {
			return tests, depth == 0 && s.skip(closing)
		}
	}
}

var mirrored = strings.NewReplacer("<", ">", ">", "<")

func (s *scanner) comparison() (t test, ok bool) {
	compare := jsonCompare
	if s.isXML {
		compare = xmlCompare
	}
	var hasConstant, hasOperator, hasMember bool
	if t.constant, hasConstant = s.constant(); hasConstant {
		t.operator, hasOperator = s.take(compare)
		t.operator = mirrored.Replace(t.operator)
		t.member, hasMember = s.member()
	} else {
		t.member, hasMember = s.member()
		t.operator, hasOperator = s.take(compare)
		t.constant, hasConstant = s.constant()
	}
	text, canOrder := notation.Text(t.constant)
	if n, err := notation.Point.Number(text); err == nil && s.isXML && t.orders() {
		t.constant = n // XPath orders a figure in quotes as a number.
	}
	if t.orders() && !canOrder {
		return test{}, false
	}
	return t, hasConstant && hasOperator && hasMember
}

func (t test) isIndex() bool { return t.operator == "" }

func (t test) orders() bool { return strings.ContainsAny(t.operator, "<>") }

func (s *scanner) constant() (constant any, ok bool) {
	if digits, ok := s.take(number); ok {
		n, err := notation.Point.Number(digits)
		return n, err == nil
	}
	if s.isXML {
		quoted, ok := s.take(xmlString)
		if !ok {
			return nil, false
		}
		return quoted[1 : len(quoted)-1], true
	}
	if quoted, ok := s.take(jsonString); ok {
		return unquote(quoted)
	}
	word, _ := s.take(jsonWord)
	err := json.Unmarshal([]byte(word), &constant)
	return constant, err == nil
}

// member takes a path from the node under test.
func (s *scanner) member() (steps []step, ok bool) {
	if s.isXML {
		return s.xmlMember()
	}
	if !s.skip(at) {
		return nil, false
	}
	for {
		from := s.rest
		next, ok := s.jsonPlace()
		if !ok {
			return steps, s.rest == from
		}
		steps = append(steps, next)
	}
}

func (s *scanner) xmlMember() (steps []step, ok bool) {
	for {
		if !s.skip(xmlSelf) {
			next, ok := s.xmlPlace()
			if !ok || next.kind == each {
				return nil, false
			}
			steps = append(steps, next)
		}
		if slashes, _ := s.take(xmlSlashes); slashes != "/" {
			return steps, slashes == ""
		}
	}
}

// Names returns the members that a selector reads.
func (s Spec) Names() []string {
	path, _ := parsePath(s.Format, s.Path) // One that is refused reads none.
	return namesIn(path)
}

// namesIn returns the names that a path and its tests read.
func namesIn(path []step) (names []string) {
	for _, s := range path {
		if s.kind == byName || s.kind == byDepth {
			names = append(names, s.name)
		}
		for _, t := range s.tests {
			names = append(names, namesIn(t.member)...)
		}
	}
	return names
}
