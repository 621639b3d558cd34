package web

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

// Some keys describe one response of a feed, and not its subject. They are
// found at its top, or in a part that is set aside for such things.
var (
	envelopeKeys  = wordSet("generated generatedat fetchedat retrievedat servertime requestid traceid lastbuilddate")
	envelopeParts = wordSet("meta metadata")
	keySeparators = strings.NewReplacer("_", "", "-", "")
)

func plainKey(key string) string { return keySeparators.Replace(strings.ToLower(key)) }

// jsonFeed returns each value on a line, in a canonical form.
func jsonFeed(body []byte) (string, error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	for text.Len() <= MaxText {
		var value any
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return "", fmt.Errorf("decode JSON: %w", err)
		}
		dropEnvelope(value)
		if err := encoder.Encode(value); err != nil {
			return "", err
		}
	}
	return visible(text.String()), nil
}

func dropEnvelope(value any) {
	object, _ := value.(map[string]any)
	for key, inner := range object {
		if envelopeKeys[plainKey(key)] {
			delete(object, key)
		} else if envelopeParts[plainKey(key)] {
			dropEnvelope(inner)
		}
	}
}

// xmlFeed returns a line for each element that has text or attributes. RSS and
// Atom carry HTML in their texts, which is read as any other.
func xmlFeed(body []byte) (string, error) {
	decoder := xml.NewDecoder(bytes.NewReader(body))
	decoder.Strict, decoder.Entity = false, xml.HTMLEntity
	decoder.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil }
	var text strings.Builder
	var open xmlElement
	for depth := 0; text.Len() <= MaxText && depth <= maxDepth; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return "", fmt.Errorf("decode XML: %w", err)
		}
		switch token := token.(type) {
		case xml.CharData:
			open.text = append(open.text, token...)
		case xml.StartElement:
			open.writeTo(&text)
			open = xmlElement{name: token.Name.Local}
			if depth++; depth > 1 || token.Name.Local != "rss" {
				open.attributes = token.Attr
			}
		case xml.EndElement:
			open.writeTo(&text)
			open, depth = xmlElement{}, depth-1
		}
	}
	return visible(text.String()), nil
}

type xmlElement struct {
	name       string
	attributes []xml.Attr
	text       []byte
}

func (e xmlElement) writeTo(out *strings.Builder) {
	if envelopeKeys[plainKey(e.name)] {
		return
	}
	var attributes []string
	for _, a := range e.attributes {
		if a.Name.Space != "xmlns" && a.Name.Local != "xmlns" && !envelopeKeys[plainKey(a.Name.Local)] {
			attributes = append(attributes, a.Name.Local+"="+a.Value)
		}
	}
	text := string(bytes.TrimSpace(e.text))
	if strings.Contains(text, "<") && strings.Contains(text, ">") {
		text = article(e.text)
	}
	if text == "" && attributes == nil {
		return
	}
	out.WriteString(e.name)
	if attributes != nil {
		fmt.Fprintf(out, " (%s)", strings.Join(attributes, ", "))
	}
	if text != "" && e.name != "" {
		out.WriteString(": ")
	}
	out.WriteString(text + "\n")
}
