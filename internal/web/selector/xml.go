package selector

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/antchfx/xmlquery"
	"github.com/antchfx/xpath"

	"github.com/tallyhall/tallyhall/internal/web/bound"
)

// unmetered are the library's additions to XPath 1.0 whose work a [navigator] cannot see.
var unmetered = regexp.MustCompile(`\b(matches|replace|string-join)\s*\(`)

// sequence finds a step such as /(a, b), another addition. The library copies all that comes before it for each part.
var sequence = regexp.MustCompile(`/\s*\(`)

// maxPredicates is low because one such as [last()] doubles the library's work, before a navigator sees any.
const maxPredicates = 6

func selectXML(path string, body []byte, m *meter) ([]any, error) {
	bare := strings.Join(strings.Fields(withoutLiterals(path, false)), " ") // To the library, any of Unicode's spaces is one.
	if sequence.MatchString(bare) {
		return nil, errors.New("a step in parentheses is not part of XPath 1.0; join whole paths with |")
	}
	if strings.Count(bare, "[") > maxPredicates {
		return nil, fmt.Errorf("an XPath may have at most %d predicates; join conditions with and", maxPredicates)
	}
	if use := unmetered.FindStringSubmatch(bare); use != nil {
		return nil, fmt.Errorf("%s is not part of XPath 1.0", use[1])
	}
	expression, err := xpath.Compile(path)
	if err != nil {
		return nil, err
	}
	document, err := decodeXML(body)
	if err != nil {
		return nil, err
	}
	values := []any{}
	switch result := expression.Evaluate(&navigator{*xmlquery.CreateXPathNavigator(document), m, 1 + strings.Count(bare, "(")}).(type) {
	case *xpath.NodeIterator:
		for result.MoveNext() {
			values = append(values, result.Current().(*navigator).value())
		}
	case float64:
		if !math.IsNaN(result) && !math.IsInf(result, 0) {
			values = append(values, result)
		} else if isSum(bare) {
			return nil, lacks("number in all that is added up")
		}
	default:
		values = append(values, result)
	}
	foundNothing := len(values) == 0 || values[0] == 0.0 || values[0] == false || values[0] == ""
	if err := cmp.Or(checkOrdered(path), checkFigures(path, bare, document, m), checkInner(path, bare, foundNothing, document, m)); err != nil {
		return nil, err
	}
	if foundNothing {
		return values, cmp.Or(checkXML(bare, document, m), checkSteps(path, bare, document, m))
	}
	return values, nil
}

func decodeXML(body []byte) (*xmlquery.Node, error) {
	if err := bound.XML(body); err != nil {
		return nil, err
	}
	decoded := func(_ string, text io.Reader) (io.Reader, error) { return text, nil }
	options := xmlquery.DecoderOptions{Strict: true, Entity: xml.HTMLEntity, CharsetReader: decoded}
	if err := checkTree(body, options); err != nil {
		return nil, err
	}
	document, err := xmlquery.ParseWithOptions(bytes.NewReader(body), xmlquery.ParserOptions{Decoder: &options})
	if err != nil {
		return nil, fmt.Errorf("decode XML: %w", err)
	}
	return document, nil
}

const (
	// maxNodes is lower than what can be read as a stream, since a tree is held whole.
	maxNodes = 200_000
	// maxRun bounds the texts and comments in a row, each of which the library adds by walking past all the others.
	maxRun = 500
)

func checkTree(body []byte, options xmlquery.DecoderOptions) error {
	decoder := xml.NewDecoder(bytes.NewReader(body))
	decoder.Entity, decoder.CharsetReader = options.Entity, options.CharsetReader
	for nodes, depth, run := 0, 0, 0; nodes <= maxNodes && depth <= bound.MaxDepth && run <= maxRun; {
		token, err := decoder.RawToken()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode XML: %w", err)
		}
		switch token := token.(type) {
		case xml.StartElement:
			if hasLongName(xml.Attr{Name: token.Name}) || slices.ContainsFunc(token.Attr, hasLongName) {
				return errLongName
			}
			nodes, depth, run = nodes+1, depth+1, 0
		case xml.EndElement:
			depth--
		case xml.ProcInst:
			if isLong(token.Target) {
				return errLongName
			}
			nodes, run = nodes+1, run+1
		default:
			nodes, run = nodes+1, run+1
		}
	}
	return fmt.Errorf("%w: it has over %d nodes, %d levels, or %d texts and comments in a row", bound.ErrTooLarge, maxNodes, bound.MaxDepth, maxRun)
}

