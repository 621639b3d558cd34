package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// dayOver is when the day on which a [removal] starts is over in every zone.
const dayOver = 748 * time.Hour

func TestNoChangeCutsADayThatHasBegun(t *testing.T) {
	for body, kind := range map[string]record.Kind{
		`{}`: record.Cancel, `{"from":` + insuredAt(721*time.Hour) + `}`: record.Cancel,
		`{"params":{"cover":0}}`: record.Amend, `{"params":{"payout":1}}`: record.Amend, `{"until":` + insuredAt(721*time.Hour) + `}`: record.Amend,
		`{"params":{"feed":"new"},"earlier":"keep"}`: record.Move, `{"params":{"feed":"new","payout":1}}`: record.Move,
	} {
		t.Run(body, func(t *testing.T) {
			r := newRemoval(t)
			r.must("payer", kind, "p", body)
			r.skipTo(34 * ledgerDay)
			if q := r.try(1, strikeAt(dayOver/time.Hour)); q.Paid > 1 {
				t.Errorf("the change did not come with the next day: it is %s", ledgerTell(q))
			}
			r.try(1, strikeOn(719, 60))
			r.wantInAll(1000)
		})
	}
}

// A page's plain day is not read in the policy's zone, so midnight there does not end it.
func TestAChangeWaitsUntilTheDayIsOverEverywhere(t *testing.T) {
	r := newRemoval(t)
	r.publish(2, "params: {", "params: {zone: zone, ", "within: 72h", "within: 72h, zone: zone")
	r.create("strike@2", "zoned", `{"feed":"old","payout":1000,"cover":3500,"zone":"Asia/Tokyo"}`)
	r.must("payer", record.Cancel, "zoned", "{}")
	if end := time.UnixMilli(r.hall.Books().Contract("zoned").End()); end.Sub(founded) != dayOver {
		t.Errorf("it ends at %v", end.UTC())
	}
}

func TestCoverCanBeExtendedOnItsLastDay(t *testing.T) {
	r := newRemoval(t, `"cover":{"until":`+insuredAt(721*time.Hour)+`}`)
	if refused := r.offer(r.sign("payer", record.Amend, "p", `{"params":{"payout":1}}`)); refused == nil || refused.Code != accounts.Conflict {
		t.Errorf("terms that could never apply got %v", refused)
	}
	r.must("payer", record.Amend, "p", `{"ends":"+30d"}`)
	r.skipTo(34 * ledgerDay)
	r.try(1, strikeOn(719, 60))
	r.wantInAll(1000)
}

func TestALossOnTheDayOfARenewalIsPaidWithinBothLimits(t *testing.T) {
	for cover, want := range map[int]int64{3500: 1000, 400: 400} {
		t.Run(fmt.Sprint(cover), func(t *testing.T) {
			r := newRemoval(t, `"cover":{"until":`+insuredAt(721*time.Hour)+`}`)
			r.must("payer", record.Renew, "p", fmt.Sprintf(`{"ends":"+300d","params":{"cover":%d}}`, cover))
			r.skipTo(34 * ledgerDay)
			r.try(1, strikeOn(719, 60))
			r.try(1, strikeOn(719, 60))
			r.wantInAll(want)
			r.try(1, strikeAt(719))
			r.wantInAll(1000)
		})
	}
}

// accepted has the payer ask on a policy, and returns once an answer stands.
func (r removal) accepted(policy, report string) record.QuestionID {
	r.allAnswer(report)
	id := r.must("payer", record.Ask, policy, "{}")
	(&newsroom{stage: r.stage}).accept(id)
	return id
}

func TestAnAcceptedClaimOutlivesItsCover(t *testing.T) {
	for name, appealFinds := range map[string]int{"with no appeal": 0, "upheld": 60, "corrected": 90} {
		t.Run(name, func(t *testing.T) {
			r := newRemoval(t, `"cover":{"until":`+insuredAt(721*time.Hour)+`}`)
			id := r.accepted("p", strikeOn(719, 60))
			r.skipTo(722 * time.Hour)
			if appealFinds > 0 {
				r.allAnswer(strikeOn(719, appealFinds))
				r.must("payer", record.Appeal, id.String(), "")
			}
			r.wantExportable(r.await(id, 5*time.Minute))
			r.wantInAll(1000)
		})
	}
}

