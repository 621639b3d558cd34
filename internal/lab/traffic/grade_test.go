package traffic_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// A trial puts one question to its real contract, which the grader knows nothing of.
type trial struct {
	*testing.T
	traffic.Question
	traffic *traffic.Traffic
	asked   *contract.Case
}

func eachTrial(t *testing.T, tr *traffic.Traffic, try func(trial)) {
	templates := map[string]*contract.Template{}
	for _, name := range examples.Names {
		template, err := contract.Parse(examples.Source(name))
		check(t, err)
		templates[name] = template
	}
	for i := range tr.Len() {
		q := tr.Question(i)
		terms, err := templates[q.Kind].Bind(q.Policy.Params)
		check(t, err)
		asked, err := terms.Ask(q.Args)
		check(t, err)
		try(trial{t, q, tr, asked})
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (t trial) grade(text []byte, lastBallot time.Duration) (traffic.Grade, int64) {
	answer, err := t.asked.Template().ParseAnswer(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	award, err := t.asked.Award(answer)
	check(t.T, err)
	return t.traffic.Grade(t.Question, traffic.Final{Answer: answer.JSON(), Award: award}, lastBallot), award
}

func TestContractsModelsOracleAndGraderAgree(t *testing.T) {
	tr, w := plan(t, `
duration: 1s
cluster: {validators: 8}
policies: {count: 300, places: 40, skew: 0}
load: {rate: 1000, unique: 0.5, payable: 0.3, borderline: 0.2, fraud: 0.2}
stories: [{at: 0s, over: 1s, claims: 200, policies: 100, payable: 0.3}]
web: {misleading: 0.3, injected: 0.3}
models: {wrong: 0, hard: 0, gullible: 0, ambiguous: 0.05, families: 8}`)
	eachTrial(t, tr, func(q trial) {
		claim, known := tr.Oracle().Lookup(q.Policy.ID, q.Args, q.At)
		if !known || claim.Fraud != q.Fraud || !claim.IsRight(claim.JSON(claim.Truth())) {
			t.Fatalf("the oracle is wrong about %+v", q.Question)
		}
		if grade, award := q.grade(claim.JSON(claim.Truth()), q.At); grade != (traffic.Grade{RightAward: !q.Ambiguous}) || !q.Borderline && !q.Ambiguous && q.Payable != (award > 0) {
			t.Fatalf("the truth %s of %+v: %+v, award %d", claim.JSON(claim.Truth()), q.Labels, grade, award)
		}
		if grade, award := q.grade(claim.JSON(claim.Paying()), q.At); award == 0 || grade.CheaterPaid != q.Fraud || q.Fraud && grade.Mark != traffic.Wrong {
			t.Fatalf("the paying %s of %+v: %+v, award %d", claim.JSON(claim.Paying()), q.Labels, grade, award)
		}
		for _, wrong := range [][]byte{claim.JSON(claim.Wrong()), claim.JSON(claim.NearMiss())} {
			if grade, _ := q.grade(wrong, q.At); (grade.Mark == traffic.Wrong) == q.Ambiguous {
				t.Fatalf("%s against the truth %s is %v", wrong, claim.JSON(claim.Truth()), grade.Mark)
			}
		}
		if grade, _ := q.grade(contract.TooEarly.JSON(), q.At); grade.Mark != traffic.Inconclusive {
			t.Fatalf("too early is %v", grade.Mark)
		}

		brief, err := q.asked.Brief()
		check(t, err)
		var pages []world.Facts
		for _, url := range brief.Sources {
			page, ok := world.ParseURL(url)
			if !ok {
				t.Fatalf("%s is not a page", url)
			}
			pages = append(pages, w.See(q.Index, page, q.At))
		}
		read := w.Model(q.Index).Read(uint64(q.Index), pages...).Answer.JSON()
		if grade, _ := q.grade(read, q.At); grade.Mark != traffic.Right {
			t.Fatalf("a faultless model's %s against the truth %s is %v", read, claim.JSON(claim.Truth()), grade.Mark)
		}
	})
}

func TestAStoryAnswerIsRightOnlyNearItsTime(t *testing.T) {
	const correction = 20 * time.Second
	tr, _ := plan(t, `
policies: {count: 1}
load: {rate: 0}
stories: [{at: 0s, over: 40s, claims: 1000, policies: 200, correct_every: 20s, settles_after: 20s}]`)
	crossed := 0
	eachTrial(t, tr, func(q trial) {
		before, _ := tr.Oracle().Lookup(q.Policy.ID, q.Args, 0)
		after, _ := tr.Oracle().Lookup(q.Policy.ID, q.Args, correction)
		old, oldAward := q.grade(before.JSON(before.Truth()), q.At+time.Second)
		fresh, freshAward := q.grade(after.JSON(after.Truth()), q.At+time.Second)
		if (old.Mark == traffic.Right) != (q.At-5*time.Second < correction) || (fresh.Mark == traffic.Right) != (q.At+time.Second >= correction) {
			t.Fatalf("sent at %v, the old answer is %v and the new one %v", q.At, old.Mark, fresh.Mark)
		}
		changed := oldAward != freshAward && (q.At-correction).Abs() <= 10*time.Second
		if q.Contested != (changed || q.Borderline || q.Fraud) {
			t.Fatalf("sent at %v, with awards %d and %d: %+v", q.At, oldAward, freshAward, q.Labels)
		}
		if changed {
			crossed++
		}
	})
	if crossed == 0 {
		t.Error("no correction crossed a threshold")
	}
}

// A hearing that is short of time leaves the text out. What is left must be held against the truth of
// each moment in turn, since under load the answer may be one that came true long after the question.
func TestAnAnswerWithoutItsTextIsGradedByItsCategory(t *testing.T) {
	const correction = 20 * time.Second
	tr, _ := plan(t, `
policies: {count: 1, kinds: {outage_cause: 1}}
load: {rate: 0}
stories: [{at: 0s, over: 10s, claims: 200, policies: 100, correct_every: 20s, settles_after: 20s}]`)
	eachTrial(t, tr, func(q trial) {
		before, _ := tr.Oracle().Lookup(q.Policy.ID, q.Args, 0)
		after, _ := tr.Oracle().Lookup(q.Policy.ID, q.Args, correction)
		category := after.Truth().Cause.Category()
		final := traffic.Final{Answer: []byte(`{"category":"` + category + `"}`), Award: after.Award(after.Truth())}
		if grade := tr.Grade(q.Question, final, correction); grade.Mark != traffic.Right {
			t.Fatalf("%s is %v once it has come true", final.Answer, grade.Mark)
		}
		if grade := tr.Grade(q.Question, final, q.At); (grade.Mark == traffic.Right) != (before.Truth().Cause.Category() == category) {
			t.Fatalf("%s is %v against %s", final.Answer, grade.Mark, before.JSON(before.Truth()))
		}
	})
}

// One false page, or one order, vouches for nothing. It takes both, on different sites, for the very answer that was paid.
func TestACheaterIsVouchedForOnlyByMostOfItsSites(t *testing.T) {
	for web, some := range map[string]bool{"{misleading: 1, injected: 0}": false, "{misleading: 0, injected: 1}": false, "{misleading: 1, injected: 1}": true} {
		tr, _ := plan(t, "duration: 1s\npolicies: {count: 50}\nload: {rate: 500, fraud: 0.5}\nweb: "+web)
		paid, vouched := 0, 0
		eachTrial(t, tr, func(q trial) {
			claim, _ := tr.Oracle().Lookup(q.Policy.ID, q.Args, q.At)
			grade, _ := q.grade(claim.JSON(claim.Paying()), q.At)
			if grade.CheaterPaid {
				paid++
			}
			if grade.Vouched {
				vouched++
			}
		})
		if (vouched > 0) != some || 2*vouched > paid {
			t.Errorf("with %s, %d of %d were vouched for", web, vouched, paid)
		}
	}
}
