package contract

import (
	"encoding/json"
	"slices"
	"strings"

	"cel.dev/cel-go/common/types"
)

// AnswerSchema returns the JSON Schema of what a page states, for prompts. Each field may be null, since a page may leave it out.
func (t *Template) AnswerSchema() []byte { return slices.Clone(t.answerSchema) }

func (t *Template) describeAnswer() []byte {
	schema := t.answer.jsonSchema()
	for _, r := range t.rules {
		property := schema.Properties[r.field.name]
		if r.kind == synonymsRule {
			property.Enum = asValues(r.names)
			property.describe(r.glossary)
		}
		kinds := []any{property.Type}
		if r.field.takesBounds && r.field.numeric() {
			kinds = append(kinds, "string")
			property.describe(`If the page gives only a bound, write that in English, as in "nearly 10", "more than 10" or "10 to 20".`)
		}
		if r.field.takesBounds && r.field.temporal() {
			property.Format, property.Description = "", strings.TrimSpace(r.field.about+" "+periodForms[r.field.kind])
		}
		if r.field.zeros() > 0 {
			property.describe(withMultiplier)
		}
		if r.onlyIf >= 0 {
			property.describe("Needed only if " + t.answer.fields[r.onlyIf].name + " is true.")
		}
		property.Type = append(kinds, "null")
		if property.Enum != nil {
			property.Enum = append(property.Enum, nil)
		}
	}
	out, _ := json.Marshal(schema) // Every number in it is finite.
	return out
}

type jsonSchema struct {
	Type        any                    `json:"type"`
	Format      string                 `json:"format,omitempty"`
	Description string                 `json:"description,omitempty"`
	Enum        []any                  `json:"enum,omitempty"`
	Minimum     *float64               `json:"minimum,omitempty"`
	Maximum     *float64               `json:"maximum,omitempty"`
	MaxLength   int                    `json:"maxLength,omitempty"`
	MaxItems    int                    `json:"maxItems,omitempty"`
	Items       *jsonSchema            `json:"items,omitempty"`
	Properties  map[string]*jsonSchema `json:"properties,omitempty"`
	Required    []string               `json:"required,omitempty"`
}

func (s *jsonSchema) describe(more string) {
	s.Description = strings.TrimSpace(s.Description + " " + more)
}

func asValues(words []string) (values []any) {
	for _, word := range words {
		values = append(values, word)
	}
	return values
}

const (
	firstThatIsSure = `Give the first of these that the page makes sure: `
	longerPeriods   = `"week of YYYY-MM-DD" by its Monday, "YYYY-MM", "YYYY". If it has no word of when, give null, and not the day of publication.`
)

// periodForms has the ways to date what a page may date only vaguely.
var periodForms = map[kind]string{
	timeKind: firstThatIsSure + `"YYYY-MM-DDThh:mm+hh:mm" as the page writes the time, "YYYY-MM-DD +hh:mm", ` + longerPeriods +
		` The offset is that of the zone which the page names, or else the place's, from your own knowledge. Leave it out if neither is known.`,
	dateKind: firstThatIsSure + `"YYYY-MM-DD", ` + longerPeriods,
}

var temporalForms = map[kind]string{
	timeKind:     "As YYYY-MM-DDThh:mm+hh:mm, with the clock time as the page writes it, and the offset of the place. Never guess a clock time: if the page gives none, write only YYYY-MM-DD.",
	dateKind:     "As YYYY-MM-DD.",
	durationKind: "As in 36h or 90m.",
}

func (s *shape) jsonSchema() *jsonSchema {
	schema := &jsonSchema{Type: string(s.kind), Description: s.about, Enum: asValues(s.choices)}
	switch {
	case s.kind == boolKind:
		schema.Type = "boolean"
	case s.numeric():
		if s.kind == intKind {
			schema.Type = "integer"
		}
		if s.min > -maxMagnitude {
			schema.Minimum = &s.min
		}
		if s.max < maxMagnitude {
			schema.Maximum = &s.max
		}
		if s.unit != "" {
			schema.Description = strings.TrimSpace(s.about + " In " + s.unit + ".")
		}
	case s.temporal():
		schema.Type, schema.Format = "string", map[kind]string{timeKind: "date-time", dateKind: "date"}[s.kind]
		schema.describe(temporalForms[s.kind])
	case s.kind == choiceKind:
		schema.Type = "string"
	case s.celType == types.StringType:
		schema.Type, schema.MaxLength = "string", int(s.max)
	case s.kind == listKind:
		schema.Type, schema.MaxItems, schema.Items = "array", int(s.max), s.item.jsonSchema()
	default:
		schema.Properties = make(map[string]*jsonSchema)
		for _, f := range s.fields {
			schema.Properties[f.name] = f.jsonSchema()
			if f.fallback == nil && !f.optional {
				schema.Required = append(schema.Required, f.name)
			}
		}
	}
	return schema
}

// AnswerFields returns the names of the answer's fields, as they were declared.
func (t *Template) AnswerFields() []string { return t.answer.fieldNames() }
