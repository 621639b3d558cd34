package accounts_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (l life) wantToKeep(t *testing.T, rule string) {
	t.Helper()
	if story := crowdRules[rule](t, l); story != "" {
		t.Error(story)
	}
}

func loss(at, size int) step { return step{At: at, Do: "loss", Size: size} }

func payerClaims(at, loss int) step { return step{At: at, Do: "claim", Loss: loss, Payer: true} }

func TestARepeatedAftershockRefillsNoLimit(t *testing.T) {
	life{Limit: 2000, Until: 170, Steps: []step{{At: 10, Do: "renew", Until: 2000}, loss(100, 10), loss(150, 10), loss(200, 20)}}.wantToKeep(t, "repeat")
}

func TestALossWithinTwoIncidentsIsPaidOnce(t *testing.T) {
	life{Settle: "half", Steps: []step{loss(100, 4), loss(150, 8), {At: 151, Do: "amend", Limit: 400}, loss(210, 20)}}.wantToKeep(t, "repeat")
}

// One more loss could fill the renewal's limit in place of the third. The second then counts with the first, and adds 600.
func TestTheCoverLeftIsWhatOneMoreLossIsPaid(t *testing.T) {
	p := life{Limit: 2000, Until: 120, Steps: []step{
		{At: 10, Do: "renew", Until: 2000}, loss(100, 4), loss(150, 10), loss(200, 20), payerClaims(201, 100), payerClaims(202, 200), payerClaims(203, 150),
	}}.play(t, manner{})
	if left, _ := p.books.CoverLeft(p.books.Peek("p"), 1); left != 600 {
		t.Error(p.tell(true, "the renewal has %d left", left))
	}
	p.wantPaid(2400)
	p.passTo(hour(500))
	p.take(loss(500, 100))
	p.claimOnce()
	p.wantPaid(3000)
}

func TestAnOffersChargeGoesWithItsMoney(t *testing.T) {
	life{Limit: 2000, Until: 160, Steps: []step{
		{At: 10, Do: "renew", Until: 2000}, loss(100, 20), {At: 150, Do: "loss", Size: 3, Feed: "own"}, loss(200, 20),
		{At: 300, Do: "move", Feed: "own"}, payerClaims(301, 150), payerClaims(302, 100), {At: 303, Do: "claim", Loss: 200},
	}}.play(t, diligently).wantPaid(4000)
}

func TestOneOfferedPaymentDeniesOneLossAtMost(t *testing.T) {
	p := life{Steps: []step{
		{At: 170, Do: "loss", Size: 21, Feed: "own", ByDay: true}, loss(190, 20), {At: 242, Do: "loss", Size: 20, Feed: "own", ByDay: true}, loss(290, 20),
		{At: 400, Do: "move", Feed: "own"}, payerClaims(401, 242), payerClaims(402, 170),
	}}.play(t, manner{})
	p.claimOnce()
	p.wantPaid(4100) // The first offer is worth 100 more than the loss that it goes with.
	for range 2 {
		p.take(payerClaims(403, 170))
		p.take(payerClaims(403, 242))
		p.claimOnce()
		p.wantPaid(4100)
	}
}

func TestAnOfferThatOneLossHasHadIsNotHeldAgainstTheNext(t *testing.T) {
	p := life{Steps: []step{
		loss(340, 4), {At: 421, Do: "loss", Size: 4, Feed: "own", ByDay: true}, loss(430, 8), {At: 491, Do: "move", Feed: "own"}, payerClaims(492, 421),
	}}.play(t, manner{})
	p.claimOnce()
	p.wantPaid(1200)
}

// Of three losses in a chain, the middle one cannot be paid beside either other.
func TestAnOfferLeavesAChainOfLossesItsTotal(t *testing.T) {
	life{Steps: []step{loss(430, 4), loss(460, 8), loss(520, 9), {At: 581, Do: "move", Feed: "own"}, payerClaims(582, 520)}}.play(t, diligently).wantPaid(1300)
	life{Zone: "Asia/Tokyo", Steps: []step{
		loss(190, 3), loss(220, 9), loss(280, 8), {At: 281, Do: "loss", Size: 4, Feed: "own", ByDay: true}, {At: 341, Do: "move", Feed: "own"}, payerClaims(342, 281),
	}}.play(t, diligently).wantPaid(1100)
}

func TestTheBetterEditionsShareIsPaid(t *testing.T) {
	life{Settle: "half", Steps: []step{loss(100, 20), {At: 200, Do: "move", Share: 10, Agreed: true}}}.play(t, diligently).wantPaid(1000)
	for _, earlier := range []string{"offer", "replace"} {
		life{Settle: "half", Steps: []step{
			loss(100, 20), payerClaims(101, 100), {At: 200, Do: "move", Share: 80, Earlier: earlier, Agreed: true},
		}}.play(t, diligently).wantPaid(1600)
	}
}

func TestSmallLaterPartsUseUpNoEarlierAward(t *testing.T) {
	life{Settle: "excess", Steps: []step{
		{At: 10, Do: "amend", From: 100, Payout: 400, Threshold: 1}, loss(100, 12), loss(120, 1), loss(130, 2), loss(140, 3),
		payerClaims(141, 120), payerClaims(142, 130), payerClaims(143, 140),
	}}.play(t, diligently).wantPaid(800)
}

