package selector

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/theory/jsonpath"
	"github.com/theory/jsonpath/registry"
	"github.com/theory/jsonpath/spec"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

func decodeJSON(body []byte, _ []segment) (value any, err error) {
	if err := bound.JSON(body); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(body, &value); err != nil {
		return nil, fmt.Errorf("decode JSON: %w", err)
	}
	return value, nil
}

// selectJSON leaves parsing and filters to the library, but walks the document
// itself, since the library's walk has no meter and visits members in random order.
func selectJSON(path string, body []byte, decode func([]byte, []segment) (any, error), m *meter) ([]any, error) {
	segments, err := parsePath(path, m)
	if err != nil {
		return nil, err
	}
	root, err := decode(body, segments)
	if err != nil {
		return nil, err
	}
	values := []any{root}
	for _, segment := range segments {
		w := walk{meter: m, found: []any{}}
		for _, value := range values {
			w.apply(segment, value)
		}
		if err := segment.checkWritten(values, &w); err != nil {
			return nil, err
		}
		if len(w.found) == 0 {
			return w.found, cmp.Or(segment.checkEmpty(values, &w), checkNoError(root), checkIsLast(root, path, nil))
		}
		values = w.found
	}
	for _, value := range values {
		m.spend(weight(value)) // "$..*" matches the same bytes at every level, and someone must read them.
	}
	if err := checkIsLast(root, path, values); err != nil {
		return nil, err
	}
	return values, nil
}

// A segment is one step of a path, such as ".name" or "..[?@.size > 3]".
type segment struct {
	*spec.Segment
	queries int    // in its filters
	filter  string // as the library prints it, if there is just one, and without the filters within it
	inner   []innerFilter
}

// union finds brackets with several selectors, such as [*,*], which double the work at each level.
var union = regexp.MustCompile(`\[[^\[\]()]*,|,[^\[\]()]*\]|,\s*\?`)

func parsePath(path string, m *meter) ([]segment, error) {
	parsed, err := jsonpath.NewParser(jsonpath.WithRegistry(meteredFunctions(m))).Parse(path)
	if err != nil {
		return nil, err
	}
	var segments []segment
	for _, s := range parsed.Query().Segments() {
		queries := 0
		for _, selector := range s.Selectors() {
			if _, filters := selector.(*spec.FilterSelector); !filters {
				continue
			}
			// Without these, each query in a filter looks at most once at each part of the value under test.
			filter := withoutLiterals(selector.String(), true)
			if strings.Contains(filter, "..") || strings.Contains(filter, "$") || union.MatchString(filter) {
				return nil, errors.New(`a filter may only look inside the value that it tests: it cannot use "$", ".." or a list of selectors`)
			}
			queries += strings.Count(filter, "@")
		}
		filter, inner := splitFilter(s.String())
		segments = append(segments, segment{s, queries, filter, inner})
	}
	return segments, nil
}

const maxMatches = 1 << 20

type walk struct {
	*meter
	found []any
}

func (w *walk) apply(s segment, value any) {
	for _, selector := range s.Selectors() {
		w.spend(stepsPerVisit)
		switch selector := selector.(type) {
		case spec.WildcardSelector:
			w.keep(w.children(value)...)
		case *spec.FilterSelector:
			for _, child := range w.children(value) {
				w.spend(s.queries*weight(child)/bytesPerFilterStep + (s.queries+1)*stepsPerVisit)
				if selector.Eval(child, nil) {
					w.keep(child)
				}
			}
		default:
			w.keep(selector.Select(value, nil)...)
		}
	}
	if s.IsDescendant() {
		for _, child := range w.children(value) {
			w.apply(s, child)
		}
	}
}

// A filter is charged as if it read all of a value, which few do, so it gets a discount.
const bytesPerFilterStep = 4

func (w *walk) keep(values ...any) {
	w.spend(len(values) * stepsPerVisit)
	if len(w.found)+len(values) > maxMatches {
		panic(ErrTooCostly)
	}
	w.found = append(w.found, values...)
}

func (w *walk) children(value any) []any {
	object, isObject := value.(map[string]any)
	if !isObject {
		array, _ := value.([]any)
		return array
	}
	w.spend(len(object) * stepsPerVisit)
	children := make([]any, 0, len(object))
	for _, name := range slices.Sorted(maps.Keys(object)) {
		children = append(children, object[name])
	}
	return children
}

// weight is the steps that it takes to look at all of a value.
func weight(value any) int {
	steps := stepsPerVisit
	switch value := value.(type) {
	case string:
		steps += len(value)
	case []any:
		for _, child := range value {
			steps += weight(child)
		}
	case map[string]any:
		for name, child := range value {
			steps += len(name) + weight(child)
		}
	}
	return steps
}

// meteredFunctions replaces match and search, which would compile their pattern
// at every call, and whose cost is the pattern's size times the text's.
func meteredFunctions(m *meter) *registry.Registry {
	functions := registry.New()
	for name, frame := range map[string]string{"match": `\A(?:%s)\z`, "search": "%s"} {
		patterns := map[string]pattern{}
		stock := *functions.Get(name)
		*functions.Get(name) = *spec.Extension(name, stock.ReturnType(), stock.Validate, func(args []spec.PathValue) spec.PathValue {
			text, isText := stringIn(args[0])
			source, isPattern := stringIn(args[1])
			if !isText || !isPattern {
				return spec.LogicalFalse
			}
			p, compiled := patterns[source]
			if !compiled {
				p = compilePattern(fmt.Sprintf(frame, source), m)
				patterns[source] = p
			}
			m.spend(p.size * (len(text) + 1))
			return spec.Logical(p.Regexp != nil && p.MatchString(text))
		})
	}
	return functions
}

func stringIn(argument spec.PathValue) (text string, ok bool) {
	if value := spec.ValueFrom(argument); value != nil {
		text, ok = value.Value().(string)
	}
	return text, ok
}

// A pattern that is not valid matches nothing, as the RFC says.
type pattern struct {
	*regexp.Regexp
	size int
}

const stepsToCompile = 4000 // a byte or an instruction of a pattern

func compilePattern(source string, m *meter) pattern {
	m.spend(len(source) * stepsToCompile)
	tree, err := syntax.Parse(source, syntax.Perl)
	if err != nil {
		return pattern{}
	}
	size := instructions(tree)
	m.spend(size * stepsToCompile)
	compiled, _ := regexp.Compile(source)
	return pattern{compiled, size}
}

func instructions(tree *syntax.Regexp) int {
	size := 1
	if tree.Op == syntax.OpLiteral {
		size = len(tree.Rune)
	}
	for _, part := range tree.Sub {
		size += instructions(part)
	}
	return size * max(1, tree.Min, tree.Max)
}
