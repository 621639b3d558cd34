package contract

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// Each vote is ruled on for many policies, once with all that it remembers and once afresh.
func TestARememberedRankingIsTheOneThatWouldBeWorkedOut(t *testing.T) {
	random, dawn := rand.New(rand.NewPCG(3, 4)), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	moment := func() time.Time { return dawn.Add(time.Duration(random.IntN(5)) * time.Hour) }
	for _, more := range []string{"risk: 1e-9", "pays: once", "combine: {n: largest}", "too_early_if: answer.n == 3", "quorum: 1"} {
		template := must(Parse(edited(`sources: '["http://a.example", "http://b.example", "http://c.example"]'`, "params: {over: int, sum: int, each: int}",
			"answer: {n: int, began: time}", "equivalence: {n: {within: 2}, began: {within: 3h}}", "incident: {began: began, within: 12h}", "pays: once_per_incident",
			"award: 'answer.n > params.over ? params.sum + params.each * answer.n : 0'", more)))
		cases := make([]*Case, 60)
		for i := range cases {
			terms := func() *Terms {
				return must(template.Bind(fmt.Appendf(nil, `{"over":%d,"sum":%d,"each":%d}`, random.IntN(5), 5*random.IntN(3), random.IntN(3)-1)))
			}
			cover := Cover{{From: moment().Add(-3 * time.Hour), Terms: terms()}}
			if i%3 == 0 {
				cover[0].Until = cover[0].From.Add(2 * time.Hour)
				cover = append(cover, Period{From: cover[0].Until, Terms: terms()})
			}
			if i%2 == 1 {
				cover = cases[i-1].cover
			}
			cases[i] = must(cover.Ask(nil, moment().Add(2*time.Hour)))
		}
		statement := func() Answer {
			n := []string{"1", "2", "3", "4", "5", `{"over":2}`}[random.IntN(6)]
			return cases[0].answer(fmt.Sprintf(`{"n":%s,"began":%q}`, n, moment().Format(time.RFC3339)))
		}
		for range 150 {
			var fresh Vote
			for range 3 {
				voices := []Voice{{}, {Kind: Unheard}, {Kind: Unclear}, Saying(statement(), statement()), Saying(statement())}
				fresh.Voices = append(fresh.Voices, voices[min(random.IntN(12), len(voices)-1)])
			}
			ruleAll(t, cases, fresh)
		}
	}
}

// A liar's vote may have any number of sites. Each order gets a template that remembers nothing, as on a node that has just started.
func TestAVoteWithOtherSitesSharesNoRankingWithATrueOne(t *testing.T) {
	for _, order := range [][]int{{2, 3, 4}, {3, 4, 2}, {4, 2, 3}} {
		template := must(Parse(edited(`sources: '["http://a.example", "http://b.example", "http://c.example"]'`, "params: {over: int}",
			"answer: {n: int}", "equivalence: {n: exact}", "award: 'answer.n > params.over ? 100 : 0'")))
		c := must(must(template.Bind([]byte(`{"over":1}`))).Ask(nil))
		said := Saying(c.answer(`{"n":5}`))
		for _, sites := range order {
			ruleAll(t, []*Case{c}, Vote{Voices: append(make([]Voice, sites-2), said, said)})
		}
	}
}

func ruleAll(t *testing.T, cases []*Case, fresh Vote) {
	template := cases[0].template
	unpacked := must(template.UnpackVote(template.PackVote(fresh)))
	for _, patient := range []bool{true, false} {
		var last string
		for i, c := range cases {
			got, want := fmt.Sprint(c.RuleVote(unpacked, nil, patient)), fmt.Sprint(c.RuleVote(fresh, nil, patient))
			if got != want {
				t.Fatalf("%v: got %s, want %s", fresh.Voices, got, want)
			}
			if i > 0 && c.RulesLike(cases[i-1]) && c.Follows(fresh) && cases[i-1].Follows(fresh) && got != last {
				t.Fatalf("%v: two that rule alike give %s and %s", fresh.Voices, last, got)
			}
			last = got
		}
	}
}

func TestACanonicalTimeIsReadAsAnyOtherIs(t *testing.T) {
	for _, text := range []string{"2027-01-31T18:00:09Z", "2000-01-01T00:00:00Z", "2999-12-31T23:59:59Z", "2027-02-30T00:00:00Z", "2027-01-31T24:00:01Z"} {
		got, ok := canonicalTime(appendText(nil, text))
		if want, _, err := notation.Order("").Time(text); !got.Equal(want) || ok != (err == nil) {
			t.Errorf("%s is read as %v", text, got)
		}
	}
}
