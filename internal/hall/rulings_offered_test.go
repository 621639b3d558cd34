package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// In these stories the payer offers a new edition at hour 720, and the holder claims at hour 1680, when the sites are down.

// offerEdition moves the policy to a template with some changes, each old text before its new one.
func (a adjusted) offerEdition(version int, oldNew ...string) {
	a.t.Helper()
	a.publish(version, oldNew...)
	a.must("payer", record.Move, "p", fmt.Sprintf(`{"template":"strike@%d"}`, version))
}

// claimUnderOffer returns an unresolved claim under an offer that awards a strike so much.
func (a adjusted) claimUnderOffer(award string) *certificate.Question {
	a.t.Helper()
	a.offerEdition(2, "? params.payout", "? "+award)
	a.skipTo(70 * ledgerDay)
	return a.unresolved("no-pages")
}

// sequelOf waits for the question by which the network asks another under an edition. It returns nil if there is none.
func (a adjusted) sequelOf(id record.QuestionID, edition int) *certificate.Question {
	a.pass(5 * time.Minute)
	return a.ended[record.QuestionFor(accounts.Watcher, fmt.Sprintf("%s/edition-%d", id, edition))]
}

func TestARulingUnderAMeanerOfferBringsWhatTheEarlierEditionOwes(t *testing.T) {
	a := newAdjusted(t)
	a.publish(2, "? params.payout", "? 1")
	a.must("payer", record.Move, "p", `{"template":"strike@2"}`)
	a.skipTo(70 * ledgerDay)
	a.await(a.rule(a.unresolved("no-pages"), strikeAt(600)), time.Minute)
	if a.pass(time.Minute); a.paidOn("p") != 1000 {
		t.Errorf("the policy has paid %d of 1000", a.paidOn("p"))
	}
}

func TestARulingGetsTheBetterOfTheEditionsThatJudgeItsLoss(t *testing.T) {
	for name, c := range map[string]struct {
		award   string // under the offer
		answer  string
		signed  time.Duration // the hour, if both sides sign one
		paid    int64
		edition int
		outcome client.Outcome
	}{
		"the offer pays less":        {"1", strikeAt(600), 0, 1000, 1, client.OutcomeAwarded},
		"the offer pays nothing":     {"0", strikeAt(600), 0, 1000, 1, client.OutcomeAwarded},
		"the offer pays more":        {"1500", strikeAt(600), 0, 1500, 2, client.OutcomeAwarded},
		"on the day of the offer":    {"1", strikeOn(720, 60), 0, 1000, 1, client.OutcomeAwarded},
		"after the offer":            {"1", strikeAt(1200), 0, 1, 2, client.OutcomeAwarded},
		"signed for before the move": {"1", strikeAt(600), 600, 1000, 1, client.OutcomeAwarded},
		"signed for after the move":  {"1", strikeBetween(600, 1300), 1200, 1, 2, client.OutcomeAwarded},
		"too short for either":       {"1", strikeOn(600, 12), 0, 0, 2, client.OutcomeDenied},
		"before the cover":           {"1", strikeAt(-200), 0, 0, 2, client.OutcomeDenied},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t)
			claim := a.claimUnderOffer(c.award)
			if c.signed != 0 {
				a.agreeOn(dateOf(claim, c.signed))
			}
			q := a.wantRuled(a.rule(claim, c.answer), c.paid, true)
			if got := resultOf(q).Outcome; got != c.outcome || q.Edition.Moves+1 != c.edition {
				t.Errorf("it is called %s under edition %d; want %s under %d", got, q.Edition.Moves+1, c.outcome, c.edition)
			}
			if sequel := a.sequelOf(q.ID, 1); sequel != nil {
				t.Errorf("its claim was needlessly asked again, and is %s", ledgerTell(sequel))
			}
		})
	}
}

// The adjuster says hour 600. Wherever the loss truly lies, its own claim adds nothing, whether it comes first or last.
func TestARulingUnderAnOfferIsNotPaidBesideTheTrueClaim(t *testing.T) {
	for _, hour := range []time.Duration{100, 600, 1200} {
		for _, ruledFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(int(hour), ruledFirst), func(t *testing.T) {
				a := newAdjusted(t)
				claim := a.claimUnderOffer("900")
				if ruledFirst {
					a.await(a.rule(claim, strikeAt(600)), time.Minute)
				}
				a.claimWith("p", "{}", strikeAt(hour))
				if a.pass(time.Minute); !ruledFirst {
					a.await(a.rule(claim, strikeAt(600)), time.Minute)
				}
				a.pass(time.Minute)
				a.wantInAll(1000)
			})
		}
	}
}

