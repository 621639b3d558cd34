package accounts_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (s *stage) oneOff(asked record.OneOff) record.Request {
	asked.Sources = append(asked.Sources, "http://a.example/")
	r := s.request("insurer", record.Ask, "", string(must(asked.Args())))
	r.Subject = record.OneOffContract(record.QuestionFor(r.App, r.Key))
	r.Sign(network, keyOf(r.App))
	return r
}

func TestOneOffsKeepTheirWordsAndLeaveNothingBehind(t *testing.T) {
	const words = "\"'\\ {{ params.sources }} }]\n---\naward: 5 # <&>\t\u2028\u0085\ufeff\x00 港 مرفأ 🌀 @edition @retry_of"
	s := newStage(t)
	kept := func() (rows int) {
		for range s.books.Shelf().From(nil) {
			rows++
		}
		return rows + s.charged() + s.books.InMemory() + len(s.books.Templates())
	}
	before := kept()
	for i := range 100 {
		text := fmt.Sprint(words, i)
		s.want(taken, s.oneOff(record.OneOff{Question: text, Answer: "choice", Choices: []string{"none", text}}))
		ask := s.drain()[0]
		s.books.Enter(ask.Contract)
		s.want(accounts.Invalid, s.request("insurer", record.Cancel, ask.Contract, "{}"))
		s.want(accounts.Invalid, s.request("insurer", record.ChangeAll, "", fmt.Sprintf(`{"contracts": [%q], "filter": {"prefix": "@"}, "cancel": {}}`, ask.Contract)))
		s.want(accounts.Invalid, s.request("insurer", record.Ask, ask.Contract, string(ask.Args)))
		must(s.settleOn(ask, must(ask.Case.Template().ParseAnswer([]byte(`{"value": "None"}`)))))
		s.books.Ended(ask)
		s.books.Closed(ask)
		s.pass(time.Second)
		if got := must(must(s.books.Case(ask)).Brief()).Prompt; got != text {
			t.Fatalf("a model is asked %q", got)
		}
	}
	if after := kept(); after != before {
		t.Errorf("the books keep %d rows, bytes and templates, and had %d", after, before)
	}
}

func TestABadOneOffNamesItsFault(t *testing.T) {
	s := newStage(t)
	for field, asked := range map[string]record.OneOff{
		"question":   {Question: strings.Repeat("x", 4001), Answer: "bool"},
		"answer":     {Question: "x", Answer: "text"},
		"choices[1]": {Question: "x", Answer: "choice", Choices: []string{"a", "A"}},
		"within":     {Question: "x", Answer: "number", Within: "lots"},
		"quorum":     {Question: "x", Answer: "bool", Quorum: 2},
		"ignore":     {Question: "x", Answer: "bool", Ignore: "(("},
		"sources[0]": {Question: "x", Answer: "bool", Sources: []string{"http://b.example/#sha256=12"}},
	} {
		if refusal := s.want(accounts.Invalid, s.oneOff(asked)).Refusal; refusal.Field != field {
			t.Errorf("%s: got %v", field, refusal)
		}
	}
}
