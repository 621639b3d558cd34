package accounts

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A form is all of a one-off question but its words, addresses and parties. The question's template is written from it, and
// is named by the form itself, so none need be stored. The words and the addresses are params, and so are never read as a template.
type form struct {
	Answer   string   `json:"a"`
	Choices  []string `json:"c,omitempty"`
	Unit     string   `json:"u,omitempty"`
	Within   string   `json:"t,omitempty"`
	Quorum   int      `json:"q,omitempty"`
	Reads    string   `json:"r,omitempty"`
	Own      string   `json:"o,omitempty"`
	Ignore   string   `json:"i,omitempty"`
	Window   string   `json:"w,omitempty"` // the network's, if it is empty
	Patience string   `json:"p"`

	Unpinned bool `json:"n,omitempty"` // some of its sources are
	Pinned   int  `json:"s,omitempty"` // how many are
}

type oneOffParams struct {
	Question string   `json:"question"`
	Sources  []string `json:"sources"` // those with no pin
	Pinned   []string `json:"pinned"`
	Digests  []string `json:"digests"` // one for each of those
}

const (
	maxChoices   = 32
	maxPins      = 7 // Each takes a group of sources, of which a template has eight.
	maxFormBytes = 1500

	// A person is usually waiting for a one-off. If it has no appellants, only that person could use its window.
	oneOffPatience, unopposedWindow = "30s", "1s"
)

func splitOneOff(asked *record.OneOff) (form, oneOffParams) {
	params := oneOffParams{Question: asked.Question, Sources: []string{}, Pinned: []string{}, Digests: []string{}}
	for _, source := range asked.Sources {
		if address, digest, isPinned := cutPin(source); isPinned {
			params.Pinned, params.Digests = append(params.Pinned, address), append(params.Digests, digest)
		} else {
			params.Sources = append(params.Sources, source)
		}
	}
	f := form{
		Answer: asked.Answer, Choices: asked.Choices, Unit: asked.Unit, Within: asked.Within, Quorum: asked.Quorum, Reads: asked.Reads,
		Own: asked.Own, Ignore: asked.Ignore, Window: asked.AppealWindow, Patience: cmp.Or(asked.Patience, oneOffPatience),
		Unpinned: len(params.Sources) > 0, Pinned: len(params.Pinned),
	}
	if len(asked.Appellants) == 0 {
		f.Window = cmp.Or(f.Window, unopposedWindow)
	}
	return f, params
}

var (
	// A pin may follow another fragment. Anything like one is taken for one, since a slip must not leave a file unpinned.
	pinMark     = regexp.MustCompile(`(?i)#(?:.*?[#&])??sha[-_]?\d+[=:-]?`)
	wholeDigest = regexp.MustCompile(`^[0-9a-fA-F]{64}$`)
)

// cutPin parts a source into its address and the digest that it is pinned to, which may be no digest.
func cutPin(source string) (address, digest string, isPinned bool) {
	at := pinMark.FindStringIndex(source)
	if at == nil {
		return source, "", false
	}
	return source[:at[0]], source[at[1]:], true
}

func (f form) name() string { return "@" + string(record.PlainJSON(f)) }

func formNamed(name string) (f form) {
	_ = json.Unmarshal([]byte(name[1:]), &f) // It came from [form.name].
	return f
}

func (f form) check() *Refusal {
	isChoice, isNumber := f.Answer == "choice", f.Answer == "number"
	switch {
	case f.Answer != "bool" && !isChoice && !isNumber:
		return refusal(Invalid, "answer", "%.40q is no kind of answer; use bool, choice or number", f.Answer)
	case !isChoice && len(f.Choices) > 0:
		return refusal(Invalid, "choices", "only a choice has them, and the answer is a %s", f.Answer)
	case isChoice && len(f.Choices) < 2, len(f.Choices) > maxChoices:
		return refusal(Invalid, "choices", "there are %d; give 2 to %d", len(f.Choices), maxChoices)
	case !isNumber && f.Unit+f.Within != "":
		return refusal(Invalid, "answer", "only a number has a unit or within, and this is a %s", f.Answer)
	case f.Pinned > maxPins:
		return refusal(Invalid, "sources", "%d have a pin; pin at most %d", f.Pinned, maxPins)
	case strings.Contains(f.Own+f.Ignore, "{"):
		return refusal(Invalid, "own", "own and ignore are CSS selectors, with no braces")
	case len(f.name()) > maxFormBytes:
		return refusal(Invalid, "answer", "its choices and settings have over %d bytes; shorten them", maxFormBytes)
	}
	return nil
}

// source writes the template. It awards 1 to every answer but "no", so that a result's outcome tells them apart, and it pays nothing.
// It quotes every text that the asker chose. All of Go's escapes are YAML's too.
func (f form) source() []byte {
	quote := strconv.QuoteToASCII
	field, rule, award := "type: "+quote(f.Answer), "exact", "1"
	if f.Answer == "bool" {
		award = "answer.value ? 1 : 0"
	}
	if len(f.Choices) > 0 {
		var choices []string
		for _, choice := range f.Choices {
			choices = append(choices, quote(choice))
		}
		field += ", of: [" + strings.Join(choices, ", ") + "]"
	}
	if f.Unit != "" {
		field += ", unit: " + quote(f.Unit)
	}
	if f.Within != "" {
		rule = "{within: " + quote(f.Within) + "}"
	}
	source := fmt.Appendf(nil, `name: one_off
params:
 question: {type: text, max: 4000}
 sources: {type: list, of: {type: url, max: 2000}}
 pinned: {type: list, of: {type: url, max: 2000}}
 digests: {type: list, of: slug}
prompt: "{{ params.question }}"
answer: {value: {%s}}
equivalence: {value: %s}
award: %q
pays: every_time
settle: {pay: "0"}
audit: all
max_age: 0s
`, field, rule, award)
	for _, key := range [][2]string{{"patience", f.Patience}, {"appeal_window", f.Window}, {"reads", f.Reads}} {
		if key[1] != "" {
			source = fmt.Appendf(source, "%s: %s\n", key[0], quote(key[1]))
		}
	}
	if f.Quorum != 0 {
		source = fmt.Appendf(source, "quorum: %d\n", f.Quorum)
	}
	source = append(source, "sources:\n"...)
	selectors := fmt.Sprintf("own: %s, ignore: %s", quote(f.Own), quote(f.Ignore))
	if f.Unpinned {
		source = fmt.Appendf(source, " - {pages: params.sources, %s}\n", selectors)
	}
	for i := range f.Pinned {
		source = fmt.Appendf(source, " - {pages: 'params.pinned[%d]', sha256: '{{ params.digests[%[1]d] }}', %s}\n", i, selectors)
	}
	return source
}

// oneOffField names a part of the template by the member of the question that it came from.
func oneOffField(field string) string {
	last := field[strings.LastIndexByte(field, '.')+1:]
	switch {
	case strings.HasPrefix(field, "answer.value.of"):
		return "choices" + strings.TrimPrefix(field, "answer.value.of")
	case strings.HasPrefix(field, "equivalence"):
		return "within"
	case last == "pages", strings.HasPrefix(last, "sources"), strings.HasPrefix(last, "pinned"): // The template has them in another order.
		return "sources"
	}
	return last
}
