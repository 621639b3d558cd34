package accounts_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (s *stage) oneOff(asked record.OneOff) record.Request {
	if asked.Sources == nil {
		asked.Sources = []string{"http://a.example/"}
	}
	r := s.request("insurer", record.Ask, "", string(must(asked.Args())))
	r.Subject = record.OneOffContract(record.QuestionFor(r.App, r.Key))
	r.Sign(network, keyOf(r.App))
	return r
}

func TestOneOffsKeepTheirWordsAndLeaveNothingBehind(t *testing.T) {
	const words = "\"'\\ {{ params.sources }} }]\n---\naward: 5 # <&>\t\u2028\u0085\ufeff\x00 港 مرفأ 🌀 @edition"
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

func TestAOneOffIsNoPolicyAndHasNoTemplateForOthers(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.want(taken, s.oneOff(record.OneOff{Question: "x", Answer: "bool"}))
	ask := s.drain()[0]
	form := s.books.Contract(ask.Contract).Template
	s.want(accounts.Invalid, s.request("insurer", record.Ask, ask.Contract, string(ask.Args)))
	s.want(accounts.NotFound, s.request("insurer", record.Cancel, ask.Contract, "{}"))
	s.want(accounts.NotFound, s.request("insurer", record.ChangeAll, "", fmt.Sprintf(`{"contracts": [%q], "filter": {"prefix": "@"}, "cancel": {}}`, ask.Contract)))
	s.want(accounts.NotFound, s.request("insurer", record.Create, form, `[{"id": "q", "params": {}}]`))
	s.want(accounts.NotFound, s.request("insurer", record.Retire, form, ""))
	s.want(accounts.NotFound, s.request("insurer", record.Move, "p", fmt.Sprintf(`{"template": %q}`, form)))
	if ids := idsOf(s.books.Contracts("")); slices.Contains(ids, ask.Contract) {
		t.Errorf("the policies are %q", ids)
	}
}

func TestEachOfAOneOffsSourcesIsReadWithItsOwnPin(t *testing.T) {
	s := newStage(t)
	for _, c := range [][2]int{{1, 1}, {7, 7}, {7, record.MaxSources}} {
		pinned, sources := c[0], c[1]
		asked, want := record.OneOff{Question: "x", Answer: "bool", Own: "div.story"}, map[string]string{}
		for i := range sources {
			address, digest := fmt.Sprintf("http://site%d.example/work", i/2), fmt.Sprintf("%064x", 0xabc+i)
			address += strings.Repeat("/2", i%2)
			if i < pinned {
				mark := []string{"#sha256=", "#page=2&sha256=", "#top#SHA-256:"}[i%3]
				asked.Sources, want[address] = append(asked.Sources, address+mark+strings.ToUpper(digest)), digest
			} else {
				asked.Sources, want[address] = append(asked.Sources, address), ""
			}
		}
		s.want(taken, s.oneOff(asked))
		brief := must(s.drain()[0].Case.Brief())
		for i := range sources {
			r := brief.Request(i)
			if digest, isNamed := want[r.URL]; !isNamed || r.SHA256 != digest || r.Own != asked.Own {
				t.Errorf("with %d pins, a validator fetches %+v", pinned, r)
			}
		}
		s.pass(time.Minute)
	}
}

func TestABadOneOffNamesItsFault(t *testing.T) {
	s := newStage(t)
	pin := "#sha256=" + strings.Repeat("a", 64)
	for field, asked := range map[string]record.OneOff{
		"question":      {Question: strings.Repeat("x", 4001), Answer: "bool"},
		"answer":        {Question: "x", Answer: "text"},
		"choices[1]":    {Question: "x", Answer: "choice", Choices: []string{"a", "A"}},
		"within":        {Question: "x", Answer: "number", Within: "lots"},
		"quorum":        {Question: "x", Answer: "bool", Quorum: 2},
		"ignore":        {Question: "x", Answer: "bool", Ignore: "(("},
		"reads":         {Question: "x", Answer: "bool", Reads: "minds"},
		"appeal_window": {Question: "x", Answer: "bool", AppealWindow: "soon"},
		"patience":      {Question: "x", Answer: "bool", Patience: "900d"},
		"appellants":    {Question: "x", Answer: "bool", Appellants: []string{"a b"}},
		"sources":       {Question: "x", Answer: "bool", Sources: []string{"b.example" + pin}},
		"sources[0]":    {Question: "x", Answer: "bool", Sources: []string{"http://b.example/#sha256=12"}},
		"sources[1]":    {Question: "x", Answer: "bool", Sources: []string{"http://b.example/" + pin, "http://b.example/"}},
		"sources[2]":    {Question: "x", Answer: "bool", Sources: []string{"http://a.example/", "http://b.example/", "http://c.example/#sha512=ab"}},
	} {
		r := s.oneOff(asked)
		if vetted := s.books.Vet(&r, s); vetted == nil || vetted.Field != field {
			t.Errorf("%s: a node foresees %v", field, vetted)
		}
		if refusal := s.want(accounts.Invalid, r).Refusal; refusal.Field != field {
			t.Errorf("%s: got %v", field, refusal)
		}
		s.pass(time.Minute)
	}
}

func TestAFormHasOneTemplateWhileThatIsInUse(t *testing.T) {
	s := newStage(t)
	s.want(taken, s.oneOff(record.OneOff{Question: "x", Answer: "number", Unit: "first"}))
	first := s.drain()[0]
	for i := range 100 {
		s.want(taken, s.oneOff(record.OneOff{Question: "x", Answer: "number", Unit: fmt.Sprint("unit ", i)}))
		s.drain()
		s.pass(time.Second)
	}
	runtime.GC()
	if must(s.books.Case(first)).Template() != first.Case.Template() {
		t.Error("it was parsed again")
	}
}
