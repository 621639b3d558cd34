package contract

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
)

// One application gets half of the hall's time, and must be able to ask 5,000 ordinary questions a second.
func TestOrdinaryTemplatesAreCheap(t *testing.T) {
	for _, name := range examples.Names {
		template, err := Parse(examples.Source(name))
		if err != nil {
			t.Fatal(err)
		}
		t.Log(name, template.Work)
		if w := template.Work; w.Question > 100*time.Microsecond || w.Policy > 20*time.Microsecond {
			t.Errorf("%s is priced at %+v", name, w)
		}
	}
}

func TestCheapExpressionsCannotAddUpToACostlyTemplate(t *testing.T) {
	list := "[" + strings.Repeat("1,", 44) + "1]"
	source := "name: x\nsources: '[\"http://a.example\"]'\nprompt: p\nanswer: {a: bool}\nequivalence: {a: exact}\naward: '0'\nrequire:\n"
	for i := range 60 {
		source += fmt.Sprintf("  r%d: '%[2]s.all(a, %[2]s.all(b, a + b > 0))'\n", i, list)
	}
	if _, err := Parse([]byte(source)); err == nil || !strings.Contains(err.Error(), "makes the template as a whole cost too much") {
		t.Errorf("got %.200v", err)
	}
}

func TestWhatRunsForEveryVoteIsChargedForEveryVote(t *testing.T) {
	const loop = "size(params.ns.filter(n, n > 1))"
	once, often := must(Parse(edited("prompt: '{{ "+loop+" }}'"))), must(Parse(edited("award: "+loop)))
	if often.Work.Question < 100*once.Work.Question {
		t.Errorf("an award is priced at %v, and a prompt at %v", often.Work.Question, once.Work.Question)
	}
	if _, err := Parse(edited("equivalence: {n: {predicate: '" + loop + " > own'}, aside: unchecked}")); err == nil {
		t.Error("a costly predicate is accepted")
	}
}

// CEL counts each of these as one step, and each reads the whole text.
func TestReadingALongTextHasItsPrice(t *testing.T) {
	for _, call := range []string{"size(params.s)", "params.s.size()", "int(params.s)", "double(params.s)"} {
		template, err := Parse([]byte(`{name: x, params: {s: {type: text, max: 2000}}, sources: '["http://a.example"]', prompt: p, ` +
			`answer: {a: bool}, equivalence: {a: exact}, award: '0', require: {r: '[1,2,3,4,5,6,7,8,9,10].all(a, ` + call + ` > a)'}}`))
		if err != nil {
			t.Fatal(err)
		}
		if template.Work.Policy < 80_000/scannedPerStep*stepTime {
			t.Errorf("%s is priced at %v", call, template.Work.Policy)
		}
	}
}

func FuzzBind(f *testing.F) {
	template, err := Parse(examples.Source("flight_delay"))
	if err != nil {
		f.Fatal(err)
	}
	f.Add([]byte(`{"sites":["http://a.example","http://b.example"],"place":"x","cover":9,"tiers":[{"minutes":60,"payout":1}]}`))
	f.Fuzz(func(t *testing.T, params []byte) {
		terms, err := template.Bind(params)
		if err != nil {
			return
		}
		if _, err := template.Rebind(params); err != nil {
			t.Fatalf("a policy could be made, but not restored: %v", err)
		}
		_, _ = terms.InitialState()
		if c, err := terms.Ask([]byte("{}")); err == nil {
			_, _ = c.Brief()
		}
	})
}

// A policy's state is read for each outcome, and a number such as 5e-324 takes about 10 µs.
func TestAStateThatCanHoldManyNumbersAddsToThePrice(t *testing.T) {
	price := func(of string) time.Duration {
		source := "name: x\nsources: '[\"http://a.example\"]'\nprompt: p\nanswer: {a: bool}\nequivalence: {a: exact}\naward: '0'\npays: every_time\n"
		return must(Parse([]byte(source + "state: {s: {type: list, of: " + of + ", max: 200, initial: '[]'}}\nsettle: {state: {s: state.s}}\n"))).Work.Question
	}
	if more := price("number") - price("int"); more < 190*10*time.Microsecond {
		t.Errorf("200 numbers are priced at %v", more)
	}
}
