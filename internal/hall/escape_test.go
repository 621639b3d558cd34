package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// In these a strike begins at hour 719 of a [removal], and its payer acts at hour 720.

// strikeOn is a report that gives only the day of some hour.
func strikeOn(hour time.Duration, lasted int) string {
	return fmt.Sprintf(`{"began":%q,"hours":%d}`, founded.Add(hour*time.Hour).Format(time.DateOnly), lasted)
}

// try claims under an edition, however that ends.
func (r removal) try(edition int, report string) *certificate.Question {
	r.t.Helper()
	r.allAnswer(report)
	q := r.await(r.must("claimant", record.Ask, "p", fmt.Sprintf(`{"incident":"i%d","@edition":%d}`, r.keys, edition)), 5*time.Minute)
	r.t.Logf("%s is %s", report, ledgerTell(q))
	r.wantExportable(q)
	return q
}

func (r removal) wantInAll(want int64) {
	r.t.Helper()
	if paid := r.paidOn("p"); paid != want {
		r.t.Errorf("the policy has paid %d, want %d", paid, want)
	}
}

// newBooked is [newRemoval], with a change that was booked at the start.
func newBooked(t *testing.T, from time.Duration, kind record.Kind, change string) removal {
	r := newStrikePolicy(t)
	r.book(from, kind, change)
	r.skipTo(30 * ledgerDay)
	return r
}

func TestAnAmendmentOnTheDayOfALossLeavesWhatBothTermsOwe(t *testing.T) {
	for params, want := range map[string]int64{`{"payout":1001}`: 1000, `{"payout":999}`: 999, `{"cover":3501}`: 1000, `{"cover":1000}`: 1000} {
		t.Run(params, func(t *testing.T) {
			r := newBooked(t, 720*time.Hour, record.Amend, `{"params":`+params+`}`)
			r.skipTo(34 * ledgerDay)
			r.try(1, strikeOn(719, 60))
			r.try(1, strikeOn(719, 60))
			r.wantInAll(want)
			r.try(1, strikeAt(719))
			r.wantInAll(1000)
		})
	}
}

func TestALaterPartUnderACutLimitDoesNotUseUpItsIncident(t *testing.T) {
	for _, cover := range []int{0, 300} {
		t.Run(fmt.Sprint(cover), func(t *testing.T) {
			r := newRemoval(t)
			r.must("payer", record.Amend, "p", fmt.Sprintf(`{"params":{"cover":%d}}`, cover))
			r.skipTo(34 * ledgerDay)
			for _, hour := range []time.Duration{730, 730, 719, 719, 730} {
				r.try(1, strikeAt(hour))
			}
			r.wantInAll(1000)
		})
	}
}

func TestAPayerCannotMoveAloneToTermsThatAwardWithoutPaying(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "settle: {", "settle: {pay: '0', ")
	if r.offer(r.sign("payer", record.Move, "p", `{"template":"strike@2"}`)) == nil {
		r.try(2, strikeAt(719))
	}
	r.try(1, strikeAt(719))
	r.wantInAll(1000)
}

func TestAVagueLossUnderALaterEditionPutsNoEarlierOneInDoubt(t *testing.T) {
	for earlier, invented := range map[string]time.Duration{"offer": 650, "keep": 790} {
		t.Run(earlier, func(t *testing.T) {
			r := newRemoval(t)
			r.publish(2, "? params.payout", "? 1")
			r.must("payer", record.Move, "p", `{"template":"strike@2","params":{"feed":"payers"},"earlier":"`+earlier+`"}`)
			r.skipTo(36 * ledgerDay)
			r.try(2, strikeOn(invented, 60))
			r.try(1, strikeAt(719))
			r.try(1, strikeAt(719))
			r.wantInAll(1000)
		})
	}
}

func TestADayThatReplacesAnOfferedBeginningKeepsItsWidth(t *testing.T) {
	r := newRemoval(t)
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"}}`)
	r.try(2, strikeOn(100, 60))
	r.try(1, strikeOn(100, 60))
	r.try(1, strikeAt(160))
	r.wantInAll(1000)
}

func TestALossThatWasPaidByItsDayIsToppedUpByItsHour(t *testing.T) {
	for _, within := range []string{"72h", "24h", "12h"} {
		t.Run(within, func(t *testing.T) {
			r := newRemoval(t)
			r.publish(2, "72h", within, "? params.payout : 0", "? params.payout : 400")
			r.create("strike@2", "tiers", `{"feed":"old","payout":1000,"cover":3500}`)
			r.skipTo(40 * ledgerDay)
			for _, report := range []string{strikeOn(800, 20), strikeAt(800), strikeAt(800), strikeAt(801), strikeOn(800, 60)} {
				r.pages["strike"] = report
				t.Log(ledgerTell(r.await(r.ask("tiers", "strike"), 5*time.Minute)))
				r.run(time.Minute)
			}
			if paid := r.paidOn("tiers"); paid != 1000 {
				t.Errorf("it was paid %d of 1000", paid)
			}
		})
	}
}

