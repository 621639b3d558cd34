package contract

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

const (
	maxFields = 32
	maxItems  = 256
	maxText   = 8000
)

var fieldName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,63}$`)

// object declares an object whose fields are the entries of n. Each field may
// have the extra keys, which the caller reads.
func (p *parser) object(n node, extra ...string) *shape {
	// The angle brackets keep a type's name from being taken for a variable's.
	s := &shape{name: n.key, kind: objectKind, celType: types.NewObjectType("<" + n.path + ">")}
	p.objects.byName[s.celType.TypeName()] = s
	for i, entry := range n.entries() {
		if i == maxFields {
			entry.fail("is one field too many", fmt.Sprintf("use at most %d", maxFields))
			break
		}
		if !fieldName.MatchString(entry.key) {
			entry.fail("is not a field name", "use lower-case letters, digits and _, starting with a letter")
		}
		s.fields, s.sorted = append(s.fields, p.shape(entry, extra...)), append(s.sorted, i)
	}
	slices.SortFunc(s.sorted, func(i, j int) int { return strings.Compare(s.fields[i].name, s.fields[j].name) })
	return s
}

// shape declares one value: either a bare type, or a mapping with a type key.
func (p *parser) shape(n node, extra ...string) *shape {
	typeName := n
	if n.is(pairs) {
		typeName = n.get("type")
	}
	s := &shape{memory: p.memory}
	s.kind = kind(typeName.required("give a type, such as text").oneOf("text", "bool", "int", "number", "slug", "url", "time", "date", "duration", "zone", "choice", "list", "object"))
	keys := []string{"min", "max"}
	switch s.kind {
	case boolKind:
		s.celType, keys = types.BoolType, nil
	case intKind, numberKind:
		s.celType, keys = types.IntType, append(keys, "unit")
		if s.kind == numberKind {
			s.celType = types.DoubleType
		}
		s.unit = strings.ToLower(n.get("unit").text())
		s.readBounds(n, -maxMagnitude, maxMagnitude, maxMagnitude)
	case textKind, urlKind:
		s.celType = types.StringType
		s.readBounds(n, 0, 500, maxText)
	case slugKind:
		s.celType = types.StringType
		s.readBounds(n, 0, 100, maxText)
	case timeKind, dateKind:
		s.celType, s.max, keys = types.TimestampType, shortText, []string{"unit"}
		if s.kind == dateKind {
			s.celType = types.StringType
		}
		if n.get("unit").present() {
			s.unit = n.get("unit").oneOf("seconds", "milliseconds")
		}
	case durationKind:
		s.celType, keys = types.DurationType, nil
	case zoneKind:
		s.celType, s.max, keys = types.StringType, shortText, nil
	case choiceKind:
		s.celType, keys = types.StringType, []string{"of"}
		s.readChoices(n.get("of"))
	case listKind:
		if s.item = p.shape(n.get("of")); s.item.kind == listKind {
			n.fail("is a list of lists", "make it a list of objects")
		}
		s.celType, keys = types.NewListType(s.item.celType), append(keys, "of")
		s.readBounds(n, 0, 16, maxItems)
	case objectKind:
		s, keys = p.object(n.get("fields").required("declare the object's fields")), []string{"fields"}
	}
	if n.is(pairs) {
		n.only(slices.Concat([]string{"type", "about", "default"}, keys, extra)...)
	}
	s.name, s.about = n.key, strings.TrimSpace(n.get("about").text())
	if fallback := n.get("default"); fallback.present() && !n.failed() {
		s.fallback = s.readDefault(fallback)
	}
	return s
}

func (s *shape) readBounds(n node, least, usual, most float64) {
	s.min = n.get("min").number(least, least, most)
	s.max = n.get("max").number(max(usual, s.min), s.min, most)
}

func (s *shape) readChoices(of node) {
	seen := make(map[string]bool)
	for _, item := range of.items() {
		choice := item.text()
		plain := normalise(choice)
		if plain == "" || seen[plain] {
			item.fail("cannot be told from another choice", "give each choice different words")
		}
		seen[plain] = true
		s.choices, s.max = append(s.choices, choice), max(s.max, float64(len(choice)))
	}
	if len(s.choices) == 0 || len(s.choices) > maxItems {
		of.fail(fmt.Sprintf("lists %d choices", len(s.choices)), fmt.Sprintf("list 1 to %d, as in of: [low, high]", maxItems))
	}
}

// readDefault holds a default to the same rules as a value that was sent.
func (s *shape) readDefault(n node) ref.Val {
	doc := s.appendDefault(nil, n)
	if _, err := checkSyntax("", fmt.Appendf(nil, `{"":%s}`, doc), MaxParams); err != nil {
		n.fail("is not of type "+string(s.kind), "give a plain value, or a list of them")
		return nil
	}
	v, bad := strict.value(s, doc)
	if bad != nil {
		n.fail(bad.Problem, bad.Fix)
		return nil
	}
	return v
}

func (s *shape) appendDefault(b []byte, n node) []byte {
	switch {
	case s.kind == listKind:
		b = append(b, '[')
		for _, item := range n.items() {
			b = s.item.appendDefault(comma(b), item)
		}
		return append(b, ']')
	case (s.numeric() || s.kind == boolKind) && plainValue.MatchString(n.text()):
		return append(b, n.text()...)
	}
	return appendText(b, n.text())
}

var plainValue = regexp.MustCompile(`^(true|false|[-+.0-9eE]+)$`)
