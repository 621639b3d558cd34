package runner

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// A form is how replies about one template are asked for.
type form struct {
	instructions string
	schema       json.RawMessage // of the whole reply
	answer       *shape
}

// A shape is the part of JSON Schema that every provider's structured output
// takes. It has no bounds, which the template checks afterward.
type shape struct {
	Type        any               `json:"type,omitempty"`
	Description string            `json:"description,omitempty"`
	Enum        []string          `json:"enum,omitempty"`
	Items       *shape            `json:"items,omitempty"`
	Properties  map[string]*shape `json:"properties,omitempty"`
	Required    []string          `json:"required,omitempty"`
	Additional  *bool             `json:"additionalProperties,omitempty"`
	AnyOf       []*shape          `json:"anyOf,omitempty"`
	MaxLength   int               `json:"maxLength,omitempty"` // tells a text from a time, and is not sent
}

const (
	maxForms = 1024
	// maxUnions is the most that every provider takes in one schema.
	maxUnions = 16
)

var (
	forms, _ = lru.New[*contract.Template, *form](maxForms) // The size is positive.
	yesOrNo  = object(map[string]*shape{"answer": {Type: "boolean"}}).json()
)

func formOf(template *contract.Template) *form {
	if f, known := forms.Get(template); known {
		return f
	}
	described := template.AnswerSchema()
	f := &form{instructions: toRead + string(described)}
	if template.ReadsWork {
		f.instructions = toJudge + string(described)
	}
	if err := json.Unmarshal(described, &f.answer); err != nil {
		panic("a template's schema is JSON that a shape can hold: " + err.Error())
	}
	for _, field := range f.answer.Properties {
		field.dropNull()
	}
	f.schema = replyOf(f.answer, template.AnswerFields()).json()
	forms.Add(template, f)
	return f
}

// replyOf returns the schema to which a provider holds a whole reply.
//
// It lets the answer be any string, and not only the three words of the instructions. A server enforces a schema one
// token at a time. So a model that has opened a quotation mark to write "17" would be forced on to "not_reported".
func replyOf(answer *shape, names []string) *shape {
	partial := *answer // A page may state only some of it.
	partial.Required = nil
	unions := maxUnions - 1
	fields := partial.strict(&unions)
	fields.Required = names
	choices := []*shape{fields, {Type: "string"}}
	if only := answer.Properties[names[0]]; len(names) == 1 && only.isScalar() && only.Type != "string" {
		choices = append(choices, &shape{Type: only.kinds()[0]})
	}
	return object(map[string]*shape{"answer": {AnyOf: choices}, "quote": {Type: "string"}})
}

func (s *shape) kinds() []any {
	if kinds, several := s.Type.([]any); several {
		return kinds
	}
	return []any{s.Type}
}

// dropNull takes the null out of a field's types and choices, where it is the last. See [shape.strict] for how it comes back.
func (s *shape) dropNull() {
	kinds := s.kinds()
	if s.Type = kinds[:len(kinds)-1]; len(kinds) == 2 {
		s.Type = kinds[0]
	}
	if s.Enum != nil {
		s.Enum = s.Enum[:len(s.Enum)-1]
	}
}

func object(properties map[string]*shape) *shape {
	return &shape{Type: "object", Properties: properties, Required: slices.Sorted(maps.Keys(properties)), Additional: new(false)}
}

// strict returns the shape as providers want it, in which every field is required. One that could
// be left out may be null, while there are unions left to say so, and is otherwise asked for as text.
func (s *shape) strict(unions *int) *shape {
	switch {
	case s.Items != nil:
		return &shape{Type: s.Type, Description: s.Description, Items: s.Items.strict(unions)}
	case s.Properties == nil:
		return s
	}
	var scalars, others []string
	for _, name := range slices.Sorted(maps.Keys(s.Properties)) {
		if s.Properties[name].isScalar() {
			scalars = append(scalars, name)
		} else {
			others = append(others, name)
		}
	}
	fields := make(map[string]*shape)
	for _, name := range slices.Concat(others, scalars) { // Only a scalar can do without a union.
		switch field, isOptional := s.Properties[name], !slices.Contains(s.Required, name); {
		case isOptional && *unions > 0:
			*unions--
			fields[name] = field.strict(unions).orNull()
		case isOptional && field.isScalar():
			fields[name] = field.asText()
		default:
			fields[name] = field.strict(unions)
		}
	}
	return object(fields)
}

func (s *shape) isScalar() bool { return s.Items == nil && s.Properties == nil }

// orNull makes one union, also of a number that may be a bound.
func (s *shape) orNull() *shape {
	choices := []*shape{s}
	if kinds, several := s.Type.([]any); several {
		choices = []*shape{{Type: kinds[0], Description: s.Description}, {Type: kinds[1]}}
	}
	return &shape{AnyOf: append(choices, &shape{Type: "null"})}
}

const ifLeftOut = `If the page leaves it out, write "` + notReported + `".`

func (s *shape) asText() *shape {
	text := &shape{Type: "string", Description: ifLeftOut}
	switch {
	case s.Type == "boolean":
		text.Enum = []string{"true", "false", notReported}
	case s.Enum != nil:
		text.Enum = append(slices.Clip(s.Enum), notReported)
	}
	return text
}

// MarshalJSON writes properties in the order in which a model should fill them. It leaves out descriptions, which the instructions have.
func (s *shape) MarshalJSON() ([]byte, error) {
	type plain shape
	bare := plain(*s)
	bare.Properties, bare.MaxLength = nil, 0
	if s.Description != ifLeftOut {
		bare.Description = ""
	}
	out, err := json.Marshal(bare)
	if s.Properties == nil {
		return out, err
	}
	var properties []string
	for _, name := range s.Required {
		properties = append(properties, `"`+name+`":`+string(s.Properties[name].json()))
	}
	return append(out[:len(out)-1], `,"properties":{`+strings.Join(properties, ",")+"}}"...), err
}

func (s *shape) json() json.RawMessage {
	encoded, _ := json.Marshal(s) // It holds only strings and truths.
	return encoded
}

// affirms reports whether an answer says that anything happened: a truth, a
// number other than 0, or a choice other than none. Texts count only in a
// template that asks for nothing else, since "it stayed open" is a text too.
func (f *form) affirms(answer contract.Answer) bool {
	var values map[string]any
	_ = json.Unmarshal(answer.JSON(), &values) // It is an object.
	return f.anyAffirms(values)
}

// halfAffirms is affirms for the fields that half an answer states.
func (f *form) halfAffirms(stated map[string]json.RawMessage) bool {
	values := map[string]any{}
	for name, raw := range stated {
		if value := decode(raw); !meansSilence(value) {
			values[name] = value
		}
	}
	return f.anyAffirms(values)
}

func (f *form) anyAffirms(values map[string]any) bool {
	typed, worded := false, false
	for name, field := range f.answer.Properties {
		switch {
		case field.Type == "string" && field.Enum == nil:
			worded = worded || !blank(values[name])
		case !blank(values[name]):
			return true
		default:
			typed = true
		}
	}
	return worded && !typed
}

func blank(value any) bool {
	switch v := value.(type) {
	case string:
		return slices.Contains([]string{"", "none", "no"}, strings.ToLower(v))
	case []any:
		return len(v) == 0
	case map[string]any:
		return !slices.ContainsFunc(slices.Collect(maps.Values(v)), func(field any) bool { return !blank(field) })
	}
	return value == nil || value == false || value == 0.0
}
