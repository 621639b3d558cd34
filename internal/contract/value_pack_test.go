package contract

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/examples"
)

func everyKind() *Case {
	return editedCase(`answer: {ok: bool, n: int, x: {type: number, only_if: ok}, when: {type: time, only_if: ok}, on: date, took: duration, name: {type: text, min: 3}, `+
		`why: text, aside: text, parts: {type: list, of: {type: object, fields: {a: {type: choice, of: [p, q]}, b: {type: int, default: 1}}}}}`,
		"equivalence: {ok: exact, n: exact, x: {within: 1}, when: {within: 1h}, on: {within: 1d}, took: exact, name: normalised, why: {principle: P}, aside: unchecked, parts: exact}",
		"award: 1")
}

const everyValue = `{"ok":true,"n":"over 4","x":0.12345,"when":"2027-01-05 09:00+01:00","on":"5 January 2027","took":"2 days","name":"A.!","why":"Fire!","aside":"Hm","parts":[{"a":"q"},{"a":"p","b":2}]}`

func TestAnAnswerSurvivesAVoteAndAResult(t *testing.T) {
	c := everyKind()
	template, own := c.Template(), c.answer(everyValue)
	vote := must(template.Unpack(template.Pack(own)))
	const want = `{"n":{"over":4},"name":"a","ok":true,"on":"2027-01-05","parts":[{"a":"q"},{"a":"p","b":2}],"took":"48h0m0s","when":"2027-01-05T08:00:00Z","why":"Fire!","x":0.12345}`
	if vote.String() != want || !c.Alike(own, vote) {
		t.Errorf("got %s", vote)
	}
	reworded, bare := template.Reworded(vote, template.Abridge(own.JSON())), template.WithoutText(vote)
	if !bytes.Contains(reworded.JSON(), []byte(`"aside":"Hm"`)) || bytes.Contains(bare.JSON(), []byte("why")) || template.Reworded(vote, []byte("[1]")) != vote {
		t.Errorf("reworded %s, and without text %s", reworded, bare)
	}
	for _, a := range []Answer{own, vote, reworded, bare, TooEarly, NothingReported} {
		again, err := template.ParseResult(a.JSON())
		if err != nil || again.String() != a.String() || !bytes.Equal(template.Pack(must(template.Unpack(template.Pack(a)))), template.Pack(a)) {
			t.Errorf("%s became %s, %v", a, again, err)
		}
	}
}

// checkWords holds an answer's words to giving a result all that the whole answer would.
func checkWords(t *testing.T, template *Template, a Answer) {
	t.Helper()
	resultOf := func(wording []byte) string {
		result := template.Reworded(template.WithoutText(must(template.Unpack(template.Pack(a)))), wording)
		if text, err := template.ParseAbridged(wording); err == nil && template.HasText(text) {
			result, _ = template.WithTextOf(result, text)
		}
		return result.String()
	}
	if got, want := resultOf(template.Words(a.JSON())), resultOf(a.JSON()); got != want {
		t.Errorf("the words %s give %s, and the whole answer %s", template.Words(a.JSON()), got, want)
	}
}

func TestWordsAreAllThatAVoteLacksAndNoMore(t *testing.T) {
	every := everyKind()
	checkWords(t, every.Template(), every.answer(everyValue))
	for name, answers := range exampleAnswers {
		c := exampleCase(name)
		for _, answer := range answers {
			checkWords(t, c.Template(), c.answer(answer))
		}
	}
	for name, texts := range map[string]int{"flight_delay": 0, "port_closure": 1, "outage_cause": 1} {
		c := exampleCase(name)
		var values []string
		words := c.Template().Words(c.answer(exampleAnswers[name][0]).JSON())
		if err := json.Unmarshal([]byte("["+string(words)+"]"), &values); err != nil || len(values) != texts {
			t.Errorf("%s has the words %s", name, words)
		}
	}
}

func TestOrdinaryVotesAreSmall(t *testing.T) {
	for _, name := range []string{"port_closure", "flight_delay"} {
		c := exampleCase(name)
		if packed := c.Template().Pack(c.answer(exampleAnswers[name][0])); len(packed) > 14 {
			t.Errorf("%s takes %d bytes", name, len(packed))
		}
	}
}

// FuzzUnpack checks that whatever a liar gets accepted as a vote can be ruled on, and can be a result.
func FuzzUnpack(f *testing.F) {
	cases := []*Case{everyKind()}
	f.Add(cases[0].Template().Pack(cases[0].answer(everyValue)))
	for _, name := range examples.Names {
		c := exampleCase(name)
		cases = append(cases, c)
		f.Add(c.Template().Pack(c.answer(exampleAnswers[name][0])))
	}
	f.Fuzz(func(t *testing.T, vote []byte) {
		for _, c := range cases {
			template := c.Template()
			a, err := template.Unpack(vote)
			if err != nil {
				continue
			}
			must(c.Rule(a))
			template.Ranges([]Answer{a})
			if again := must(template.ParseResult(a.JSON())); !bytes.Equal(template.Pack(again), vote) || !c.Alike(a, again) {
				t.Fatalf("%s became %s", a, again)
			}
		}
	})
}

func TestAMinorityCannotMoveTheMedianAwayFromAllTheRest(t *testing.T) {
	c := editedCase("answer: {ok: bool, x: number, y: number, z: number}", "equivalence: {ok: exact, x: {within: 2}, y: {within: 2}, z: {within: 2}}", "award: 1")
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(ok bool, from, width float64) Answer {
		value := func() float64 { return from + width*float64(random.IntN(3))/2 }
		return c.answer(fmt.Sprintf(`{"ok":%t,"x":%g,"y":%g,"z":%g}`, ok, value(), value(), value()))
	}
	for range 3000 {
		var answers []Answer
		for range 4 {
			answers = append(answers, draw(random.IntN(9) > 0, -1.9, 3.8))
		}
		for range 5 {
			answers = append(answers, draw(true, 0, 2))
		}
		median := answers[c.Median(answers, nil)]
		if !slices.ContainsFunc(answers[4:], func(honest Answer) bool { return c.Alike(median, honest) }) {
			t.Fatalf("%s is the median of %s", median, answers)
		}
	}
}

func TestMedianAndRanges(t *testing.T) {
	c := editedCase("equivalence: {n: {within: 2}, aside: unchecked}")
	answers := []Answer{TooEarly, c.answer(`{"n":54}`), c.answer(`{"n":900}`), c.answer(`{"n":52}`), c.answer(`{"n":53}`)}
	for want, weights := range map[int][]int{0: {9, 1, 1, 1, 1}, 1: {1, 9, 3, 1, 1}, 4: {2, 2, 2, 3, 3}} {
		if got := c.Median(answers, weights); got != want {
			t.Errorf("%v: got %d, want %d", weights, got, want)
		}
	}
	if got := c.Template().Ranges(answers); string(got) != `{"n":{"max":900,"min":52}}` || c.Template().Ranges(answers[:1]) != nil {
		t.Errorf("got %s", got)
	}
}