// hasLongName counts a namespace's address as a name.
func hasLongName(a xml.Attr) bool {
	return isLong(a.Name.Space) || isLong(a.Name.Local) || (a.Name.Space == "xmlns" || a.Name.Local == "xmlns") && isLong(a.Value)
}

// A navigator is XPath's only way around a document, so it can meter all of the work.
type navigator struct {
	xmlquery.NodeNavigator
	meter *meter
	calls int // in the selector, each of which may pass over a text again
}

func (n *navigator) visit() *xmlquery.NodeNavigator {
	n.meter.spend(stepsPerVisit)
	return &n.NodeNavigator
}

func (n *navigator) MoveToParent() bool        { return n.visit().MoveToParent() }
func (n *navigator) MoveToChild() bool         { return n.visit().MoveToChild() }
func (n *navigator) MoveToNext() bool          { return n.visit().MoveToNext() }
func (n *navigator) MoveToPrevious() bool      { return n.visit().MoveToPrevious() }
func (n *navigator) MoveToNextAttribute() bool { return n.visit().MoveToNextAttribute() }

func (n *navigator) MoveToFirst() (moved bool) {
	for n.MoveToPrevious() {
		moved = true
	}
	return moved
}

func (n *navigator) MoveTo(other xpath.NodeNavigator) bool {
	return n.visit().MoveTo(&other.(*navigator).NodeNavigator)
}

func (n *navigator) Copy() xpath.NodeNavigator {
	return &navigator{*n.visit(), n.meter, n.calls}
}

func (n *navigator) Value() string {
	n.meter.spend(nodesUnder(n.Current()) * stepsPerVisit)
	text := n.NodeNavigator.Value()
	n.meter.spend(len(text) * n.calls)
	return text
}

func nodesUnder(node *xmlquery.Node) int {
	nodes := 1
	for child := node.FirstChild; child != nil; child = child.NextSibling {
		nodes += nodesUnder(child)
	}
	return nodes
}

func (n *navigator) value() any {
	if n.NodeType() != xpath.ElementNode {
		return strings.TrimSpace(n.Value())
	}
	return valueOfElement(n.Current(), n.meter)
}

// valueOfElement returns the text of an element that has nothing else. Any other
// becomes an object, with "@name" for an attribute, "#text" for its own text, and
// an array for children that share a name.
func valueOfElement(element *xmlquery.Node, m *meter) any {
	const stepsPerMember = 16 * stepsPerVisit // for its memory
	object := map[string]any{}
	for _, a := range element.Attr {
		m.spend(stepsPerMember + len(a.Value))
		if a.Name.Space != "xmlns" && a.Name.Local != "xmlns" {
			object["@"+a.Name.Local] = a.Value
		}
	}
	var own strings.Builder
	for child := element.FirstChild; child != nil; child = child.NextSibling {
		m.spend(stepsPerMember + len(child.Data))
		switch child.Type {
		case xmlquery.TextNode, xmlquery.CharDataNode:
			own.WriteString(child.Data)
		case xmlquery.ElementNode:
			addMember(object, child.Data, valueOfElement(child, m))
		}
	}
	text := strings.TrimSpace(own.String())
	if len(object) == 0 {
		return text
	}
	if text != "" {
		object["#text"] = text
	}
	return object
}

func addMember(object map[string]any, name string, value any) {
	switch earlier := object[name].(type) {
	case nil:
		object[name] = value
	case []any:
		object[name] = append(earlier, value)
	default:
		object[name] = []any{earlier, value}
	}
}
