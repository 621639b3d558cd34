package article

import (
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

// A tree is a page's elements, as selectors need them.
//
// Invariant: it has at most one node for each token, and those that HTML implies. html.Parse
// has no such bound: it reopens every unclosed <b> in each later paragraph.
type tree struct {
	applied  []Sheet
	contests map[*html.Node]*contest // nil until a figure depends on them

	gridded map[*html.Node]ways // see [tree.mayBeInGrid]

	root, body *html.Node
	elements   []*html.Node // in the order in which they were sent
	cut        bool         // it was too deep or too wide to read to its end
	stopsShort bool         // it ends inside a part that needs an end tag

	// marks are what styles, scripts and the template make of an element, beyond what it says of itself.
	marks map[*html.Node]setting

	generated map[edge]generated
	sizedBy   map[*html.Node]uint64 // a hash of the selectors that give an element a font size
	variables map[string]signKinds  // see [tree.signsReadBy]

	index
	inert map[*html.Node]bool // see [tree.isInert]

	memos

	// A page has thousands of these, so they come from arrays that the next page uses again.
	nodes      []html.Node
	attributes []html.Attribute
	open       []element // for the [sifter]
}

var trees = sync.Pool{New: func() any { return new(tree) }}

func (t *tree) release() {
	clear(t.nodes)
	clear(t.attributes)
	clear(t.elements)
	clear(t.open[:cap(t.open)])
	*t = tree{open: t.open, nodes: t.nodes[:0], attributes: t.attributes[:0], memos: t.memos, index: t.index.emptied(), elements: t.elements[:0]}
	trees.Put(t)
}

type treeBuilder struct {
	*tree
	open    []*html.Node
	unended bool // it began as a whole page, whose end has not come
}

// borrowed returns some bytes as a string, with no copy. Neither it nor a part of it may be kept once they change.
func borrowed(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// treeOf makes no copy of a page, which must not change while the tree or any text of it is in use.
func treeOf(page []byte) *tree {
	b := &treeBuilder{tree: trees.Get().(*tree)}
	b.marks, b.inert = map[*html.Node]setting{}, map[*html.Node]bool{}
	b.open = []*html.Node{{Type: html.DocumentNode}}
	b.root = b.push(atom.Html, "html")
	tokens := tokenizer{unread: borrowed(page), attributes: b.attributes}
	next := tokens.next()
	for ; next.kind != html.ErrorToken && len(b.open) <= bound.MaxDepth; next = tokens.next() {
		switch next.kind {
		case html.StartTagToken, html.SelfClosingTagToken:
			b.start(&next)
		case html.EndTagToken:
			b.end(next.name)
		case html.TextToken:
			b.addText(&next)
		case html.CommentToken:
			b.add(html.CommentNode, strings.TrimSuffix(strings.TrimPrefix(next.raw, "<!--"), "-->"))
		}
	}
	b.attributes, b.cut = tokens.attributes, next.kind != html.ErrorToken || tokens.isTooWide
	b.stopsShort = !b.cut && b.unended && slices.ContainsFunc(b.open, needsEndTag)
	return b.tree
}

func (b *treeBuilder) innermost() *html.Node { return b.open[len(b.open)-1] }

func (b *treeBuilder) add(kind html.NodeType, data string) *html.Node {
	if len(b.nodes) == cap(b.nodes) { // Those that are in the tree must not move.
		b.nodes = make([]html.Node, 0, 2*cap(b.nodes)+1)
	}
	b.nodes = b.nodes[:len(b.nodes)+1]
	n := &b.nodes[len(b.nodes)-1]
	n.Type, n.Data = kind, data
	b.innermost().AppendChild(n)
	return n
}

func (b *treeBuilder) push(tag atom.Atom, name string) *html.Node {
	n := b.add(html.ElementNode, name)
	n.DataAtom = tag
	b.open, b.elements = append(b.open, n), append(b.elements, n)
	return n
}

func (b *treeBuilder) addText(t *token) {
	raw := t.raw
	if b.body == nil && strings.TrimSpace(raw) != "" {
		b.beginBody()
	}
	if tag := b.innermost().DataAtom; tag != atom.Script && tag != atom.Style && strings.Contains(raw, "&") {
		raw = t.text()
	}
	b.add(html.TextNode, raw)
}

// beginBody ends the head, unless something in that is still open.
func (b *treeBuilder) beginBody() {
	isOutside := b.innermost() == b.root || b.innermost().DataAtom == atom.Head
	if b.body == nil && isOutside {
		b.open = b.open[:slices.Index(b.open, b.root)+1]
		b.body = b.push(atom.Body, "body")
	}
}

// blankAttribute stands for whatever a template left out of a tag such as <div >.
var blankAttribute = []html.Attribute{{}}

func (b *treeBuilder) start(t *token) {
	name, attributes := t.name, t.attributes
	tag := atom.Lookup([]byte(name))
	switch {
	case len(t.raw) <= len(name)+len("<>"), name == "path": // A drawing's are long, and say nothing.
		attributes = nil
	case len(attributes) == 0:
		attributes = blankAttribute
	}
	if !belongsInHead(tag) {
		b.beginBody()
	}
	if tag == atom.Html || tag == atom.Body {
		b.unended = true
		if i := slices.IndexFunc(b.open, func(n *html.Node) bool { return n.DataAtom == tag }); i >= 0 && b.open[i].Attr == nil {
			b.open[i].Attr = attributes
		}
		return
	}
	for endedBy(b.innermost().DataAtom, tag) {
		b.open = b.open[:len(b.open)-1]
	}
	if tag == atom.Tr && b.innermost().DataAtom == atom.Table {
		b.push(atom.Tbody, "tbody")
	}
	b.push(tag, name).Attr = attributes
	closes := t.kind == html.SelfClosingTagToken && tag != atom.Script // As in a browser, <script/> still opens a script.
	if closes || isVoid(tag) {
		b.open = b.open[:len(b.open)-1]
	}
}

// end closes the innermost element of a name, and all that were left open inside it.
func (b *treeBuilder) end(name string) {
	if name == "body" || name == "html" { // Browsers go on with the body after its end tag.
		b.unended = false
		return
	}
	for i := len(b.open) - 1; i > 0; i-- {
		if b.open[i].Data == name {
			b.open = b.open[:i]
			return
		}
	}
}

// attribute returns "" for one that is not there.
func attribute(n *html.Node, key string) string {
	for _, a := range n.Attr {
		if a.Key == key {
			return a.Val
		}
	}
	return ""
}

func hasAttribute(n *html.Node, key string) bool {
	return slices.ContainsFunc(n.Attr, func(a html.Attribute) bool { return a.Key == key })
}

// rawText returns what a <script>, a <style> or a <title> holds.
func rawText(n *html.Node) string {
	if n.FirstChild == nil {
		return ""
	}
	return n.FirstChild.Data
}

// shortText returns the start of the text in an element, which is enough for a headline or a date.
func shortText(n *html.Node) string {
	var text []byte
	seen := 0
	for inner := range n.Descendants() {
		if inner.Type == html.TextNode {
			text = appendVisible(text, 0, inner.Data[:min(len(inner.Data), maxHeadline)])
		}
		seen++
		if max(seen, len(text)) > maxHeadline {
			break
		}
	}
	return strings.TrimSpace(string(text))
}
