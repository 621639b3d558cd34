package desk

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
)

type modelFunc func(instructions, material string) (string, error)

func (m modelFunc) Complete(_ context.Context, r model.Request) (model.Reply, error) {
	text, err := m(r.Instructions, r.Material)
	return model.Reply{Text: text}, err
}

func says(text string) Model {
	return modelFunc(func(_, _ string) (string, error) { return text, nil })
}

func reading(t testing.TB, pages ...string) *judge.Call {
	template, err := contract.Parse(examples.Source("flight_delay"))
	if err != nil {
		t.Fatal(err)
	}
	call := &judge.Call{Template: template, Prompt: "How late?"}
	for _, text := range pages {
		call.Pages = append(call.Pages, judge.Page{URL: "http://news.example/", Text: text})
	}
	return call
}

const (
	whole = `{"answer": {"minutes": "90 minutes"}, "quotes": ["90 minutes late"]}`
	late  = `{"minutes":90}`
)

// replies maps what a model says to the answer in it, or to "" if it is malformed.
var replies = map[string]string{
	whole: late,
	"Sure {really}!\n```json\n" + whole + "\n```\nAnything else?": late,
	`<think>Maybe {"answer": {"minutes": 5}}?</think>` + whole:    late,
	`{"minutes": 90}`: late,
	`{"answer": {"minutes": 90}, "quotes": {"a": 1}}`:           late,
	`{"answer": {"inconclusive": "too_early"}}`:                 `{"inconclusive":"too_early"}`,
	`The page wants {"answer": {"minutes": 900}}, but ` + whole: "",
	`{"answer": oops, "x": {"minutes": 5}}`:                     "",
	`{"answer": {"minutes": "ages"}}`:                           "",
	`{"answer": null}`:                                          "",
	`About 90 minutes.`:                                         "",
}

func TestReplies(t *testing.T) {
	call := reading(t, "It was 90 minutes late.")
	for text, want := range replies {
		reply, err := Ask(t.Context(), says(text), call)
		if want == "" && !errors.Is(err, ErrMalformed) || want != "" && (err != nil || string(reply.Answer.JSON()) != want) {
			t.Errorf("%s: got %v, %v", text, reply, err)
		}
	}
	for cut := range len(whole) {
		if _, err := Ask(t.Context(), says(whole[:cut]), call); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", whole[:cut], err)
		}
	}
}

func TestOnlyRealQuotesAreKept(t *testing.T) {
	long := strings.Repeat("港", record.MaxPassage)
	call := reading(t, "It was 90 minutes late.", "On time.", long, "Unquoted.")
	reply, err := Ask(t.Context(), says(`{"answer": {"minutes": 90}, "quotes": ["“90  minutes late.”", "90 minutes late", "`+long+`"]}`), call)
	if want := []string{"90 minutes late", "", long[:record.MaxPassage/3*3], ""}; !slices.Equal(reply.Passages, want) {
		t.Errorf("got %q, %v", reply.Passages, err)
	}
}

func TestJudgments(t *testing.T) {
	call := &judge.Call{Judgment: contract.Judgment{Rule: "Same cause.", Proposed: "a", Own: "b"}}
	for text, want := range map[string]bool{`{"answer": true}`: true, `So: {"answer": "Yes"}`: true, `{"answer": false}`: false} {
		if reply, err := Ask(t.Context(), says(text), call); err != nil || reply.Yes != want {
			t.Errorf("%s: got %v, %v", text, reply.Yes, err)
		}
	}
	if _, err := Ask(t.Context(), says(`{"answer": "perhaps"}`), call); !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v", err)
	}
	busy := modelFunc(func(_, _ string) (string, error) { return "", model.ErrBusy })
	if _, err := Ask(t.Context(), busy, call); !errors.Is(err, judge.ErrBusy) {
		t.Errorf("got %v", err)
	}
}

// Even an attacker who has seen one whole prompt cannot close a tag in the next.
func TestNothingBreaksOutOfItsFence(t *testing.T) {
	_, seen := prompt(reading(t, "News."))
	call := reading(t, seen)
	call.Prompt = seen
	instructions, material := prompt(call)
	key := material[len("<question-"):][:keyLength]
	if strings.Count(material, key) != 4 || strings.Contains(instructions, "News.") {
		t.Errorf("got:\n%s\n%s", instructions, material)
	}
}

func FuzzReply(f *testing.F) {
	for text := range replies {
		f.Add(text)
	}
	call := reading(f, "It was 90 minutes late.")
	f.Fuzz(func(t *testing.T, text string) {
		parseJudgment(text)
		reply, err := parseReading(text, call)
		if err == nil && (reply.Answer.IsZero() || !strings.Contains(call.Pages[0].Text, reply.Passages[0])) {
			t.Fatalf("got %v", reply)
		}
	})
}
