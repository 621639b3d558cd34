package check

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// rule writes a ruling on a claim, whose loss is taken to have begun at any time from some moment to that claim's asking.
func rule(i int, claim *certificate.Question, from time.Time) *story {
	s, asked := ask(i), time.UnixMilli(claim.Asked.Unix).UTC()
	answer := fmt.Appendf(nil, `{"closed":true,"began":%q,"hours":53}`, asked.Add(-time.Hour).Format(time.RFC3339))
	s.Submission.Args = fmt.Appendf(nil, `{"@ruling":{"claim":%q,"asked_at":%q,"answer":%s}}`, claim.ID, asked.Format(time.RFC3339), answer)
	s.Limits.Sure = true
	given := must(must(grounds.Case(s.Question)).RuleGiven(answer, contract.Span{First: from.Unix(), Last: asked.Unix()}))
	s.Conclude(certificate.AdjustedRound(given, s.now(), 0))
	return s
}

func TestARulingIsHeldAgainstItsClaim(t *testing.T) {
	split := func() *certificate.Question { return ask(0).hear(halves).undetermined(certificate.Disagreement, 0) }
	denied := func() *certificate.Question { return ask(0).hear(all(closure(0, 20))).accept(1).final(0) }
	for name, c := range map[string]struct {
		records func() []*certificate.Question
		want    Rule
	}{
		"a true one": {func() []*certificate.Question {
			return []*certificate.Question{split(), rule(1, split(), coverFrom).accept(1).final(100)}
		}, ""},
		"its claim was denied": {func() []*certificate.Question {
			return []*certificate.Question{denied(), rule(1, denied(), coverFrom).accept(2).final(100)}
		}, TrueRuling},
		"it chose its own date": {func() []*certificate.Question {
			return []*certificate.Question{split(), rule(1, split(), today.Add(-48*time.Hour)).accept(1).final(100)}
		}, TrueRuling},
		"its claim has had one": {func() []*certificate.Question {
			return []*certificate.Question{split(), rule(1, split(), coverFrom).accept(1).final(100), rule(2, split(), coverFrom).accept(2).final(0)}
		}, TrueRuling},
		"it is paid beside the true claim": {func() []*certificate.Question {
			return []*certificate.Question{split(), rule(1, split(), coverFrom).accept(1).final(100), ask(2).hear(all(closure(0, 53))).accept(2).final(50)}
		}, Payouts},
		"no adjuster signed it": {func() []*certificate.Question {
			forged := rule(1, split(), coverFrom).accept(1).final(100)
			forged.Submission = record.Submission{Args: []byte("{}")}
			return []*certificate.Question{forged}
		}, TrueRuling},
	} {
		r := cleanRun(0)
		r.records = c.records()
		if verdict := r.check(t); c.want == "" && verdict.Total() > 0 || c.want != "" && verdict.Counts[c.want] == 0 {
			t.Errorf("%s: want %q, and got %v", name, c.want, verdict.Examples)
		}
	}
}