func TestAnAggregateDeductibleIsBorneOnce(t *testing.T) {
	for first, total := range map[int]int64{0: 1600, 5: 2100} {
		life{Settle: "deductible", Steps: []step{
			loss(10, first), payerClaims(11, 10), {At: 12, Do: "amend", From: 298, Payout: 1000, Threshold: 1, Limit: 1},
			loss(300, 20), loss(320, 1), loss(330, 2), loss(600, 1), payerClaims(601, 600), payerClaims(602, 320), payerClaims(603, 330),
			{At: 604, Do: "claim", Loss: 300},
		}}.play(t, manner{}).wantPaid(total)
	}
}

func TestAWatchSeesPastAnIncidentWhoseTermsWereRaised(t *testing.T) {
	for _, change := range []step{{At: 101, Do: "amend", Payout: 200}, {At: 101, Do: "move", Earlier: "keep", Payout: 200}} {
		life{Zone: "Asia/Tokyo", Window: 30, Steps: []step{loss(100, 4), change, loss(160, 20), loss(190, 6)}}.wantToKeep(t, "watch")
	}
}

func TestAWatchLooksBehindAnAwardThatWasNotPaid(t *testing.T) {
	hidden := step{At: 300, Do: "loss", Size: 8, Late: true}
	life{Steps: []step{{At: 10, Do: "amend", From: 300, Limit: 1}, hidden, loss(330, 9)}}.wantToKeep(t, "watch")
	life{Settle: "deductible", Until: 310, Steps: []step{{At: 10, Do: "renew", Until: 2000}, loss(20, 5), hidden, loss(330, 9)}}.wantToKeep(t, "watch")
}

func TestARepeatedAnswerHidesNothingFromAWatchWhileItStands(t *testing.T) {
	life{Window: 30, Steps: []step{
		loss(160, 8), {At: 250, Do: "loss", Size: 4, Late: true}, {At: 250, Do: "move", Earlier: "keep", Limit: 1, Payout: 1000}, loss(310, 4),
	}}.wantToKeep(t, "watch")
}

func TestACancellationByFilterNearTheEndKeepsAPolicyOutOfItsBook(t *testing.T) {
	p := life{Until: 10}.play(t, manner{})
	const book = `{"contracts":["p"],"filter":{"prefix":"p"},`
	for range 2 {
		if refused := p.send("insurer", record.ChangeAll, "", book+`"cancel":{}}`); refused != nil {
			t.Fatal(refused)
		}
	}
	if p.send("insurer", record.ChangeAll, "", book+`"renew":{"until":`+in(hour(2000))+`}}`) == nil {
		t.Error("it was renewed with its book")
	}
}

func TestAConsentCountsOnlyForTheEditionThatItWasProposedFor(t *testing.T) {
	const raise = `{"params":{"payout":200},"earlier":"replace","propose":true}`
	p := life{Steps: []step{loss(100, 20)}}.play(t, manner{})
	for _, move := range []string{raise, `{"params":{"payout":300},"earlier":"replace","propose":true}`, `{"params":{"feed":"dead"}}`} {
		if refused := p.send("insurer", record.Move, "p", move); refused != nil {
			t.Fatal(refused)
		}
	}
	if refused := p.send("insurer", record.Move, "p", raise); refused == nil || refused.Code != accounts.Conflict {
		t.Errorf("the same words were proposed again: %v", refused)
	}
	p.send("claimant", record.Move, "p", raise)
	p.claimOnce()
	p.wantPaid(2000)
	for _, app := range []string{"insurer", "claimant"} {
		p.send(app, record.Move, "p", `{"params":{"payout":200,"feed":"true"},"earlier":"replace","propose":true}`)
	}
	p.claimOnce()
	p.wantPaid(4000)
}

func TestAMoveByFilterThatIsRunAgainDropsNoProposal(t *testing.T) {
	p := life{}.play(t, manner{byFilter: true})
	p.change(record.Move, []byte(`{"params":{"mirror":"new"}}`))
	p.send("insurer", record.Move, "p", `{"params":{"payout":200},"earlier":"replace","propose":true}`)
	p.change(record.Move, []byte(`{"params":{"mirror":"new"}}`))
	if p.books.Peek("p").Proposal == nil {
		t.Error("the proposal is gone")
	}
}

func TestAHoldersKeyByFilterDropsNoProposalOfTerms(t *testing.T) {
	p := life{}.play(t, manner{})
	holder := func(name string) string { return fmt.Sprintf(`"holder":"%x"`, []byte(publicOf(name))) }
	p.send("insurer", record.Create, "storm@1", `[{"id":"held","params":{},`+holder("ada")+`}]`)
	for proposal, stays := range map[string]bool{`"params":{"payout":200},"earlier":"replace"`: true, holder("bob"): false} {
		refused := cmp.Or(
			p.send("insurer", record.Move, "held", `{`+proposal+`,"propose":true}`),
			p.send("insurer", record.ChangeAll, "", `{"contracts":["held"],"filter":{"id":"held"},"move":{`+holder("ada")+`,"propose":true}}`))
		if left := p.books.Peek("held").Proposal; refused != nil || (left != nil) != stays {
			t.Errorf("of the proposal %s, %v is left: %v", proposal, left, refused)
		}
	}
}

func TestClaimingTheMiddleOfThreeLossesFirstJoinsNoIncidents(t *testing.T) {
	life{Steps: []step{loss(130, 8), loss(190, 8), loss(250, 8), payerClaims(310, 190)}}.play(t, diligently).wantPaid(1600)
}
