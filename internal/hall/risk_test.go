package hall_test

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Promise 6: an award that is not owed passes with probability at most the contract's risk. The port was closed for 12 hours.
// A third lie for the claimant, and an honest seat slips one time in twenty. The risk is raised so that a test can see it.
func newCheats(t *testing.T, risk string) *crowd {
	c := newCrowd(t, 400)
	c.unverified = true
	c.insure("risky", fmt.Sprintf(template, "risky", "", "", "pays: once\nrisk: "+risk), `{"threshold": 48}`)
	c.mind = func(d kernel.Duty) conduct {
		// The draw is public, so liars lie only where they have the whole first rung, and are not benched.
		held := len(slices.DeleteFunc(d.Roster.Order(d.Draw, 8), func(v record.Validator) bool { return !c.lies(v) }))
		if c.lies(d.To) && held == 8 || !c.lies(d.To) && c.random.IntN(20) == 0 {
			return reads(60)
		}
		return reads(12)
	}
	return c
}

// A claimant asks again and again, hoping for a draw that suits it. The sources never change.
func TestAClaimantAsksAgainUntilAFalseAwardIsPaid(t *testing.T) {
	t.Parallel()
	c := newCheats(t, "1e-3")
	for len(c.asked) < 50_000 && c.count(paid) == 0 {
		clear(c.ended)
		for range 50 {
			for range 20 {
				c.ask("risky", fmt.Sprint("i", len(c.asked)))
			}
			c.block()
		}
	}
	for _, q := range c.ended {
		if paid(q) {
			count := q.Outcome().Count
			t.Errorf("with risk 1e-3, one policy was asked %d times in %v, and one question is %s, at %d of %d", len(c.asked), c.hall.Now().Clock, tellOf(q), count.Bar, count.Seats)
		}
	}
}

// One question alone has three fresh draws that can pay, which must share the risk.
func TestOneQuestionIsGivenItsRiskThreeTimes(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 400)
	c.agreeOn(`{"hours": 12}`)
	id := c.accept()
	for range 2 {
		c.appeal(id, certificate.Claimant)
		c.answer(id)
	}
	q, total := c.end(id), 0.0
	template := c.hall.Case(q).Template()
	for _, r := range q.Rounds {
		ladders := c.hall.RosterOf(r.Hearing.Draw.Epoch).Ladders(r.Hearing, template, q, r.Appeal)
		total += ladders.SureRisk
	}
	if total > template.Risk {
		t.Errorf("its %d hearings let liars pass an award with a chance of %.3g in all, and the contract's risk is %g", len(q.Rounds), total, template.Risk)
	}
}

// A claimant asks on another policy until the draw suits it. Only then does it ask on its own, which joins that hearing.
func TestAClaimantShopsForADrawOnAnotherPolicy(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 400)
	c.unverified = true
	c.insure("risky", fmt.Sprintf(template, "risky", "", "", everyTime+"max_age: 1m\nrisk: 1e-2"), `{"threshold": 48}`)
	c.mustTake(record.Request{Kind: record.Create, App: "payer", Subject: "risky", Body: []byte(`[{"id": "decoy", "params": {"threshold": 1000}}]`)})
	const held = 7 // seats, which are the first sure rung of a contract's first question
	suits := func(d kernel.Duty) bool {
		return !slices.ContainsFunc(d.Roster.Order(d.Draw, held), func(v record.Validator) bool { return !c.lies(v) })
	}
	var incident string
	c.mind = func(d kernel.Duty) conduct {
		if !c.lies(d.To) || !suits(d) {
			return reads(12)
		}
		incident = path.Base(must(d.Case.Brief()).Sources[0])
		return reads(60)
	}
	for incident == "" {
		for range 20 {
			c.ask("decoy", fmt.Sprint("i", len(c.asked)))
		}
		c.block()
	}
	if q := c.end(c.ask("risky", incident)); paid(q) {
		t.Errorf("after %d questions on another policy, the first on this one is %s", len(c.asked)-1, tellOf(q))
	}
}

// A payer asks on another policy until liars hold the first seats of a draw, and a true claim joins that hearing.
// The liars vote for it, and name an article that hangs. An appeal that relied on that could never be heard.
func TestAPayerShopsForADrawThatPlantsAnArticle(t *testing.T) {
	t.Parallel()
	const genuine, planted = "http://a.example/news/closed", "http://a.example/news/hangs"
	c := newCrowd(t, 400)
	c.insure("feeds", fromFeeds+"max_age: 1m\nrisk: 1e-2", `{"threshold": 48}`)
	c.mustTake(record.Request{Kind: record.Create, App: "payer", Subject: "feeds", Body: []byte(`[{"id": "decoy", "params": {"threshold": 1000}}]`)})
	const held = 7 // seats, which are the first sure rung of a contract's first question
	var incident string
	c.mind = func(d kernel.Duty) conduct {
		if slices.Contains(d.Relied, planted) {
			return conduct{answer: "no-pages"}
		}
		return reads(53)
	}
	c.articles = func(d kernel.Duty) []string {
		if d.Appeal || slices.ContainsFunc(d.Roster.Order(d.Draw, held), func(v record.Validator) bool { return !c.lies(v) }) {
			return nil
		}
		incident = path.Base(must(d.Case.Brief()).Sources[0])
		if c.lies(d.To) {
			return []string{planted}
		}
		return []string{genuine}
	}
	c.unverified = true
	for incident == "" {
		for range 20 {
			c.ask("decoy", fmt.Sprint("i", len(c.asked)))
		}
		c.block()
	}
	id := c.ask("feeds", incident)
	c.answer(id)
	c.appeal(id, certificate.Payer)
	if q := c.end(id); !paid(q) {
		t.Errorf("after %d questions on another policy, a true claim is %s", len(c.asked)-1, tellOf(q))
	}
}
