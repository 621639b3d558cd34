package contract

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	validator "github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"

	"github.com/tallyhall/tallyhall/examples"
)

func compiledSchema(t *testing.T) *validator.Schema {
	compiler := validator.NewCompiler()
	if err := compiler.AddResource("template.json", must(validator.UnmarshalJSON(strings.NewReader(Schema)))); err != nil {
		t.Fatal(err)
	}
	return compiler.MustCompile("template.json")
}

func generic(t *testing.T, source []byte) (template map[string]any) {
	if err := yaml.Unmarshal(source, &template); err != nil {
		t.Fatal(err)
	}
	return template
}

func TestTheSchemaAndTheParserAgree(t *testing.T) {
	schema := compiledSchema(t)
	const base = `{name: n, sources: '["http://a.example"]', prompt: p, answer: {a: text}, equivalence: {a: exact}, award: 0}`
	for sound, changes := range map[bool][]string{
		true: {
			`reads: work`, `{answer: {a: {type: time, tense: past}}}`, `version: 2`, `risk: 1e-6`, `audit: all`, `order: submission`, `floor: two_thirds`, `floor: 60%`, `patience: 1m30s`, `quorum: 1`, `params:`,
			`require: {it holds: true}`, `params: {a: {type: list, of: {type: object, fields: {b: url}}, max: 3}}`, `params: {a: {type: choice, of: [1, two]}}`,
			`{state: {s: {type: int, initial: 0}}, settle: {pay: 0, state: {s: paid}}}`, `{answer: {a: {type: int, unit: days}}, equivalence: {a: {within: [2, 5%]}}}`,
			`equivalence: {a: {synonyms: {x: [y]}}}`, `equivalence: {a: {predicate: own == proposed}}`, `equivalence: {a: {criteria: c}}`, `equivalence: {a: normalised}`,
		},
		false: {
			`version: 0`, `version: 1.5`, `name: a b`, `risk: 0.9`, `audit: some`, `patience: 30`, `promt: p`, `prompt: ""`, `sources: [a]`, `answer: {}`,
			`answer: {award: int}`, `params: {A: int}`, `params: {a: string}`, `params: {a: list}`, `params: {a: {type: choice}}`, `params: {a: {type: bool, min: 1}}`,
			`params: {a: {type: text, unit: s}}`, `params: {a: {type: int, initial: 0}}`, `state: {s: int}`, `settle: {paid: 0}`, `equivalence: {a: close}`,
			`equivalence: {a: {principle: p, criteria: c}}`, `{answer: {a: int}, equivalence: {a: {within: -1}}}`, `{answer: {a: int}, equivalence: {a: {within: much}}}`,
		},
	} {
		for _, change := range changes {
			template := generic(t, []byte(base))
			maps.Copy(template, generic(t, []byte(change)))
			_, parsed := Parse(must(yaml.Marshal(template)))
			if validated := schema.Validate(template); (parsed == nil) != sound || (validated == nil) != sound {
				t.Errorf("%s\nthe parser: %v\nthe schema: %v", change, parsed, validated)
			}
		}
	}
}

// An editor must never complain of a sound template, whichever of its keys is left out or renamed.
func TestTheSchemaFitsTheExamples(t *testing.T) {
	schema := compiledSchema(t)
	for _, name := range examples.All {
		template := generic(t, examples.Source(name))
		if err := schema.Validate(template); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		eachMapping(template, func(mapping map[string]any) {
			for _, key := range slices.Sorted(maps.Keys(mapping)) {
				value := mapping[key]
				delete(mapping, key)
				if _, err := Parse(must(yaml.Marshal(template))); err == nil && schema.Validate(template) != nil {
					t.Errorf("%s: only the schema needs %s", name, key)
				}
				mapping[key+"X"] = value
				if _, err := Parse(must(yaml.Marshal(template))); err == nil && schema.Validate(template) != nil {
					t.Errorf("%s: only the schema refuses %sX", name, key)
				}
				delete(mapping, key+"X")
				mapping[key] = value
			}
		})
	}
}

func eachMapping(value any, visit func(map[string]any)) {
	if mapping, ok := value.(map[string]any); ok {
		visit(mapping)
		for _, inner := range mapping {
			eachMapping(inner, visit)
		}
	}
}

// The parser lists its keys when it meets a strange one.
func TestTheSchemaHasEveryKey(t *testing.T) {
	_, err := Parse([]byte("strange: 1"))
	fix, keys := Errors(err)[0].Fix, compiledSchema(t).Properties
	for key := range keys {
		if !strings.Contains(fix, key) {
			t.Errorf("the parser has no key %s: %s", key, fix)
		}
	}
	for _, match := range regexp.MustCompile(`, (\w+)`).FindAllStringSubmatch(fix, -1) {
		if keys[match[1]] == nil {
			t.Errorf("the schema has no key %s", match[1])
		}
	}
}
