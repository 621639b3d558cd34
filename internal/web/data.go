package web

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web/article"
	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/dfa"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Some keys describe one response of a feed, and not its subject. They are
// found at its top, or in a part that is set aside for such things.
var (
	envelopeKeys  = []string{"generated", "generatedat", "fetchedat", "retrievedat", "servertime", "requestid", "traceid", "lastbuilddate"}
	envelopeParts = []string{"meta", "metadata"}
	keySeparators = strings.NewReplacer("_", "", "-", "")
)

func isAmong(keys []string, key string) bool {
	return slices.Contains(keys, keySeparators.Replace(strings.ToLower(key)))
}

// moment finds a date, a time of day, or the seconds since 1970.
var moment = regexp.MustCompile(`\d:\d\d|\d[-/.]\d\d?[-/.]\d|\pL,? \d{4}\b|^(1\d{9}|20\d\d[01]\d[0-3]\d)`)

// isEnvelope reports whether a key in such a place is one of them. What is "generated" may also be power or waste.
func isEnvelope(key, value string) bool {
	return isAmong(envelopeKeys, key) && (!strings.EqualFold(key, "generated") || moment.MatchString(value))
}

// jsonFeed returns each value on a line, in a canonical form. Like xmlFeed,
// it stops once it has written more than can be kept.
func jsonFeed(body []byte) (_ string, goesOn bool, _ error) {
	if err := bound.JSON(body); err != nil {
		return "", false, err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	for text.Len() <= MaxText {
		hasMore := decoder.More()
		value, err := selector.DecodeValue(decoder)
		if !hasMore && errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return "", false, fmt.Errorf("decode JSON: %w", err)
		}
		goesOn = goesOn || selector.IsFirstPage(value)
		dropEnvelope(value)
		if err := encoder.Encode(value); err != nil {
			return "", false, err
		}
	}
	return text.String(), goesOn, nil
}

var (
	linesKind   = dfa.MustCompile(`ndjson|jsonl`)
	namesMember = regexp.MustCompile(`^\$(\.[^*]|\[\s*['"])`) // so the selector is not for a list
)

func selectedOfJSON(spec selector.Spec, body []byte, kind string) (source.Page, error) {
	if namesMember.MatchString(spec.Path) {
		return selected(spec, body)
	}
	if list := linesAsList(body, kind); list != nil {
		return selected(spec, list)
	}
	if linesKind.MatchString(kind) {
		return source.Page{}, errors.New("its type is lines of JSON, but it does not have a row on each line")
	}
	return selected(spec, body)
}

// linesAsList makes a list of JSON that has an object on each line, and returns nil for any other.
// One line is a list only if its kind says so. A line is no row if it tells of an error or a next page, or shares no name with the first.
func linesAsList(body []byte, kind string) []byte {
	text := bytes.TrimSpace(body)
	if !bytes.Contains(text, []byte("\n")) && !linesKind.MatchString(kind) || bound.JSON(body) != nil {
		return nil
	}
	var rows [][]byte
	var first map[string]any
	forms, hasError := map[string]bool{}, false
	for line := range bytes.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var row map[string]any
		if json.Unmarshal(line, &row) != nil || row == nil || selector.IsFirstPage(row) {
			return nil
		}
		if first == nil {
			first = row
		}
		names := slices.Sorted(maps.Keys(row))
		if !slices.ContainsFunc(names, func(name string) bool { _, isShared := first[name]; return isShared }) {
			return nil
		}
		rows, hasError = append(rows, line), hasError || selector.IsError(row)
		forms[strings.Join(names, ",")] = true
	}
	isColumn := len(rows) > 1 && len(forms) == 1 // such as a team's "errors"
	if rows == nil || hasError && !isColumn {
		return nil
	}
	return slices.Concat([]byte("["), bytes.Join(rows, []byte(",")), []byte("]"))
}

func dropEnvelope(value any) {
	object, _ := value.(map[string]any)
	for key, inner := range object {
		if isEnvelope(key, scalar(inner)) {
			delete(object, key)
		} else if isAmong(envelopeParts, key) {
			dropEnvelope(inner)
		}
	}
}

func scalar(value any) string {
	number, _ := value.(json.Number)
	text, _ := value.(string)
	return text + string(number)
}

// xmlFeed returns a line for each element, indented by its depth, since a value means nothing without those that hold it.
// RSS and Atom carry HTML in their texts, which is read as any other.
func xmlFeed(body []byte) (string, error) {
	decoder := bound.NewXMLDecoder(body)
	var text strings.Builder
	var open xmlElement
	var holders []bool // for each open element: it is the root, or leads from there to a part that is set aside for the envelope
	for text.Len() <= MaxText {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return "", fmt.Errorf("decode XML: %w", err)
		}
		switch token := token.(type) {
		case xml.CharData:
			open.text = append(open.text, token...)
			if err := bound.HTML(token); err != nil { // It may be read as that.
				return "", err
			}
		case xml.StartElement:
			open.writeTo(&text)
			open = xmlElement{name: token.Name.Local, depth: len(holders), isRoot: len(holders) == 0}
			open.inEnvelope = !open.isRoot && holders[len(holders)-1]
			open.holdsEnvelope = open.isRoot || open.inEnvelope && (open.name == "channel" || isAmong(envelopeParts, open.name))
			holders = append(holders, open.holdsEnvelope)
			if token.Name.Local != "rss" {
				open.attributes = token.Attr
			}
		case xml.EndElement:
			open.writeTo(&text)
			open, holders = xmlElement{depth: len(holders) - 1}, holders[:len(holders)-1]
		}
	}
	return text.String(), nil
}

// htmlTag finds what plain words, such as "vis <one mile, gusts >50", would not have.
var htmlTag = regexp.MustCompile(`(?i)</[a-z][\w:-]*\s*>|<!--|<(p|br|hr|li|img|div)\b[^<>]*>|<[a-z][^<>]*(/|=\s*["'][^<>]*)>`)

type xmlElement struct {
	name       string
	attributes []xml.Attr
	text       []byte
	depth      int

	isRoot, inEnvelope, holdsEnvelope bool
}

func (e xmlElement) writeTo(out *strings.Builder) {
	if e.inEnvelope && isEnvelope(e.name, string(bytes.TrimSpace(e.text))) {
		return
	}
	var attributes []string
	for _, a := range e.attributes {
		isOfEnvelope := e.isRoot && isAmong(envelopeKeys, a.Name.Local) || e.holdsEnvelope && isEnvelope(a.Name.Local, a.Value)
		if a.Name.Space != "xmlns" && a.Name.Local != "xmlns" && !isOfEnvelope {
			attributes = append(attributes, a.Name.Local+"="+a.Value)
		}
	}
	text := string(bytes.TrimSpace(e.text))
	if htmlTag.MatchString(text) {
		text = article.Text(e.text)
	}
	if text == "" && e.name == "" {
		return
	}
	const deepest = 64
	indent := strings.Repeat(" ", min(e.depth, deepest))
	out.WriteString(indent + e.name)
	if attributes != nil {
		fmt.Fprintf(out, " (%s)", strings.Join(attributes, ", "))
	}
	if text != "" && e.name != "" {
		out.WriteString(": ")
	}
	out.WriteString(strings.ReplaceAll(text, "\n", "\n "+indent) + "\n")
}
