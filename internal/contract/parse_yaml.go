package contract

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const (
	maxDepth  = 12
	maxErrors = 20
)

const (
	scalar   = yaml.ScalarNode
	pairs    = yaml.MappingNode
	sequence = yaml.SequenceNode
)

// A node is a place in a template. Reading one that is not what it should be
// records an error and gives a harmless value, so that parsing can go on and an
// author hears of several faults at once.
type node struct {
	yaml   *yaml.Node // nil if the template leaves it out
	key    string
	path   string
	line   int
	errors *[]error
}

// readYAML reads one document. It refuses aliases, so that a template is never
// larger than it looks.
func readYAML(source []byte) (node, error) {
	if len(source) > MaxTemplate {
		return node{}, tooLarge("template", MaxTemplate)
	}
	var doc, second yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(source))
	if err := decoder.Decode(&doc); errors.Is(err, io.EOF) || err == nil && len(doc.Content) == 0 {
		return node{}, &Error{Line: 1, Field: "template", Problem: "is empty", Fix: "start from one of the examples"}
	} else if err != nil {
		bad := &Error{Line: 1, Field: "template", Problem: err.Error(), Fix: `mend the YAML; an expression with ": " in it goes on the line after >-`}
		if n, _ := fmt.Sscanf(bad.Problem, "yaml: line %d:", &bad.Line); n == 1 {
			bad.Problem = strings.SplitN(bad.Problem, ": ", 3)[2]
		}
		return node{}, bad
	}
	if err := decoder.Decode(&second); !errors.Is(err, io.EOF) {
		return node{}, &Error{Line: max(second.Line, 1), Field: "template", Problem: "has a second document", Fix: "keep one template in a file"}
	}
	if bad := vetYAML(&doc, 0); bad != nil {
		return node{}, bad
	}
	return node{yaml: doc.Content[0], line: doc.Content[0].Line, errors: new([]error)}, nil
}

func vetYAML(n *yaml.Node, depth int) *Error {
	switch {
	case n.Kind == yaml.AliasNode:
		return &Error{Line: n.Line, Field: "template", Problem: "uses an alias", Fix: "write the value out"}
	case n.Style&yaml.TaggedStyle != 0:
		return &Error{Line: n.Line, Field: "template", Problem: "uses a YAML tag", Fix: "put an expression that starts with ! on the line after >-"}
	case depth > maxDepth:
		return &Error{Line: n.Line, Field: "template", Problem: "is nested too deeply", Fix: "flatten it"}
	}
	for _, child := range n.Content {
		if bad := vetYAML(child, depth+1); bad != nil {
			return bad
		}
	}
	return nil
}

func (n node) fail(problem, fix string) {
	if len(*n.errors) < maxErrors {
		*n.errors = append(*n.errors, &Error{Line: n.line, Field: n.path, Problem: problem, Fix: fix})
	}
}

func (n node) failed() bool           { return len(*n.errors) > 0 }
func (n node) present() bool          { return n.yaml != nil && n.yaml.Tag != "!!null" }
func (n node) is(kind yaml.Kind) bool { return n.present() && n.yaml.Kind == kind }

func (n node) required(fix string) node {
	if !n.present() {
		n.fail("is missing", fix)
	}
	return n
}

func (n node) child(key string, value *yaml.Node, line int) node {
	return node{yaml: value, key: key, path: strings.TrimPrefix(n.path+"."+key, "."), line: line, errors: n.errors}
}

// get returns the value of a key, which need not be present.
func (n node) get(key string) node {
	for i := 0; n.is(pairs) && i < len(n.yaml.Content); i += 2 {
		if k := n.yaml.Content[i]; k.Value == key {
			return n.child(key, n.yaml.Content[i+1], k.Line)
		}
	}
	return n.child(key, nil, n.line)
}

// entries returns the values of a mapping in order.
func (n node) entries() []node {
	if !n.is(pairs) {
		if n.present() {
			n.fail("is not a mapping", "write name: value pairs")
		}
		return nil
	}
	var entries []node
	seen := make(map[string]bool)
	for pair := range slices.Chunk(n.yaml.Content, 2) {
		entry := n.child(pair[0].Value, pair[1], pair[0].Line)
		if seen[entry.key] {
			entry.fail("is given twice", "give it once")
			continue
		}
		seen[entry.key] = true
		entries = append(entries, entry)
	}
	return entries
}

// only refuses any key of a mapping but those given.
func (n node) only(keys ...string) {
	for _, entry := range n.entries() {
		if !slices.Contains(keys, entry.key) {
			entry.fail("is not a known key", "the keys here are ["+strings.Join(keys, ", ")+"]")
		}
	}
}

func (n node) items() []node {
	if !n.is(sequence) {
		if n.present() {
			n.fail("is not a list", "write [one, two]")
		}
		return nil
	}
	items := make([]node, len(n.yaml.Content))
	for i, item := range n.yaml.Content {
		items[i] = node{yaml: item, path: fmt.Sprintf("%s[%d]", n.path, i), line: item.Line, errors: n.errors}
	}
	return items
}

func (n node) text() string {
	if n.is(scalar) {
		return n.yaml.Value
	}
	if n.present() {
		n.fail("is not text", "put it in quotes, or on the line after >-")
	}
	return ""
}

// textLine is the line on which the text starts.
func (n node) textLine() int {
	if n.yaml.Style&(yaml.LiteralStyle|yaml.FoldedStyle) != 0 {
		return n.yaml.Line + 1
	}
	return n.yaml.Line
}

// oneOf returns one of the words; the first if the node is left out.
func (n node) oneOf(words ...string) string {
	if n.present() {
		if word := n.text(); slices.Contains(words, word) {
			return word
		}
		n.fail("cannot be "+quote(n.yaml.Value), "use one of "+strings.Join(words, ", "))
	}
	return words[0]
}

func (n node) number(fallback, least, most float64) float64 {
	if !n.present() {
		return fallback
	}
	f, err := strconv.ParseFloat(n.text(), 64)
	if err != nil || math.IsNaN(f) || f < least || f > most {
		n.fail("cannot be "+quote(n.yaml.Value), fmt.Sprintf("give a number from %g to %g", least, most))
		return fallback
	}
	return f
}

// duration returns nil if the node is left out.
func (n node) duration(least, most time.Duration) *time.Duration {
	if !n.present() {
		return nil
	}
	d, ok := ParseDuration(n.text())
	if !ok || d < least || d > most {
		n.fail("cannot be "+quote(n.yaml.Value), fmt.Sprintf("give a time from %v to %v, written as 30s, 5m, 2h or 7d", least, most))
	}
	return &d
}