func TestNoRunOfOffersShrinksARuling(t *testing.T) {
	for _, offers := range []int{2, 8} {
		t.Run(fmt.Sprint(offers), func(t *testing.T) {
			a := newAdjusted(t)
			for i := range offers {
				a.offerEdition(i+2, "? params.payout", fmt.Sprint("? ", i+1))
				a.skipTo(time.Duration(31+i) * ledgerDay)
			}
			a.must("payer", record.Amend, "p", `{"params":{"payout":9000}}`)
			a.skipTo(70 * ledgerDay)
			a.wantRuled(a.rule(a.unresolved("no-pages"), strikeAt(600)), 1000, true)
		})
	}
}

// The adjuster's answer may mean something else under the old edition, so that edition's own question is put to it. No date need be signed.
func TestAnEarlierEditionThatCannotTakeARulingIsAskedItsClaim(t *testing.T) {
	mean := []string{"? params.payout", "? 1"}
	for name, c := range map[string]struct {
		offers [][]string
		answer string
	}{
		"another prompt":            {[][]string{append([]string{"How long", "For how many minutes"}, mean...)}, strikeAt(600)},
		"other sources":             {[][]string{append([]string{"b.example", "c.example"}, mean...)}, strikeAt(600)},
		"a date across the move":    {[][]string{mean}, strikeBetween(600, 1300)},
		"too many offers to try it": {[][]string{mean, mean, mean, mean, mean, mean, mean, mean, mean}, strikeAt(600)},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t)
			for i, oldNew := range c.offers {
				a.offerEdition(i+2, oldNew...)
			}
			a.skipTo(70 * ledgerDay)
			sequel := a.sequelOf(a.wantRuled(a.rule(a.unresolved("no-pages"), c.answer), 1, true).ID, 1)
			if sequel == nil || resultOf(sequel).Outcome != client.OutcomeUnresolved {
				t.Fatalf("under the first edition, the claim is %s", ledgerTell(sequel))
			}
			a.wantRuled(a.rule(sequel, strikeAt(600)), 999, true)
		})
	}
}

func TestAnEditionThatAnOfferEndedPaysNoRulingOnALaterLoss(t *testing.T) {
	a := newAdjusted(t)
	a.claimUnderOffer("1")
	a.wantRuled(a.rule(a.try(1, "no-pages"), strikeAt(1200)), 0, true)
}

// Validators' own answer gets what each edition owes for it, whichever one the ruling was judged under.
func TestAnAppealAgainstARulingUnderAnOffer(t *testing.T) {
	for name, c := range map[string]struct {
		ruled, appellant, found string
		inAll                   int64
	}{
		"the sites are still down":       {strikeAt(600), "payer", "no-pages", 1000},
		"it is borne out":                {strikeAt(600), "payer", strikeAt(300), 1000},
		"it was too short for either":    {strikeAt(600), "payer", strikeOn(600, 12), 0},
		"only the offer pays for it":     {strikeAt(600), "payer", strikeOn(600, 30), 500},
		"it began after the offer":       {strikeAt(600), "payer", strikeAt(1200), 500},
		"it began before the offer":      {strikeAt(1200), "claimant", strikeAt(600), 1000},
		"the payer shows that it did":    {strikeAt(1200), "payer", strikeAt(600), 1000},
		"it was longer than was allowed": {strikeOn(600, 30), "claimant", strikeAt(600), 1000},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t)
			a.offerEdition(2, "48.0 ? params.payout", "24.0 ? 500")
			a.skipTo(70 * ledgerDay)
			id := a.rule(a.unresolved("no-pages"), c.ruled)
			a.allAnswer(c.found)
			a.must(c.appellant, record.Appeal, id.String(), "")
			a.wantExportable(a.await(id, 5*time.Minute))
			a.pass(5 * time.Minute)
			a.wantInAll(c.inAll)
		})
	}
}

