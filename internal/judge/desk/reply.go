package desk

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
)

// ErrMalformed means that a model replied, but not with one whole answer in the form asked for.
var ErrMalformed = errors.New("malformed reply")

// An envelope is the form that every prompt asks for.
type envelope struct {
	Answer json.RawMessage
	Quotes any // A model that botches its quotes may still have answered.
}

func parseReading(text string, call *judge.Call) (judge.Reply, error) {
	e, err := findEnvelope(text)
	if err != nil {
		return judge.Reply{}, err
	}
	answer, err := call.Template.ParseAnswer(e.Answer)
	if err != nil {
		return judge.Reply{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	quotes, isList := e.Quotes.([]any)
	if !isList {
		quotes = []any{e.Quotes}
	}
	reply := judge.Reply{Answer: answer, Passages: make([]string, len(call.Pages))}
	for i, page := range call.Pages {
		if i < len(quotes) {
			quote, _ := quotes[i].(string)
			reply.Passages[i] = passage(page.Text, quote)
		}
	}
	return reply, nil
}

// passage returns a quote if the page really has it. Passages go on the log as
// evidence, and one that a model made up would be a false record of the source.
func passage(page, quote string) string {
	quote = strings.Trim(strings.Join(strings.Fields(quote), " "), `"“”.… `)
	if !strings.Contains(page, quote) {
		return ""
	}
	return strings.ToValidUTF8(quote[:min(len(quote), record.MaxPassage)], "")
}

func parseJudgment(text string) (judge.Reply, error) {
	e, err := findEnvelope(text)
	if err != nil {
		return judge.Reply{}, err
	}
	switch strings.ToLower(strings.Trim(string(e.Answer), `"`)) {
	case "true", "yes":
		return judge.Reply{Yes: true}, nil
	case "false", "no":
		return judge.Reply{}, nil
	}
	return judge.Reply{}, fmt.Errorf("%w: neither yes nor no", ErrMalformed)
}

// findEnvelope salvages the answer from any prose or code fence around it, but
// never guesses: not from JSON that is broken or stops midway, and not between
// two answers, one of which the model may only be repeating from a page.
func findEnvelope(text string) (envelope, error) {
	text = strings.TrimSpace(text)
	if strings.HasPrefix(text, "<think>") {
		_, text, _ = strings.Cut(text, "</think>")
	}
	var found envelope
	for {
		_, after, more := strings.Cut(text, "{")
		if !more {
			break
		}
		if next := strings.TrimSpace(after); next != "" && next[0] != '"' {
			text = after // a brace in the prose
			continue
		}
		text = text[len(text)-len(after)-1:]
		var e envelope
		decoder := json.NewDecoder(strings.NewReader(text))
		if err := decoder.Decode(&e); err != nil {
			return envelope{}, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		end := decoder.InputOffset()
		if e.Answer == nil {
			e.Answer = json.RawMessage(text[:end]) // Small models often leave the envelope off.
		}
		if found.Answer != nil && string(found.Answer) != string(e.Answer) {
			return envelope{}, fmt.Errorf("%w: more than one answer", ErrMalformed)
		}
		found, text = e, text[end:]
	}
	if found.Answer == nil {
		return envelope{}, fmt.Errorf("%w: no JSON object", ErrMalformed)
	}
	return found, nil
}
