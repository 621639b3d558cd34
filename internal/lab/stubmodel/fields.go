package stubmodel

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A field is the part of a JSON Schema that a skimmer heeds.
type field struct {
	Type                kind
	Description, Format string
	Enum                []string
	Minimum, Maximum    *float64
	MaxLength           int
	Items               *field
	Properties          map[string]field
	Required            []string

	name string
}

// A kind is a field's type, or the first of several.
type kind string

func (k *kind) UnmarshalJSON(raw []byte) error {
	name, _, _ := strings.Cut(strings.Trim(string(raw), `[" `), `"`)
	*k = kind(name)
	return nil
}

// A reading is one model's look at one page.
type reading struct {
	Model
	question   string
	asked      words
	statements []statement
}

// object fails if a required field is not to be found.
func (r reading) object(f field) (value any, quote string, found bool) {
	values := map[string]any{}
	for _, name := range slices.Sorted(maps.Keys(f.Properties)) {
		property := f.Properties[name]
		property.name = name
		if v, from, ok := r.value(property); ok {
			values[name] = v
			if quote == "" {
				quote = from
			}
		} else if slices.Contains(f.Required, name) {
			return nil, "", false
		}
	}
	return values, quote, true
}

func (r reading) value(f field) (value any, quote string, found bool) {
	switch {
	case f.Type == "object":
		return r.object(f)
	case f.Type == "array" && f.Items != nil:
		item := *f.Items
		item.name, item.Description = f.name, f.Description
		if value, quote, found = r.value(item); !found {
			return []any{}, "", true
		}
		return []any{value}, quote, true
	case f.Type == "boolean" && len(r.listed()) > 0:
		return r.checklist()
	case f.Type == "boolean":
		return r.best(f, func(s statement) (any, bool) { return r.sayBool(!s.words.negated()), true })
	case f.Type == "integer" || f.Type == "number":
		return r.best(f, func(s statement) (any, bool) { return r.number(f, s.text) })
	case f.Format != "" || strings.Contains(f.Description, "YYYY-MM-DD"):
		return r.best(f, func(s statement) (any, bool) { return moment.FindString(s.text), moment.MatchString(s.text) })
	case len(f.Enum) > 0:
		return r.best(f, func(s statement) (any, bool) { return r.choice(f, s.text) })
	}
	return r.best(f, func(s statement) (any, bool) {
		text := []rune(s.text)
		return string(text[:max(0, min(len(text), f.MaxLength))]), true
	})
}

// best takes a value from the statement that fits a field best, among those that hold one.
func (r reading) best(f field, take func(statement) (any, bool)) (value any, quote string, found bool) {
	name, about := wordsOf(f.name), wordsOf(f.Description)
	most := 0
	for _, s := range r.statements {
		fit := 4*s.words.shared(name) + 2*s.words.shared(about)
		if fit == 0 && f.Type != "string" {
			continue
		}
		if fit += s.words.shared(r.asked); fit == 0 || fit < most || fit == most && !r.prefersLast() {
			continue
		}
		if v, ok := take(s); ok {
			value, quote, most = v, s.text, fit
		}
	}
	return value, quote, most > 0
}

var moment = regexp.MustCompile(`\d{4}-\d\d-\d\d(?:[ T]\d\d:\d\d(?::\d\dZ)?)?`)

var numeral = regexp.MustCompile(`(?:^|[\s($€£])(-?\d{1,3}(?:,\d{3})+|-?\d+)(\.\d+)?\s?(\pL*)`)

// number prefers one that is followed by a word of the field's, such as its unit.
func (r reading) number(f field, text string) (value any, found bool) {
	cues := wordsOf(f.name + " " + f.Description)
	for _, match := range numeral.FindAllStringSubmatch(moment.ReplaceAllString(text, ""), -1) {
		n, err := strconv.ParseFloat(strings.ReplaceAll(match[1], ",", "")+match[2], 64)
		if err != nil || f.Minimum != nil && n < *f.Minimum || f.Maximum != nil && n > *f.Maximum {
			continue
		}
		if said := r.sayNumber(n, f.Type == "integer"); wordsOf(match[3]).shared(cues) > 0 {
			return said, true
		} else if !found {
			value, found = said, true
		}
	}
	return value, found
}

// choice returns the one that a text mentions first, by its own name or by
// another that the prompt gives it.
func (r reading) choice(f field, text string) (value any, found bool) {
	text = spaced(text)
	first := len(text)
	for _, choice := range f.Enum {
		if choice == "" { // It was null.
			continue
		}
		for _, wording := range r.wordings(f, choice) {
			if at := strings.Index(text, spaced(wording)); 0 <= at && at < first {
				value, found, first = choice, true, at
			}
		}
	}
	return value, found
}

// wordings are in the question, as `- home: Orvik United`, or in the
// description, as `"order" covers: level 3, go now.`
func (r reading) wordings(f field, choice string) []string {
	wordings := []string{choice}
	for _, item := range r.listed() {
		if meaning, ok := strings.CutPrefix(item, choice+": "); ok {
			wordings = append(wordings, meaning)
		}
	}
	if _, glossary, ok := strings.Cut(f.Description, strconv.Quote(choice)+" covers: "); ok {
		glossary, _, _ = strings.Cut(glossary, ".")
		wordings = append(wordings, strings.Split(glossary, ", ")...)
	}
	return wordings
}

// listed returns the question's lines that start with a dash.
func (r reading) listed() (items []string) {
	for line := range strings.Lines(r.question) {
		if item, ok := strings.CutPrefix(strings.TrimSpace(line), "- "); ok {
			items = append(items, item)
		}
	}
	return items
}

// checklist says yes if the page bears out every item that the question lists:
// the statement nearest to each has half of its words, and does not deny it.
func (r reading) checklist() (value any, quote string, found bool) {
	for _, item := range r.listed() {
		wanted := wordsOf(item)
		var nearest statement
		for _, s := range r.statements {
			if fit, most := s.words.shared(wanted), nearest.words.shared(wanted); fit > most || fit == most && r.prefersLast() {
				nearest = s
			}
		}
		if 2*nearest.words.shared(wanted) < len(wanted) {
			return r.sayBool(false), "", true
		}
		if quote = nearest.text; nearest.words.negated() != wanted.negated() {
			return r.sayBool(false), quote, true
		}
	}
	return r.sayBool(true), quote, true
}
