package runner

import (
	"bytes"
	"encoding/json"
	"errors"
	"regexp"
	"strings"
	"unicode"

	"github.com/tallyhall/tallyhall/internal/contract"
)

// An envelope is the form that every prompt asks for, with the variations that models make of it.
type envelope struct {
	Answer              json.RawMessage
	Inconclusive, Error any
	Quotes, Quote       any
}

// quotes returns the texts in a quote, a list of them, or whatever a model wrapped them in.
func quotes(given ...any) (texts []string) {
	for _, value := range given {
		switch v := value.(type) {
		case string:
			if hasWords(v) {
				texts = append(texts, v)
			}
		case []any:
			texts = append(texts, quotes(v...)...)
		case map[string]any:
			texts = append(texts, quotes(v["quote"], v["text"], v["passage"])...)
		}
	}
	return texts[:min(len(texts), maxParts)]
}

// endOfThought closes what a reasoning model writes before its reply. Some servers leave out the opening tag.
var (
	startOfThought = regexp.MustCompile(`(?i)^(<(think|thinking|thought|reasoning)>|\[think\]|<\|channel\|>analysis|<\|channel>thought)`)
	endOfThought   = regexp.MustCompile(`(?i)</(think|thinking|thought|reasoning)>|\[/think\]|<\|channel\|>final|<channel\|>`)
)

// findEnvelope salvages the answer from any thinking, prose or code fence around
// it, but never guesses: not from JSON that stops midway, and not between two
// answers, one of which the model may only be repeating from a page.
func findEnvelope(text string) (envelope, error) {
	text = strings.TrimSpace(text)
	// A reply that begins with its answer has no thinking. A tag in its quote is the page's.
	if !strings.HasPrefix(text, "{") && !strings.HasPrefix(text, "```") {
		if end := endOfThought.FindStringIndex(text); end != nil {
			text = text[end[1]:]
		} else if startOfThought.MatchString(text) {
			return envelope{}, errors.New("it stopped before it had finished thinking")
		}
	}
	var found envelope
	for start := strings.IndexByte(text, '{'); start >= 0; start = strings.IndexByte(text, '{') {
		if found.isOnlyADraft(text[:start]) {
			return envelope{}, errDraft
		}
		if next := strings.TrimSpace(text[start+1:]); next != "" && next[0] != '"' {
			text = next // a brace in the prose
			continue
		}
		object, rest := mend(text[start:])
		e, isValid := openEnvelope(object)
		if !isValid {
			return envelope{}, errors.New("it is not whole, valid JSON")
		}
		if e.Answer == nil {
			e.Answer = object // Small models often leave the envelope off.
		}
		if found.Answer != nil && !bytes.Equal(found.Answer, e.Answer) || contradictsItself(object, fieldDepth) {
			return envelope{}, errors.New("it has more than one answer")
		}
		found, text = e, rest
	}
	if found.Answer == nil {
		return envelope{}, errors.New("it has no JSON object")
	}
	if found.isOnlyADraft(text) {
		return envelope{}, errDraft
	}
	return found, nil
}

var (
	errDraft = errors.New("it goes on thinking, or gives another answer, after its JSON object")
	// bareAnswer finds one that a model may give with no object.
	bareAnswer = regexp.MustCompile(`(?i)\b(not|nothing)_reported\b|\b(?:` + notThePage + `|sources_conflict)\b|(^|[\n.:,])\W*(` + disputed + `|not reported)\W*$`)
)

// isOnlyADraft reports whether the prose after an answer takes it back.
func (e envelope) isOnlyADraft(after string) bool {
	if e.Answer == nil {
		return false
	}
	other := strings.ToLower(strings.TrimFunc(bareAnswer.FindString(after), func(r rune) bool { return !unicode.IsLetter(r) }))
	return endOfThought.MatchString(after) || other != "" && other != asWord(string(e.Answer))
}

// openEnvelope takes the last of each member, in any case of letters.
func openEnvelope(object []byte) (e envelope, isValid bool) {
	if !json.Valid(object) {
		return envelope{}, false
	}
	for name, value := range contract.JSONMembers(object) {
		var err error
		switch {
		case strings.EqualFold(name, "answer"):
			e.Answer = value
		case strings.EqualFold(name, "quote"):
			e.Quote, err = tryDecode(value)
		case strings.EqualFold(name, "quotes"):
			e.Quotes, err = tryDecode(value)
		case strings.EqualFold(name, "inconclusive"):
			e.Inconclusive, err = tryDecode(value)
		case strings.EqualFold(name, "error"):
			e.Error, err = tryDecode(value)
		}
		if err != nil {
			return envelope{}, false
		}
	}
	return e, true
}

// tryDecode takes a value that was cut from valid JSON. It fails only on a number that is out of range.
func tryDecode(raw []byte) (any, error) {
	if bytes.HasPrefix(raw, []byte(`"`)) {
		return contract.JSONText(raw), nil
	}
	var value any
	err := json.Unmarshal(raw, &value)
	return value, err
}

// fieldDepth is how deep a field can lie: in the envelope, its answer, and a schema that a model has echoed.
const fieldDepth = 3

// contradictsItself reports whether valid JSON gives one member two values, within so many levels of objects.
// Decoding would keep the last. Several quotes are no contradiction.
func contradictsItself(value []byte, levels int) bool {
	if levels == 0 {
		return false
	}
	given := map[string][]byte{}
	for name, member := range contract.JSONMembers(value) {
		name = strings.ToLower(name)
		if name == "quote" || name == "quotes" {
			continue
		}
		if earlier, ok := given[name]; ok && !bytes.Equal(earlier, member) || contradictsItself(member, levels-1) {
			return true
		}
		given[name] = member
	}
	return false
}

// mend cuts the object that text begins with, and mends the slips that leave no
// doubt: a comma before a closing bracket, and a bare quotation mark or line
// break inside a string. It drops white space, so that equal objects compare equal.
func mend(text string) (object []byte, rest string) {
	const usual = 1 << 10 // bytes. The text may hold a great many more objects.
	object = make([]byte, 0, min(len(text), usual))
	depth, inString := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case inString && c == '\\' && i+1 < len(text):
			i++
			if text[i] != '\'' {
				object = append(object, c)
			}
			object = append(object, text[i])
		case inString && c == '"' && !endsString(text[i+1:]):
			object = append(object, `\"`...)
		case inString && c < ' ':
			object = append(object, ' ')
		case inString || c == '"':
			object, inString = append(object, c), inString != (c == '"')
		case c == '{' || c == '[':
			object, depth = append(object, c), depth+1
		case c == '}' || c == ']':
			object, depth = append(bytes.TrimSuffix(object, []byte(",")), c), depth-1
			if depth == 0 {
				return object, text[i+1:]
			}
		case c > ' ':
			object = append(object, c)
		}
	}
	return object, ""
}

// endsString reports whether JSON could go on so after a string.
func endsString(after string) bool {
	after = strings.TrimSpace(after)
	if next, isComma := strings.CutPrefix(after, ","); isComma {
		next = strings.TrimSpace(next)
		return next == "" || strings.Contains(`"]}{[-0123456789`, next[:1]) || strings.HasPrefix(next, "null")
	}
	return after == "" || strings.Contains(":]}", after[:1])
}
