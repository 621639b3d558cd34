package contract

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/examples"
)

func caseWithUpdate(update, pay string) *Case {
	source := fmt.Sprintf(`name: counted
params: {cover: int}
sources: '["http://a.example/"]'
prompt: For how many hours?
answer: {hours: int}
equivalence: {hours: exact}
award: "answer.hours > 48 ? 1000 : 0"
pays: once
limit: params.cover
state: {count: {type: int, initial: 0}}
settle: {pay: %q, state: {count: %q}}`, pay, update)
	return must(must(must(Parse([]byte(source))).Bind([]byte(`{"cover":5}`))).Ask(nil))
}

func TestWhichDenialsBind(t *testing.T) {
	for _, name := range examples.All {
		if got := must(Parse(examples.Source(name))).DenialBinds; got != strings.HasSuffix(name, "_market") {
			t.Errorf("%s: %v", name, got)
		}
	}
	for _, row := range []struct {
		update, pay string
		binds       bool
	}{
		{"state.count + 1", "award", true},
		{"params.cover", "award", true},
		{"state.count > 0 ? 9 : paid", "award", true}, // only once it has paid
		{"params.cover - paid", "state.count > 0 ? 0 : award", true},
		{"params.cover - paid", "award", false},
		{"state.count + (award > 0 && answer.hours > 99 ? 1 : 0)", "award", false},
	} {
		c := caseWithUpdate(row.update, row.pay)
		for answer, want := range map[Answer]bool{c.answer(`{"hours":3}`): row.binds, NothingReported: false, SourcesConflict: false, {}: false} {
			if got := c.Binds(must(c.RuleVote(c.VoteOf(answer), nil, true))); got != want {
				t.Errorf("%s, on %v: %v", row.update, answer, got)
			}
		}
	}
}

func TestADenialThatDoesNotBindChangesNoState(t *testing.T) {
	random := rand.New(rand.NewPCG(13, 0))
	grammar := map[rune][]string{
		'N': {"state.count", "state.count", "paid", "award", "0", "1", "(N + N)", "(N - N)", "(B ? N : N)", "(B ? N : state.count)"},
		'B': {"true", "false", "paid > 0", "0 < award", "paid == 0", "state.count > 1", "N >= N", "N <= N", "N != N", "(B && B)", "(B || B)"},
	}
	var expand func(form string, depth int) string
	expand = func(form string, depth int) (text string) {
		for _, r := range form {
			switch forms := grammar[r]; {
			case forms == nil:
				text += string(r)
			case depth == 0:
				text += anyOf(random, forms[:6]...)
			default:
				text += expand(anyOf(random, forms...), depth-1)
			}
		}
		return text
	}
	harmless := 0
	for range 600 {
		update := expand(anyOf(random, grammar['N'][6:]...), 2)
		c := caseWithUpdate(update, "award")
		if c.template.DenialBinds {
			continue
		}
		harmless++
		for count := -1; count < 3; count++ {
			state := fmt.Sprintf(`{"count":%d}`, count)
			if next, _, err := c.Settle([]byte(state), c.answer(`{"hours":3}`), 0); err != nil || string(next) != state {
				t.Errorf("%s makes %s of %s: %v", update, next, state, err)
			}
		}
	}
	if harmless < 50 {
		t.Errorf("only %d were taken for harmless", harmless)
	}
}
