package contract

import (
	"fmt"
	"strings"
	"testing"
)

const namedTeam = `name: won
params:
  team: {type: text, max: 8000}
sources:
  - pages: "['https://a.example/', 'https://b.example/', 'https://c.example/']"
    own: '%s'
prompt: Did {{ params.team }} win?
answer: {won: bool}
equivalence: {won: exact}
award: "answer.won ? 100 : 0"
`

func TestALongParamIsNotReadAgainForEachLine(t *testing.T) {
	template, err := Parse(fmt.Appendf(nil, namedTeam, "p"))
	if err != nil {
		t.Fatal(err)
	}
	var team []string
	for i := range 1000 {
		team = append(team, fmt.Sprintf("ä%03d", i))
	}
	bound, err := template.Bind(fmt.Appendf(nil, `{"team": %q}`, strings.Join(team, " ")))
	if err != nil {
		t.Fatal(err)
	}
	asked, err := bound.Ask([]byte("{}"))
	if err != nil {
		t.Fatal(err)
	}
	cues := asked.Cues(nil)
	if !cues.In("Then Ä9990 won") || !cues.In("ae500") || cues.In("ba999 a99") {
		t.Error("the words are not found at the starts of words alone")
	}
	if n := testing.AllocsPerRun(10, func() { cues.In("Contact us") }); n > 100 {
		t.Errorf("a short line takes %.0f allocations", n)
	}
}

func TestASelectorWithARegularExpressionIsRefusedUncompiled(t *testing.T) {
	for _, own := range []string{`p:matches((?i)[B-\x{1e942}])`, `p:not(:\4d atchesOwn(a{999}))`, `p[id#=(a)]`} {
		if _, err := Parse(fmt.Appendf(nil, namedTeam, own)); err == nil || !strings.Contains(err.Error(), "no regular expression") {
			t.Errorf("%s: got %v", own, err)
		}
	}
}