// The policy has no claimant, so it changes at once. The strike is first reported after that.
func TestAnEarlyClaimIsNotPaidByTermsThatHaveEndedSince(t *testing.T) {
	for kind, body := range map[record.Kind]string{record.Cancel: `{}`, record.Amend: `{"params":{"payout":100}}`, record.Move: `{"params":{"feed":"new","payout":100},"earlier":"keep"}`} {
		t.Run(body, func(t *testing.T) {
			r := newRemoval(t)
			r.must("payer", record.Create, "strike", `[{"id":"own","params":{"feed":"old","payout":1000,"cover":3500}}]`)
			r.skipTo(40 * ledgerDay)
			id := r.accepted("own", "nothing")
			r.must("payer", kind, "own", body)
			r.skipTo(40*ledgerDay + time.Hour)
			r.allAnswer(strikeOn(960, 60))
			r.must("payer", record.Appeal, id.String(), "")
			q := r.await(id, 5*time.Minute)
			if least := map[record.Kind]int64{record.Amend: 100, record.Move: 100}[kind]; q.Paid != least || !isInDoubt(q) {
				t.Errorf("it is %s", ledgerTell(q))
			}
			r.wantExportable(q)
		})
	}
}

// A keep that lowers nothing leaves its day to the old edition, and no later one.
func TestAnEarlyClaimIsPaidByAKeptEditionOnlyForItsLastDay(t *testing.T) {
	for hour, want := range map[time.Duration]int64{960: 1000, 1008: 0} {
		t.Run(fmt.Sprint(want), func(t *testing.T) {
			r := newRemoval(t)
			r.must("payer", record.Create, "strike", `[{"id":"own","params":{"feed":"old","payout":1000,"cover":3500}}]`)
			r.skipTo(40 * ledgerDay)
			id := r.accepted("own", "nothing")
			r.must("payer", record.Move, "own", `{"params":{"feed":"new"},"earlier":"keep"}`)
			r.skipTo((hour + 1) * time.Hour)
			r.allAnswer(strikeOn(hour, 60))
			r.must("payer", record.Appeal, id.String(), "")
			if q := r.await(id, 5*time.Minute); q.Paid != want {
				t.Errorf("it is %s", ledgerTell(q))
			}
			r.await(r.accepted("own", strikeOn(hour, 60)), 5*time.Minute)
			if paid := r.paidOn("own"); paid != 1000 {
				t.Errorf("both editions paid %d in all", paid)
			}
		})
	}
}

// A loss on the day of a change may have come just before it or just after, and the pages are the same. Both are owed
// the old sum, since the change waits. From the next day on, a claim that was filed early gets no more than a new one.
func TestAnEarlyClaimGainsNothingOnceAChangeIsPutOff(t *testing.T) {
	for kind, body := range map[record.Kind]string{record.Cancel: `{}`, record.Amend: `{"params":{"payout":100}}`} {
		later := map[record.Kind]int64{record.Amend: 100}[kind]
		for report, owed := range map[string]int64{strikeOn(719, 60): 1000, strikeOn(743, 60): later, strikeOn(767, 60): later, strikeAt(dayOver / time.Hour): later} {
			t.Run(body+report, func(t *testing.T) {
				r := newRemoval(t)
				early := r.accepted("p", "nothing")
				r.must("payer", kind, "p", body)
				r.skipTo(34 * ledgerDay)
				r.allAnswer(report)
				r.must("payer", record.Appeal, early.String(), "")
				r.wantExportable(r.await(early, 5*time.Minute))
				r.try(1, report)
				r.wantInAll(owed)
			})
		}
	}
}

func TestAnOldPayoutDoesNotLastIntoALaterRenewal(t *testing.T) {
	r := newRemoval(t, `"cover":{"until":`+insuredAt(721*time.Hour)+`}`)
	r.must("payer", record.Move, "p", `{"params":{"feed":"new"}}`)
	r.must("payer", record.Renew, "p", `{"ends":"+300d","params":{"payout":10}}`)
	r.skipTo(34 * ledgerDay)
	r.wantPaid(1, 730, 10)
	r.wantPaid(2, 730, 0)
}

func TestAnAppealThatFindsOnlyTheDayKeepsWhenALossWasSeen(t *testing.T) {
	r := newRemoval(t, `"cover":{"until":`+insuredAt(721*time.Hour)+`}`)
	id := r.accepted("p", strikeAt(719))
	r.skipTo(722 * time.Hour)
	r.allAnswer(strikeOn(719, 60))
	r.must("payer", record.Appeal, id.String(), "")
	r.wantExportable(r.await(id, 5*time.Minute))
	r.wantInAll(1000)
}
