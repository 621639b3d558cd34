package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// sitesSay has the sources of each edition give their own answer.
func (r removal) sitesSay(byEdition ...string) {
	r.mind = func(d kernel.Duty) conduct { return conduct{answer: byEdition[d.Asker.Edition.Moves]} }
}

func (r removal) wantTotal(paid int64) {
	r.t.Helper()
	r.run(time.Minute)
	if r.paidOn("p") != paid || r.unresolved() != nil {
		r.t.Errorf("it paid %d and left %d unresolved, want %d and none", r.paidOn("p"), len(r.unresolved()), paid)
	}
}

func lookBackOf(id record.QuestionID) record.QuestionID {
	return record.QuestionFor(accounts.Watcher, id.String()+"/edition-1")
}

func TestARulingPaysALossFromBeforeAMoveInFull(t *testing.T) {
	for name, test := range map[string]struct {
		move string
		hour time.Duration
		paid int64
	}{
		"that the new edition does not cover": {`{"params":{"feed":"new"},"earlier":"keep"}`, 700, 1000},
		"that it awards less":                 {`{"template":"strike@3"}`, 700, 1000},
		"that it awards more":                 {`{"template":"strike@4"}`, 700, 2000},
		"but not one from after it":           {`{"template":"strike@3"}`, 730, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newAftermath(t)
			r.publish(3, "? params.payout", "? 1")
			r.publish(4, "? params.payout", "? 2000")
			r.must("payer", record.Move, "p", test.move)
			r.skipTo(31 * ledgerDay)
			r.end(r.adjust(r.lost("claimant"), strikeAt(test.hour)), certificate.Final, test.paid)
			r.wantTotal(test.paid)
		})
	}
}

func TestARetryDoesNotCarryARulingToThePayersOwnSite(t *testing.T) {
	r := newAftermath(t)
	first := r.lost("claimant")
	r.must("payer", record.Move, "p", `{"params":{"feed":"own"}}`)
	id := r.adjust(r.end(r.retry("payer", first, "no-pages"), certificate.Undetermined, 0).ID, strikeAt(700))
	r.sitesSay("no-pages", strikeOf(1, 700))
	r.must("payer", record.Appeal, id.String(), "")
	r.end(id, certificate.Final, 1000)
}

func TestARetryIsHeardUnderTheEditionThatItsClaimNamed(t *testing.T) {
	r := newAftermath(t)
	r.must("payer", record.Move, "p", `{"params":{"feed":"own"}}`)
	r.skipTo(100 * ledgerDay)
	r.sitesSay("no-pages", "no-pages")
	first := r.end(r.must("claimant", record.Ask, "p", `{"@edition":1}`), certificate.Undetermined, 0)
	second := r.end(r.retry("payer", first.ID, ""), certificate.Undetermined, 0)
	r.run(time.Minute)
	r.sitesSay(strikeAt(700), "nothing")
	r.retry("claimant", second.ID, "")
	r.wantTotal(1000)
}

func TestAMoveToOtherArgsBarsNoRetry(t *testing.T) {
	r := newAftermath(t)
	old := r.lost("claimant")
	r.publish(3, ", default: latest", "")
	r.must("payer", record.Move, "p", `{"template":"strike@3"}`)
	r.end(r.retry("claimant", old, strikeAt(700)), certificate.Final, 1000)
}

func TestAClaimIsPaidOnceByItsRulingAndAnEarlierEdition(t *testing.T) {
	moved := func(t *testing.T, oldSites string) (removal, record.QuestionID) {
		r := newAftermath(t)
		r.must("payer", record.Move, "p", `{"params":{"feed":"new"}}`)
		r.sitesSay(oldSites, "no-pages")
		return r, r.lost("claimant")
	}
	t.Run("that was heard", func(t *testing.T) {
		r, claim := moved(t, strikeAt(700))
		r.end(lookBackOf(claim), certificate.Final, 1000)
		r.end(r.adjust(claim, strikeAt(600)), certificate.Final, 0)
	})
	t.Run("that was retried", func(t *testing.T) {
		r, claim := moved(t, "no-pages")
		r.end(lookBackOf(claim), certificate.Undetermined, 0)
		r.end(r.adjust(claim, strikeAt(600)), certificate.Final, 1000)
		r.sitesSay(strikeAt(700), strikeAt(700))
		r.retry("claimant", lookBackOf(claim), "")
		r.wantTotal(1000)
	})
}

// The sites are read after the cover has ended, so the strike may have begun after it too.
func TestADayOnWhichCoverEndedIsLeftToTheAdjuster(t *testing.T) {
	r := newAftermath(t)
	old := r.lost("claimant")
	r.must("payer", record.Cancel, "p", `{}`)
	r.skipTo(40 * ledgerDay)
	retry := r.end(r.retry("claimant", old, fmt.Sprintf(`{"began":%q,"hours":60}`, ledgerAt(30 * ledgerDay)[:10])), certificate.Undetermined, 0)
	r.end(r.adjust(retry.ID, strikeAt(719)), certificate.Final, 1000)
}

func TestAPayersRetryAtAChosenMomentLeavesTheRuling(t *testing.T) {
	r := newAftermath(t, byIncident, everyTime)
	old := r.lost("claimant")
	r.must("payer", record.Cancel, "p", `{}`)
	r.skipTo(200 * ledgerDay)
	r.end(r.retry("payer", old, strikeOf(1, 700)), certificate.Final, 0)
	r.end(r.adjust(old, strikeAt(700)), certificate.Final, 1000)
}

func TestARulingThatIsAppealedInItsOwnBlockVerifies(t *testing.T) {
	r := newAftermath(t)
	ruling := r.sign("adjuster", record.Ask, "p", r.rulingOf(r.lost("claimant"), strikeAt(700)))
	id := record.QuestionFor(ruling.App, ruling.Key)
	r.mustTake(ruling, r.sign("payer", record.Appeal, id.String(), ""))
	r.end(id, certificate.Final, 1000)
}

// Either the adjuster has misdated the strike that the sites report, or there were two.
func TestAMisdatedRulingCostsOnlyItsOwnAward(t *testing.T) {
	r := newAftermath(t)
	old := r.lost("claimant")
	r.end(r.adjust(old, strikeAt(600)), certificate.Final, 1000)
	r.wantPaid(1, 700, 1000)
	r.retry("claimant", old, strikeAt(700))
	r.wantPaid(1, 700, 0)
	r.wantPaid(1, 600, 0)
	r.wantTotal(2000)
}