// The first ruling goes to the old edition by its wrong date, and is left unresolved beside another loss.
func TestARulingOnARulingStartsFromTheClaimsEdition(t *testing.T) {
	a := newAdjusted(t)
	a.wantPaid(1, 100, 1000)
	first := a.wantRuled(a.rule(a.claimUnderOffer("500"), strikeAt(600)), 0, true)
	a.agreeOn(dateOf(first, 1200))
	a.wantRuled(a.rule(first, strikeAt(1200)), 500, true)
}

// The offer pays little or nothing, and the first edition is yet to say what it owes.
func TestARulingIsNotCalledAllThatIsOwedWhileAnEarlierEditionMayOweMore(t *testing.T) {
	prompt, sources := []string{"How long", "For how many minutes"}, []string{"b.example", "c.example"}
	for name, c := range map[string]struct {
		change  []string
		award   int64 // under the offer
		answer  string
		outcome client.Outcome
	}{
		"another prompt, and nothing":  {prompt, 0, strikeAt(600), client.OutcomeUnresolved},
		"another prompt, and less":     {prompt, 1, strikeAt(600), client.OutcomeUnresolved},
		"other sources, and nothing":   {sources, 0, strikeAt(600), client.OutcomeUnresolved},
		"other sources, and less":      {sources, 1, strikeAt(600), client.OutcomeUnresolved},
		"a date across the move":       {nil, 1, strikeBetween(600, 1300), client.OutcomeUnresolved},
		"after the offer, and nothing": {prompt, 0, strikeAt(1200), client.OutcomeDenied},
		"after the offer, and less":    {prompt, 1, strikeAt(1200), client.OutcomeAwarded},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAdjusted(t)
			a.offerEdition(2, append([]string{"? params.payout", fmt.Sprint("? ", c.award)}, c.change...)...)
			a.skipTo(70 * ledgerDay)
			ruling := a.wantRuled(a.rule(a.unresolved("no-pages"), c.answer), c.award, true)
			sequel := a.sequelOf(ruling.ID, 1)
			if got := resultOf(ruling).Outcome; got != c.outcome || (sequel != nil) != (got == client.OutcomeUnresolved) {
				t.Fatalf("it is called %s, and under the first edition the claim is %s; want %s", got, ledgerTell(sequel), c.outcome)
			} else if sequel == nil {
				return
			}
			rest := a.wantRuled(a.rule(sequel, strikeAt(600)), 1000-c.award, true)
			if got := resultOf(rest).Outcome; c.award == 0 && got != client.OutcomeAwarded { // Beside a paid ruling, it may be another loss.
				t.Errorf("the ruling under the first edition is called %s", got)
			}
			a.wantRuled(a.rule(ruling, c.answer), 0, true) // The first ruling is on the adjuster's list too.
			a.wantInAll(1000)
		})
	}
}

// Under the offer's prompt the adjuster finds no strike at all, and so gives no date. That does not answer the first edition's question.
func TestARulingWithNoDateSpeaksOnlyForEditionsThatAskItsQuestion(t *testing.T) {
	optional := []string{
		"answer: {began: time,", "answer: {struck: bool, began: {type: time, only_if: struck},",
		"equivalence: {", "equivalence: {struck: exact, ", "answer.hours > 48.0", "answer.struck && answer.hours > 48.0",
	}
	for prompt, want := range map[string]client.Outcome{"How long": client.OutcomeDenied, "For how many minutes": client.OutcomeUnresolved} {
		t.Run(prompt, func(t *testing.T) {
			a := newAdjusted(t, optional...)
			a.offerEdition(2, append([]string{"How long", prompt, "? params.payout", "? 1"}, optional...)...)
			a.skipTo(70 * ledgerDay)
			ruling := a.wantRuled(a.rule(a.unresolved("no-pages"), `{"struck":false,"hours":0}`), 0, true)
			if got, sequel := resultOf(ruling).Outcome, a.sequelOf(ruling.ID, 1); got != want || (sequel != nil) != (want == client.OutcomeUnresolved) {
				t.Errorf("it is called %s, and under the first edition the claim is %s; want %s", got, ledgerTell(sequel), want)
			}
		})
	}
}
