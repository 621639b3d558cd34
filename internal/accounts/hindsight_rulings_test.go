package accounts_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// rule has a claim on a loss end undetermined. The adjuster then gives its true size, and dates it so many hours from the truth.
// If the sites have gone, so does each question that the network then asks under an earlier edition, and the adjuster rules on that too.
func (p *play) rule(loss step, misdated int) {
	p.carry(0, p.unsigned("claimant", record.Ask, "p", lossArgs(loss.At)+"}"))
	for claims := p.drain(); len(claims) > 0; claims = claims[1:] {
		if claim := claims[0]; claim.Given != nil {
			p.answer(claim)
		} else {
			p.ruleOn(claim, loss, misdated)
		}
		for i := 0; p.sitesGone && i <= len(p.books.Peek("p").Moves); i++ {
			claims = append(claims, p.drain()...)
			p.pass(time.Second)
		}
		claims = append(claims, p.drain()...)
	}
}

func (p *play) ruleOn(claim *accounts.Ask, loss step, misdated int) {
	p.books.Ended(claim)
	p.books.Closed(claim)
	p.books.LeftUnresolved(claim, contract.Span{}, false)
	began := hour(loss.At+misdated) - time.Hour/2
	answer := p.report(claim, min(began, p.elapsed()-time.Minute), loss.Size, step{}).JSON()
	ruling := fmt.Sprintf(`,"@ruling":{"claim":%q,"asked_at":%q,"answer":%s}}`, claim.ID, record.Instant(claim.Unix).Format(time.RFC3339Nano), answer)
	args := strings.TrimSuffix(string(claim.Args), "}") + ruling
	if refused := p.carry(0, p.unsigned("stranger", record.Ask, "p", args))[0].Refusal; refused != nil {
		p.say("a ruling on the loss of %dh is refused: %v", loss.At, refused)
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

// exactly returns a life whose pages are exact, since a ruling may rightly bring what vague ones leave in doubt. Every edition reads the same losses.
func (l life) exactly() life {
	l.Vague, l.Differ = false, false
	l = l.without(honest).without(func(s step, _ bool) bool { return s.Do == "move" && (s.Feed != "" || s.Earlier == "replace") })
	for i := range l.Steps {
		l.Steps[i].ByDay, l.Steps[i].Late = false, false
	}
	return l
}

// "A ruling is never paid beside the true claim, and takes nothing from it." So once every loss has been claimed, no ruling has changed the total.
func rulingsChangeTheTotal(t testing.TB, l life) (story string, rulings int) {
	if l.Pays != "" || l.Null {
		return "", 0
	}
	l = l.exactly()
	plain := l.play(t, diligently)
	ruled := l.withRulings(plain.awarded).play(t, manner{diligent: true, adjusted: true})
	return contrast(ruled.paid != plain.paid, ruled, plain), ruled.rulings
}

// withMeanOffers has the payer offer a mean template at the cut, and again in each later offer. Half of all offers keep their sources.
func (l life) withMeanOffers() life {
	var steps []step
	isLate := false
	for i, s := range l.Steps {
		s.Stays = s.Do == "move" && s.Earlier == "" && s.Mirror%2 == 0 // So a keep begins an edition, whether or not an offer came before it.
		if isLate && s.Do == "move" && s.Earlier == "" {
			s = step{At: s.At, Do: "move", To: "mean", Mirror: s.Mirror, Stays: s.Stays}
		}
		if steps = append(steps, s); s.Do == "cut" {
			steps, isLate = append(steps, step{At: s.At, Do: "move", To: "mean", Mirror: 100, Stays: i%2 == 0}), true
		}
	}
	l.Steps = steps
	return l
}

// withTrueRulings has the adjuster rule on some losses at the end of a life, with their true dates.
func (l life) withTrueRulings(owed map[int]bool) life {
	l.Steps = slices.Clone(l.Steps)
	end := l.Steps[len(l.Steps)-1].At + 100
	for _, s := range l.Steps {
		if s.Do == "loss" && owed[s.At] {
			l.Steps = append(l.Steps, step{At: end, Do: "rule", Loss: s.At})
		}
	}
	return l
}

// "A payer cannot shrink a ruling by an offer." The sites have gone, and the adjuster rules on each loss from before the cut.
// That brings no less than if no later offer had been made, and no more than validators would have found.
func offersShrinkARuling(t testing.TB, l life) (story string, paid int64) {
	if l.Pays != "" || l.Null {
		return "", 0
	}
	l = l.exactly().without(isClaim).without(func(s step, isLate bool) bool { return isLate && s.Do == "loss" }).withMeanOffers()
	found, gone := l.play(t, diligently), manner{adjusted: true, sitesGone: true}
	l = l.withTrueRulings(found.awarded)
	offered := l.play(t, gone)
	if offered.paid > found.paid {
		return contrast(true, offered, found), offered.paid
	}
	plain := l.without(func(s step, isLate bool) bool { return isLate && s.Do == "move" && s.Earlier == "" }).play(t, gone)
	return contrast(offered.paid < plain.paid, offered, plain), offered.paid
}

// The adjuster's date says which editions judge a loss, so a wrong one may bring another edition's sum. It still takes nothing from
// the true claim, and is not paid beside it: the total is no more than if every edition had paid as the kindest of them does.
func misdatedRulingsUnderOffersPayTwice(t testing.TB, l life) string {
	if l.Pays != "" || l.Null {
		return ""
	}
	l = l.exactly().withMeanOffers()
	for i := range l.Steps { // An old edition keeps its params, so later amendments would make it the kindest.
		l.Steps[i].Payout, l.Steps[i].Threshold = 0, 0
	}
	plain := l.play(t, diligently)
	ruled := l.withRulings(plain.awarded).play(t, manner{diligent: true, adjusted: true})
	if ruled.paid <= plain.paid {
		return contrast(ruled.paid < plain.paid, ruled, plain)
	}
	kindest := step{At: 1, Do: "move", To: "first", Mirror: 101}
	l.Steps = slices.Clone(l.Steps)
	for i, s := range l.Steps {
		if l.Steps[i].To = ""; s.To == "kind" {
			kindest.To = s.To
		}
	}
	l.Steps = slices.Insert(l.Steps, 0, kindest)
	most := l.play(t, diligently)
	return contrast(ruled.paid > most.paid, ruled, most)
}

var rulingRules = map[string]func(testing.TB, life) string{
	"ruled": func(t testing.TB, l life) string {
		story, _ := rulingsChangeTheTotal(t, l)
		return story
	},
	"offered": func(t testing.TB, l life) string {
		story, _ := offersShrinkARuling(t, l)
		return story
	},
	"misdated": misdatedRulingsUnderOffersPayTwice,
}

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

func TestOffersShrinkNoRuling(t *testing.T) {
	t.Parallel()
	paying := 0
	for seed := range 80 {
		story, paid := offersShrinkARuling(t, randomLife(seed))
		if story += misdatedRulingsUnderOffersPayTwice(t, randomLife(seed)); story != "" {
			t.Errorf("life %d:\n%s", seed, story)
		}
		if paid > 1 { // The mean template pays 1.
			paying++
		}
	}
	if paying < 10 {
		t.Errorf("rulings were paid in only %d lives, which shows little", paying)
	}
}

// The higher threshold is replaced before its time. The old edition never had the change that replaced it.
func TestTermsThatNeverAppliedDoNotShrinkARulingUnderAnOffer(t *testing.T) {
	l := life{Steps: []step{loss(102, 4), {At: 110, Do: "amend", Threshold: 7}, {At: 111, Do: "cut"}, {At: 114, Do: "amend", Threshold: 1}}}
	if story, paid := offersShrinkARuling(t, l); story != "" || paid != 400 {
		t.Errorf("it paid %d of 400\n%s", paid, story)
	}
}
