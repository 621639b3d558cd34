package desk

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
}

const maxForms = 1024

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
	if err := json.Unmarshal(described, &f.answer); err != nil {
		panic("a template's schema is JSON that a shape can hold: " + err.Error())
	}
	partial := *f.answer // A correction may state only what it corrects.
	partial.Required = nil
	f.schema = object(map[string]*shape{
		"answer": {AnyOf: []*shape{partial.strict(), {Type: "string", Enum: []string{notReported, notThePage}}}},
		"quote":  {Type: "string"},
	}).json()
	forms.Add(template, f)
	return f
}

func object(properties map[string]*shape) *shape {
	return &shape{Type: "object", Properties: properties, Required: slices.Sorted(maps.Keys(properties)), Additional: new(false)}
}

// strict returns the shape as providers want it: every field is required, and one that could be left out may be null.
func (s *shape) strict() *shape {
	switch {
	case s.Items != nil:
		return &shape{Type: s.Type, Description: s.Description, Items: s.Items.strict()}
	case s.Type != "object":
		return s
	}
	fields := make(map[string]*shape)
	for name, field := range s.Properties {
		fields[name] = field.strict()
		if !slices.Contains(s.Required, name) {
			fields[name] = &shape{AnyOf: []*shape{fields[name], {Type: "null"}}}
		}
	}
	return object(fields)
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
