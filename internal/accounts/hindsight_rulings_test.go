package accounts_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// rule has a claim on a loss end undetermined. The adjuster then gives its true size, and dates it so many hours from the truth.
func (p *play) rule(loss step, misdated int) {
	p.carry(0, p.unsigned("claimant", record.Ask, "p", lossArgs(loss.At)+"}"))
	for _, claim := range p.drain() {
		p.books.Ended(claim)
		p.books.Closed(claim)
		p.books.LeftUnresolved(claim, contract.Span{}, false)
		began := hour(loss.At+misdated) - time.Hour/2
		answer := p.report(claim, min(began, p.elapsed()-time.Minute), loss.Size, step{}).JSON()
		ruling := fmt.Sprintf(`,"@ruling":{"claim":%q,"asked_at":%q,"answer":%s}}`, claim.ID, record.Instant(claim.Unix).Format(time.RFC3339Nano), answer)
		if refused := p.send("stranger", record.Ask, "p", lossArgs(loss.At)+ruling); refused != nil {
			p.say("a ruling on the loss of %dh is refused: %v", loss.At, refused)
		}
	}
}

// takeRuling stands in for the hall, which accepts a ruling as it is given.
func (p *play) takeRuling(ask *accounts.Ask) {
	p.rulings++
	ask.IsAdjusted = true
	p.books.Enter("p")
	ask.Seen = p.now.Unix
	p.stands(ask, *ask.Given)
	p.open = append(p.open, heard{ask, *ask.Given, 0})
}

// withRulings returns a life in which an adjuster rules on every loss that is truly owed something: at once, at each claim on it, and at the end.
func (l life) withRulings(owed map[int]bool) life {
	var steps, last []step
	for i, s := range l.Steps {
		ruling := step{At: s.At, Do: "rule", Loss: s.Loss, Shift: []int{-96, 0, 96, -30, 400}[i%5]}
		if s.Do == "loss" && owed[s.At] {
			ruling.Loss = s.At
			last = append(last, step{At: l.Steps[len(l.Steps)-1].At + 1, Do: "rule", Loss: s.At, Shift: -ruling.Shift})
		}
		if steps = append(steps, s); owed[ruling.Loss] {
			steps = append(steps, ruling)
		}
	}
	l.Steps = slices.Concat(steps, last)
	return l
}

// "A ruling is never paid beside the true claim, and takes nothing from it." So once every loss has been claimed, no ruling has changed the total.
// The pages are made exact, since a ruling may rightly bring what vague ones leave in doubt.
func rulingsChangeTheTotal(t testing.TB, l life) (story string, rulings int) {
	if l.Pays != "" || l.Null {
		return "", 0
	}
	l.Vague, l.Differ = false, false
	l = l.without(honest).without(func(s step, _ bool) bool { return s.Do == "move" && (s.Feed != "" || s.Earlier == "replace") })
	l.Steps = slices.Clone(l.Steps)
	for i := range l.Steps {
		l.Steps[i].ByDay, l.Steps[i].Late = false, false
	}
	plain := l.play(t, diligently)
	ruled := l.withRulings(plain.awarded).play(t, manner{diligent: true, adjusted: true})
	return contrast(ruled.paid != plain.paid, ruled, plain), ruled.rulings
}

var rulingRules = map[string]func(testing.TB, life) string{"ruled": func(t testing.TB, l life) string {
	story, _ := rulingsChangeTheTotal(t, l)
	return story
}}

func TestHindsightWithRulings(t *testing.T) {
	known.Long(t)
	t.Run("plain", func(t *testing.T) { holdTo(t, rulingRules, randomLife) })
	t.Run("crowded", func(t *testing.T) { holdTo(t, rulingRules, crowdedLife) })
}

func TestMisdatedRulingsChangeNoTotal(t *testing.T) {
	t.Parallel()
	taken := 0
	for seed := range 40 {
		story, rulings := rulingsChangeTheTotal(t, randomLife(seed))
		if taken += rulings; story != "" {
			t.Errorf("life %d:\n%s", seed, story)
		}
	}
	if taken < 40 {
		t.Errorf("only %d rulings were taken, which shows little", taken)
	}
}
