package contract

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/examples"
)

// FuzzParse checks that no template panics, and that two nodes treat it alike.
func FuzzParse(f *testing.F) {
	f.Add(edited(), []byte("{"+sites+"}"), []byte(`{"n":7}`))
	for _, name := range examples.Names {
		f.Add(examples.Source(name), paramsOf(name), []byte(exampleAnswers[name][0]))
	}
	for _, r := range refusals {
		f.Add(edited(r.edit), []byte("{"+sites+"}"), []byte(`{"n":7}`))
	}
	node := func(source, params, doc []byte) (string, error) {
		template, err := newMemory(slotsForATemplate).parse(source) // Not Parse, which would hide a panic.
		if err != nil {
			return "", err
		}
		Lint(template)
		terms, err := template.Bind(params)
		if err != nil {
			return "", err
		}
		c, err := terms.Ask(nil)
		if err != nil {
			return "", err
		}
		a, err := template.ParseAnswer(doc)
		if err != nil {
			return "", err
		}
		return runThrough(c, a)
	}
	f.Fuzz(func(t *testing.T, source, params, doc []byte) {
		if one, other := fmt.Sprint(node(source, params, doc)), fmt.Sprint(node(source, params, doc)); one != other {
			t.Fatalf("one node got %s\nand another %s", one, other)
		}
	})
}

// FuzzParseAnswer checks that what a leader parses, every voter parses alike.
func FuzzParseAnswer(f *testing.F) {
	var cases []*Case
	for _, name := range examples.Names {
		cases = append(cases, exampleCase(name))
		f.Add([]byte(exampleAnswers[name][0]))
	}
	f.Add([]byte(`{"Closed":"yes","hours":"1,440 min","summary":"\ud800\n","x":[{}],"inconclusive":false}`))
	for _, abridged := range []string{`[true,53,null]`, `[81]`, `[]`, `[null]`, `[ "storm" , 2 ]`, `[[1],{}]`, `{"inconclusive":"too_early"}`} {
		f.Add([]byte(abridged))
	}
	f.Fuzz(func(t *testing.T, doc []byte) {
		for _, c := range cases {
			a, err := c.Template().ParseAbridged(doc) // which reads all that ParseAnswer does
			if err != nil {
				continue
			}
			checkWords(t, c.Template(), a)
			if logged := c.Template().Abridge(a.JSON()); must(c.Template().ParseAbridged(logged)).String() != a.String() {
				t.Fatalf("%s was abridged to %s", a, logged)
			}
			again := c.answer(a.String())
			if again.String() != a.String() || !json.Valid(a.JSON()) || len(a.JSON()) > MaxAnswer {
				t.Fatalf("%s became %s", a, again)
			}
			if cmp := must(c.Differs(a, again)); cmp != "" || c.Judgments(a, again) != nil {
				t.Fatalf("%s differs from itself: %+v", a, cmp)
			}
		}
	})
}

// FuzzAsk checks that args are read as encoding/json reads them, and always make a brief.
func FuzzAsk(f *testing.F) {
	terms := exampleCase("port_closure").terms()
	f.Add([]byte(`{"incident":"storm-7","detail":"berth\u002d4"}`))
	f.Fuzz(func(t *testing.T, args []byte) {
		c, err := terms.Ask(args)
		if err != nil {
			return
		}
		must(c.Brief())
		var want struct{ Incident *string }
		_ = json.Unmarshal(args, &want) // Empty args are not JSON, and name no incident.
		if want.Incident != nil && !strings.Contains(must(c.Brief()).Prompt, *want.Incident) {
			t.Fatalf("the prompt does not name %q", *want.Incident)
		}
	})
}
