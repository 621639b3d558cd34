package selector

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

// An element is one of XML, or an attribute, whose name begins with @, or the document, which has no name.
// A name has the prefix that it was written with.
type element struct {
	name, text           string
	attributes, children []*element
	parent               *element
	place                int // in the document's order
}

const (
	// maxNodes is lower than what can be read as a stream, since a tree is held whole.
	maxNodes = 200_000
	// ownText is the name of an element's text, beside those of its attributes and children.
	ownText = "#text"
)

var errUnbalanced = errors.New("decode XML: its tags do not match, or it stops short")

func decodeXML(body []byte) (node, error) {
	if err := bound.XML(body); err != nil {
		return nil, err
	}
	decoder := xml.NewDecoder(bytes.NewReader(body))
	decoder.Entity = xml.HTMLEntity
	decoder.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil }
	open, texts := []*element{{}}, [][]byte{nil}
	for nodes := 0; nodes <= maxNodes && len(open) <= bound.MaxDepth; {
		last := len(open) - 1
		token, err := decoder.RawToken()
		switch {
		case errors.Is(err, io.EOF) && last == 0 && len(open[0].children) > 0:
			return open[0], nil
		case errors.Is(err, io.EOF):
			return nil, errUnbalanced
		case err != nil:
			return nil, fmt.Errorf("decode XML: %w", err)
		}
		switch token := token.(type) {
		case xml.StartElement:
			e, err := newElement(token)
			if err != nil {
				return nil, err
			}
			e.parent, e.place = open[last], nodes+1
			open[last].children = append(open[last].children, e)
			open, texts, nodes = append(open, e), append(texts, nil), nodes+1
		case xml.EndElement:
			if qualified(token.Name) != open[last].name {
				return nil, errUnbalanced
			}
			open[last].text = string(bytes.TrimSpace(texts[last]))
			open, texts = open[:last], texts[:last]
		case xml.CharData:
			texts[last] = append(texts[last], token...)
		}
	}
	return nil, fmt.Errorf("%w: it has over %d elements or %d levels", bound.ErrTooLarge, maxNodes, bound.MaxDepth)
}

func newElement(tag xml.StartElement) (*element, error) {
	e := &element{name: qualified(tag.Name)}
	for _, a := range tag.Attr {
		if a.Name.Space != "xmlns" && a.Name.Local != "xmlns" {
			e.attributes = append(e.attributes, &element{name: "@" + qualified(a.Name), text: strings.TrimSpace(a.Value), parent: e})
		}
	}
	if isLong(e.name) || slices.ContainsFunc(namesOf(e.attributes), isLong) {
		return nil, errLongName
	}
	return e, nil
}

func qualified(name xml.Name) string { return strings.TrimPrefix(name.Space+":"+name.Local, ":") }

// localName drops a prefix.
func localName(name string) string {
	_, local, hasPrefix := strings.Cut(name, ":")
	switch {
	case !hasPrefix:
		return name
	case name[0] == '@':
		return "@" + local
	}
	return local
}

// Resolve returns which of the names in an element a template means. It may leave out a prefix, if just one name fits.
func Resolve(name string, names []string) string {
	return onlyOne(name, names, func(other string) bool { return localName(other) == name })
}

// onlyOne returns the one of some names that fits, or else the name that is sought.
func onlyOne(name string, names []string, fits func(string) bool) string {
	fitting := slices.DeleteFunc(slices.Clone(names), func(other string) bool { return !fits(other) })
	if len(fitting) == 1 {
		return fitting[0]
	}
	return name
}

// namesOf returns each name once, in order.
func namesOf(elements []*element) []string {
	names := make([]string, len(elements))
	for i, e := range elements {
		names[i] = e.name
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (e *element) step(s step, w *walk) (found []node, _ error) {
	if s.name == ownText && s.kind == byName && len(e.children) == 0 {
		return []node{&element{text: e.text, parent: e}}, nil
	}
	within := e.appendWithin(nil, s.kind == byDepth)
	w.left -= len(within) * stepsPerVisit
	names := namesOf(within)
	name := Resolve(s.name, names)
	if s.kind == each {
		within = e.children
	}
	for _, inner := range within {
		if s.kind == each || inner.name == name {
			found = append(found, inner)
		}
	}
	switch {
	case len(found) > 0, len(names) == 0, e.isEmptyFeed(s):
		return found, nil
	case s.kind == each:
		return nil, otherForm("%s has no elements", e.name)
	}
	return nil, w.absent(s.name, names)
}

// byParent groups the nodes that a step has found. XPath counts positions among the children of one parent, even after "//".
func byParent(found []node, s step) (families [][]node) {
	if s.kind != byDepth || !slices.ContainsFunc(s.tests, test.isIndex) {
		return [][]node{found}
	}
	places := map[*element]int{}
	for _, n := range found {
		parent := n.(*element).parent
		if _, isKnown := places[parent]; !isKnown {
			places[parent], families = len(families), append(families, nil)
		}
		families[places[parent]] = append(families[places[parent]], n)
	}
	return families
}

// asSet returns what one step of XPath has found in the document's order, and each once, though elements that nest both lead to it.
func asSet(found []node) []node {
	placeOf := func(n node) int {
		e := n.(*element)
		return cmp.Or(e.place, e.parent.place) // An attribute or a text is its element's only one of that name.
	}
	slices.SortStableFunc(found, func(a, b node) int { return placeOf(a) - placeOf(b) })
	return slices.CompactFunc(found, func(a, b node) bool { return placeOf(a) == placeOf(b) })
}

// appendWithin adds an element's attributes, text and children, and if deep all that is within those.
func (e *element) appendWithin(all []*element, deep bool) []*element {
	all = append(all, e.attributes...)
	if e.text != "" {
		all = append(all, &element{name: ownText, text: e.text, parent: e})
	}
	for _, child := range e.children {
		all = append(all, child)
		if deep {
			all = child.appendWithin(all, deep)
		}
	}
	return all
}

// feedHeads has what the standards of RSS and Atom let a feed hold besides its items, by the names of both.
var feedHeads = map[[2]string][]string{
	{"channel", "item"}: strings.Fields("title link description language copyright managingEditor webMaster pubDate lastBuildDate category generator docs cloud ttl image rating textInput skipHours skipDays"),
	{"feed", "entry"}:   strings.Fields("author category contributor generator icon id link logo rights subtitle title updated"),
}

// isEmptyFeed reports whether a step seeks the items of a feed that has only its head.
func (e *element) isEmptyFeed(s step) bool {
	if head, isFeed := feedHeads[[2]string{e.name, s.name}]; isFeed {
		isStrange := func(name string) bool { return !slices.Contains(head, name) && localName(name) == name }
		return !slices.ContainsFunc(namesOf(e.children), isStrange)
	}
	return s.kind == byDepth && len(e.children) == 1 && e.children[0].isEmptyFeed(s)
}

// value returns the text of an element that has nothing else. Any other becomes an object,
// with "@name" for an attribute, "#text" for its own text, and an array for children that share a name.
func (e *element) value(w *walk) any {
	const stepsPerMember = 8 * stepsPerVisit // for its memory
	w.left -= stepsPerMember + len(e.text)
	if len(e.attributes)+len(e.children) == 0 || w.left < 0 {
		return e.text
	}
	object := map[string]any{}
	for _, inner := range e.appendWithin(nil, false) {
		value := inner.value(w)
		switch earlier := object[inner.name].(type) {
		case nil:
			object[inner.name] = value
		case []any:
			object[inner.name] = append(earlier, value)
		default:
			object[inner.name] = []any{earlier, value}
		}
	}
	return object
}