func TestADayEndsNoLaterThanItsClaim(t *testing.T) {
	r := newBooked(t, 736*time.Hour, record.Cancel, "{}")
	r.try(1, strikeOn(719, 60))
	r.wantInAll(1000)
}

func TestADayIsNotCutAtAClaimThatWasReadAfterTheCoverEnded(t *testing.T) {
	r := newBooked(t, 720*time.Hour+time.Second, record.Cancel, "{}")
	r.try(1, strikeOn(719, 60))
	r.wantInAll(0)
}

// A strike an hour before the change reads as one an hour after it does.
func TestADayOnWhichCoverEndsIsNeitherPaidNorDenied(t *testing.T) {
	for kind, body := range map[record.Kind]string{record.Cancel: `{}`, record.Amend: `{"params":{"cover":0}}`} {
		t.Run(body, func(t *testing.T) {
			r := newBooked(t, 720*time.Hour-time.Second, kind, body)
			r.try(1, strikeOn(719, 60))
			r.wantInAll(0)
			r.wantPaid(1, 719, 1000)
		})
	}
}

func TestOneClaimIsPaidOnceAfterAMoveOfAPolicyThatPaysEveryTime(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "limit:", "pays: every_time\nlimit:")
	r.create("strike@2", "each", `{"feed":"old","payout":1000,"cover":3500}`)
	r.skipTo(40 * ledgerDay)
	r.must("payer", record.Move, "each", `{"params":{"feed":"new"},"propose":true}`)
	r.offer(r.sign("claimant", record.Move, "each", `{"params":{"feed":"new"}}`))
	r.claim("each", strikeAt(800))
	r.run(time.Minute)
	if paid := r.paidOn("each"); paid != 1000 || len(r.policy("each").Moves) != 1 {
		t.Errorf("after %d moves, one claim was paid %d", len(r.policy("each").Moves), paid)
	}
}

func TestNoChangeDuringAnAppealReachesItsClaim(t *testing.T) {
	for body, kind := range map[string]record.Kind{`{}`: record.Cancel, `{"params":{"cover":0,"payout":1}}`: record.Amend, `{"params":{"feed":"new","cover":0},"earlier":"keep"}`: record.Move} {
		t.Run(body, func(t *testing.T) {
			r := newRemoval(t)
			r.allAnswer(strikeOn(719, 60))
			id := r.ask("p", "strike")
			for r.hall.Record(id).Status == certificate.Pending {
				r.block()
			}
			r.mustTake(r.sign("payer", record.Appeal, id.String(), ""), r.sign("payer", kind, "p", body))
			r.wantExportable(r.await(id, 5*time.Minute))
			r.wantInAll(1000)
			r.try(1, strikeOn(719, 60))
			r.wantPaid(1, 719, 0)
			r.wantInAll(1000)
		})
	}
}

func TestAWatchPaysAGrowingStoryOnce(t *testing.T) {
	for _, within := range []string{"72h", "12h"} {
		t.Run(within, func(t *testing.T) {
			r := newRemoval(t)
			r.alone = true
			r.publish(2, "72h", within, "? params.payout : 0", "? params.payout : 400")
			r.create("strike@2", "w", `{"feed":"old","payout":1000,"cover":3500}`, `"watch":{"every":"10s"}`)
			r.skipTo(801 * time.Hour)
			r.must("payer", record.Amend, "w", `{"params":{"cover":4000}}`)
			for i, report := range []string{strings.Replace(strikeOn(800, 31), ":31", `:{"at_least":31}`, 1), strikeOn(800, 60), strikeAt(800), strikeOn(800, 70)} {
				r.reportFor(2*time.Minute, report)
				if paid := r.paidOn("w"); paid != min(400+600*int64(i), 1000) {
					t.Fatalf("after %s it has paid %d, with %s", report, paid, r.findingOf("w"))
				}
			}
		})
	}
}

func TestADayOnWhichAnEditionEndsIsPaidOnlyByTheNext(t *testing.T) {
	r := newRemoval(t)
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"},"earlier":"keep"}`)
	r.skipTo(34 * ledgerDay)
	r.try(1, strikeOn(747, 60))
	r.wantInAll(0)
	r.try(2, strikeOn(747, 60))
	r.wantInAll(1000)
}

// The last claim is paid though none of its award is new. The one before it is due as little, and leaves the same state as it was.
func TestAPaymentUpdatesTheStateWhateverANodeHasSettledBefore(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "How long", "For how long") // A template of its own, of which no other test leaves anything remembered.
	r.create("strike@2", "q", `{"feed":"old","payout":1000,"cover":3500}`)
	r.create("strike@2", "other", `{"feed":"old","payout":0,"cover":0}`)
	r.must("payer", record.Amend, "q", `{"params":{"cover":0}}`)
	r.skipTo(34 * ledgerDay)
	r.wantClaimPaid("q", 748, 0)
	r.claimWith("other", `{"incident":"idle"}`, strikeAt(730))
	q := r.claimWith("q", `{"incident":"first"}`, strikeAt(730))
	if state := r.policy("q").State(0); q.Paid != 1000 || string(state) != `{"claims":1}` {
		t.Errorf("it is %s, and leaves the state %s", ledgerTell(q), state)
	}
}
