package article

import (
	"strings"

	"golang.org/x/net/html/atom"
)

// A tree is a page's elements, as selectors see them. A parent comes before its children.
type tree struct {
	nodes       []node
	sheets      []styleElement
	hasScript   bool
	linksSheets bool
	isMisnested bool // an end tag is missing, so a browser may build another tree
}

// Every tree begins with these, whether or not the page has their tags.
const (
	noNode = iota
	htmlNode
	headNode
	bodyNode
)

var roots = map[atom.Atom]int{atom.Html: htmlNode, atom.Head: headNode, atom.Body: bodyNode}

type node struct {
	name             string
	attributes       string // each key and each value, with a zero after it
	parent, previous int
	lastChild        int
}

type styleElement struct{ css, media string }

func newTree() tree {
	return tree{nodes: append(make([]node, 0, 128), node{parent: -1}, node{name: "html"}, node{name: "head", parent: htmlNode},
		node{name: "body", parent: htmlNode, previous: headNode})}
}

// add puts an element where a browser would, and returns its number.
func (t *tree) add(parent int, tag atom.Atom, name, attributes []byte) int {
	n := node{name: tag.String(), attributes: string(attributes), parent: parent}
	if tag == 0 {
		n.name = string(name)
	}
	t.note(tag, n)
	switch last := t.nodes[parent].lastChild; {
	case roots[tag] != noNode:
		root := roots[tag]
		if t.nodes[root].attributes == "" {
			t.nodes[root].attributes = n.attributes
		}
		return root
	case parent <= bodyNode:
		n.parent = bodyNode
		if belongsInHead(tag) && t.nodes[bodyNode].lastChild == noNode {
			n.parent = headNode
		}
	case tag == atom.Tr && t.nodes[parent].name == "table":
		if n.parent = last; t.nodes[last].name != "tbody" {
			n.parent = t.add(parent, atom.Tbody, nil, nil)
		}
	}
	n.previous, t.nodes[n.parent].lastChild = t.nodes[n.parent].lastChild, len(t.nodes)
	t.nodes = append(t.nodes, n)
	return len(t.nodes) - 1
}

func belongsInHead(tag atom.Atom) bool {
	return tag == atom.Title || tag == atom.Meta || tag == atom.Link || tag == atom.Style || tag == atom.Script
}

// note looks for what may restyle a page, and is not read.
func (t *tree) note(tag atom.Atom, n node) {
	switch tag {
	case atom.Script:
		t.hasScript = t.hasScript || !strings.HasSuffix(n.value("type"), "json")
	case atom.Link:
		t.linksSheets = t.linksSheets || strings.Contains(strings.ToLower(n.value("rel")), "stylesheet") || n.value("as") == "style"
	}
	for rest := n.attributes; rest != "" && !t.hasScript; {
		var key, value string
		key, rest, _ = strings.Cut(rest, "\x00")
		value, rest, _ = strings.Cut(rest, "\x00")
		t.hasScript = strings.HasPrefix(key, "on") || strings.HasPrefix(value, "javascript:")
	}
}

func (t *tree) addSheet(style int, css []byte) {
	for n := style; n != noNode; n = t.nodes[n].parent {
		if t.nodes[n].name == "template" {
			return
		}
	}
	if kind := t.nodes[style].value("type"); kind == "" || strings.EqualFold(kind, "text/css") {
		t.sheets = append(t.sheets, styleElement{string(css), t.nodes[style].value("media")})
	}
}

func (n node) attribute(name string) (value string, ok bool) {
	for rest := n.attributes; rest != ""; {
		var key string
		key, rest, _ = strings.Cut(rest, "\x00")
		value, rest, _ = strings.Cut(rest, "\x00")
		if key == name {
			return value, true
		}
	}
	return "", false
}

func (n node) value(name string) string {
	value, _ := n.attribute(name)
	return value
}

// A place counts an element among its siblings, from 1.
type place struct{ fromStart, fromEnd int }

// places returns each element's place among all its siblings, or among those of its name.
func (t *tree) places(byName bool) []place {
	type family struct {
		parent int
		name   string
	}
	familyOf := func(n node) family {
		if byName {
			return family{n.parent, n.name}
		}
		return family{parent: n.parent}
	}
	places, sizes := make([]place, len(t.nodes)), map[family]int{}
	for i, n := range t.nodes {
		sizes[familyOf(n)]++
		places[i].fromStart = sizes[familyOf(n)]
	}
	for i, n := range t.nodes {
		places[i].fromEnd = sizes[familyOf(n)] - places[i].fromStart + 1
	}
	return places
}
