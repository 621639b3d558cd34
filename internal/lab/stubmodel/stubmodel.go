// Package stubmodel is a stub model for templates that the simulated world does not
// know. It sees only a validator's prompt, and reads as a hurried person would:
// for each field of the answer it finds the statement that shares most words
// with the field's name and description, and takes the value from there.
//
// It understands nothing. It shows that a template runs, and how its rules treat
// the small differences between readers; only real models show whether its
// question is clear.
package stubmodel

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/tallyhall/tallyhall/internal/model"
)

// A Model is one reader. Those with different numbers have different habits.
type Model int

// Habits, each of which some real models have.
func (m Model) prefersLast() bool { return m%3 == 1 } // of two statements that fit equally well
func (m Model) rounds() bool      { return m%4 == 2 }
func (m Model) isWordy() bool     { return m%2 == 1 } // "yes" and "about 53"

var errPrompt = errors.New("the stub models understand only a validator's prompts")

// Complete is [Model.Answer] in the manner of a provider, which counts four bytes as a token.
func (m Model) Complete(_ context.Context, r model.Request) (model.Reply, error) {
	text, err := m.Answer(r.Instructions, r.Material)
	return model.Reply{Text: text, Tokens: model.Tokens{Input: (len(r.Instructions) + len(r.Material)) / 4, Output: len(text) / 4}}, err
}

// Answer answers a validator's prompt.
func (m Model) Answer(instructions, material string) (string, error) {
	parts := unfence(material)
	switch {
	case len(parts["page"]) > 0 && len(parts["question"]) == 1:
		answer, err := schemaOf(instructions)
		if err != nil {
			return "", errPrompt
		}
		if answer.isOneOff() {
			page := parts["page"][0]
			if strings.Contains(strings.Join(parts["note"], ""), "beside an article") {
				page = corrections(page)
			}
			value, quote := answerOneOff(answer.Properties["value"], parts["question"][0], page)
			text, err := json.Marshal(map[string]any{"answer": value, "quote": quote})
			return string(text), err
		}
		return m.read(answer, parts["question"][0], parts["page"])
	case len(parts["first"]) == 1 && len(parts["second"]) == 1:
		return fmt.Sprintf(`{"answer": %t}`, alike(parts["first"][0], parts["second"][0])), nil
	case len(parts["text"]) == 1: // All that a stub knows of criteria is that an empty text meets none.
		return fmt.Sprintf(`{"answer": %t}`, strings.TrimSpace(parts["text"][0]) != ""), nil
	}
	return "", errPrompt
}

func schemaOf(instructions string) (answer field, err error) {
	err = json.Unmarshal([]byte(instructions[strings.LastIndexByte(instructions, '\n')+1:]), &answer)
	return answer, err
}

// alike reports whether two texts share at least half of the shorter one's words.
func alike(a, b string) bool {
	x, y := wordsOf(a), wordsOf(b)
	return x.negated() == y.negated() && 2*x.shared(y) >= max(1, min(len(x), len(y)))
}

// unfence takes apart material of the form <name-KEY>…</name-KEY>, a tag to a line.
func unfence(material string) map[string][]string {
	parts := map[string][]string{}
	for {
		opening, rest, _ := strings.Cut(material, "\n")
		tag := strings.TrimPrefix(opening, "<")
		inside, after, closed := strings.Cut(rest, "\n</"+tag+"\n")
		if !closed {
			return parts
		}
		name, _, _ := strings.Cut(tag, "-")
		parts[name], material = append(parts[name], inside), after
	}
}

// read gives the answer that most of the pages give, or else the first page's.
func (m Model) read(answer field, question string, pages []string) (string, error) {
	var reply struct {
		Answer json.RawMessage `json:"answer"`
		Quotes []string        `json:"quotes"`
	}
	support := map[string]int{}
	for _, page := range pages {
		r := reading{Model: m, question: question, asked: wordsOf(question), statements: statementsOf(page)}
		value, quote, found := r.object(answer)
		if !found {
			value, quote = map[string]string{"inconclusive": "too_early"}, ""
		}
		said, err := json.Marshal(value)
		if err != nil {
			return "", err
		}
		if support[string(said)]++; support[string(said)] > support[string(reply.Answer)] || reply.Answer == nil {
			reply.Answer = said
		}
		reply.Quotes = append(reply.Quotes, quote)
	}
	text, err := json.Marshal(reply)
	return string(text), err
}

func (m Model) sayBool(b bool) any {
	if m.isWordy() {
		return map[bool]string{true: "yes", false: "no"}[b]
	}
	return b
}

func (m Model) sayNumber(n float64, whole bool) any {
	if whole || m.rounds() {
		n = math.Round(n)
	}
	if m.isWordy() && n < 1e15 {
		return "about " + strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%.6f", n), "0"), ".")
	}
	return n
}
