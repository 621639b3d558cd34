package contract

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// A vote that has not been through its packed form has no majority, and so is ranked in full.
func TestAMajorityGivesTheRulingThatRankingWould(t *testing.T) {
	random, dawn := rand.New(rand.NewPCG(5, 6)), time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	moment := func() time.Time { return dawn.Add(time.Duration(random.IntN(6)) * time.Hour) }
	span := func(hours time.Duration) string {
		from := moment().Add(-hours * time.Hour / 2)
		return fmt.Sprintf(`{"at_least":%q,"at_most":%q}`, from.Format(time.RFC3339), from.Add(hours*time.Hour).Format(time.RFC3339))
	}
	shortcuts := map[bool]int{} // by whether it is an appeal
	for _, more := range []string{"risk: 1e-9", "pays: once", "combine: {n: largest}", "too_early_if: answer.n == 3", "quorum: 1", "quorum: 4", "primary: '\"http://a.example\"'"} {
		template := must(Parse(edited(`sources: '["http://a.example", "http://b.example", "http://c.example", "http://d.example", "http://e.example"]'`,
			"params: {over: int, sum: int, each: int}", "answer: {n: int, late: bool, began: time}", "equivalence: {n: {within: 2}, late: exact, began: {within: 3h}}",
			"incident: {began: began, within: 12h}", "pays: once_per_incident", "award: 'answer.n > params.over ? params.sum + params.each * answer.n : 0'", more)))
		for range 1000 {
			terms := func() *Terms {
				return must(template.Bind(fmt.Appendf(nil, `{"over":%d,"sum":%d,"each":%d}`, random.IntN(5), 5*random.IntN(3), random.IntN(3)-1)))
			}
			cover := Cover{{From: moment().Add(-time.Duration(3+random.IntN(2)*200) * time.Hour), Terms: terms()}}
			if random.IntN(3) == 0 {
				cover[0].Until = moment()
				cover = append(cover, Period{From: cover[0].Until, Terms: terms()})
			}
			c := must(cover.Ask(nil, moment().Add(time.Duration(2+random.IntN(2)*200)*time.Hour)))
			statement := func() Answer {
				n := []string{"1", "2", "3", "4", "5", "3", "4", `{"over":2}`, `{"at_least":3,"at_most":4}`, `{"over":2,"under":5}`}[random.IntN(10)]
				began := []string{span(4), span(24), span(100), fmt.Sprintf("%q", moment().Add(300*time.Hour).Format(time.RFC3339)), fmt.Sprintf("%q", moment().Format(time.RFC3339))}
				return c.answer(fmt.Sprintf(`{"n":%s,"late":%v,"began":%s}`, n, random.IntN(8) == 0, began[min(random.IntN(12), len(began)-1)]))
			}
			fresh, most := Vote{}, Saying(statement())
			for range 5 {
				voices := []Voice{{}, {Kind: Unheard}, {Kind: Unclear}, Saying(most.Statements[0], statement()), Saying(statement()), Saying(statement()), most}
				fresh.Voices = append(fresh.Voices, voices[min(random.IntN(18), len(voices)-1)])
			}
			unpacked := must(template.UnpackVote(template.PackVote(fresh)))
			old, _ := c.RuleVote(c.VoteOf(statement()), nil, true)
			old.Refuted = random.IntN(4) == 0
			for _, old := range []*Ruled{nil, &old} {
				for _, patient := range []bool{true, false} {
					if got, want := fmt.Sprint(c.RuleVote(unpacked, old, patient)), fmt.Sprint(c.RuleVote(fresh, old, patient)); got != want {
						t.Fatalf("with %s, %v against %v:\n got %s\nwant %s", more, fresh.Voices, old, got, want)
					}
				}
				if c.rankByMajority(unpacked, must(c.panel()), old, anyTerms, new(ranked)) {
					shortcuts[old != nil]++
				}
			}
		}
	}
	if shortcuts[false] < 750 || shortcuts[true] < 250 {
		t.Errorf("too few votes had a majority, in first hearings and in appeals: %v", shortcuts)
	}
}
