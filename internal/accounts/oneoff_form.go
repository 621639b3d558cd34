package accounts

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A one-off question's template is written from its form, which is all but its words, sources and parties. It is named by
// that form itself, so none need be stored. The words and the sources are params, and so are never read as a template.

const (
	maxChoices   = 32
	maxFormBytes = 1500
)

func formName(form record.OneOff) string {
	form.Question, form.Sources, form.Appellants, form.Public = "", nil, nil, false
	encoded, _ := json.Marshal(form) // Texts and numbers always encode.
	return "@" + string(encoded)
}

// isPlainForm reports whether a template's form has only defaults. There are so few that they cost nobody anything.
func isPlainForm(name string) bool { return name == plainBool || name == plainNumber }

var plainBool, plainNumber = formName(record.OneOff{Answer: "bool"}), formName(record.OneOff{Answer: "number"})

func checkForm(form record.OneOff) *Refusal {
	isChoice, isNumber := form.Answer == "choice", form.Answer == "number"
	switch {
	case form.Answer != "bool" && !isChoice && !isNumber:
		return refusal(Invalid, "answer", "%.40q is no kind of answer; use bool, choice or number", form.Answer)
	case !isChoice && len(form.Choices) > 0:
		return refusal(Invalid, "choices", "only a choice has them, and the answer is a %s", form.Answer)
	case isChoice && len(form.Choices) < 2, len(form.Choices) > maxChoices:
		return refusal(Invalid, "choices", "there are %d; give 2 to %d", len(form.Choices), maxChoices)
	case !isNumber && form.Unit+form.Within != "":
		return refusal(Invalid, "answer", "only a number has a unit or within, and this is a %s", form.Answer)
	case strings.Contains(form.Own+" "+form.Ignore, "{"):
		return refusal(Invalid, "own", "own and ignore are CSS selectors, with no braces")
	case len(formName(form)) > maxFormBytes:
		return refusal(Invalid, "answer", "its choices and settings have over %d bytes; shorten them", maxFormBytes)
	}
	return nil
}

// formSource quotes every text that the asker chose. All of Go's escapes are YAML's too.
func formSource(form record.OneOff) []byte {
	quote := strconv.QuoteToASCII
	field, rule := "type: "+quote(form.Answer), "exact"
	if len(form.Choices) > 0 {
		var choices []string
		for _, choice := range form.Choices {
			choices = append(choices, quote(choice))
		}
		field += ", of: [" + strings.Join(choices, ", ") + "]"
	}
	if form.Unit != "" {
		field += ", unit: " + quote(form.Unit)
	}
	if form.Within != "" {
		rule = "{within: " + quote(form.Within) + "}"
	}
	source := fmt.Appendf(nil, `name: one_off
params:
 question: {type: text, max: 4000}
 sources: {type: list, min: 1, of: {type: url, max: 2000}}
sources: [{pages: params.sources, own: %s, ignore: %s}]
prompt: "{{ params.question }}"
answer: {value: {%s}}
equivalence: {value: %s}
award: "0"
audit: all
max_age: 0s
patience: %s
`, quote(form.Own), quote(form.Ignore), field, rule, quote(cmp.Or(form.Patience, "30s")))
	if form.Quorum != 0 {
		source = fmt.Appendf(source, "quorum: %d\n", form.Quorum)
	}
	if form.AppealWindow != "" {
		source = fmt.Appendf(source, "appeal_window: %s\n", quote(form.AppealWindow))
	}
	return source
}

func formTemplate(name string) (*Template, error) {
	var form record.OneOff
	if err := json.Unmarshal([]byte(name[1:]), &form); err != nil {
		return nil, err
	}
	source := formSource(form)
	parsed, err := contract.ParseShared(source)
	if err != nil {
		return nil, err
	}
	return &Template{Name: name, Source: source, digest: record.TemplateDigest(source), parsed: parsed}, nil
}

// ShownTemplate returns a template's name as results have it.
func ShownTemplate(name string) string {
	if record.IsOneOff(name) {
		return record.OneOffTemplate
	}
	return name
}

// oneOffField names a part of the template by the member of the question that it came from.
func oneOffField(field string) string {
	switch {
	case strings.HasPrefix(field, "answer.value.of"):
		return "choices" + strings.TrimPrefix(field, "answer.value.of")
	case strings.HasPrefix(field, "equivalence"):
		return "within"
	}
	return field[strings.LastIndexByte(field, '.')+1:]
}
