package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

const keepsToAnotherFeed = `{"params":{"feed":"http://other.example/week.json"},"earlier":"keep"}`

// Each case is some of: a greater shock from before the cover, a move, and less cover.
func TestAWatchClaimsALaterPartWhateverHasChangedSinceTheFirst(t *testing.T) {
	changes := map[string]func(*stage){
		"the same terms": func(*stage) {},
		"cancelled":      func(l *stage) { l.must("payer", record.Cancel, "p", "{}") },
		"lowered": func(l *stage) {
			l.must("payer", record.Amend, "p", `{"params":{"tiers":[{"magnitude":6,"payout":500}]}}`)
		},
	}
	for name, change := range changes {
		for _, also := range []string{"", "kept", "hidden", "kept and hidden"} {
			t.Run(name+" "+also, func(t *testing.T) {
				l := watchedQuakes(t, longWindow, "")
				shocks := []any{feedShock(time.Hour, 6.2)}
				if strings.Contains(also, "hidden") {
					shocks = append(shocks, feedShock(-time.Hour, 8))
				}
				l.feedFrom(2*time.Hour, shocks...)
				if strings.Contains(also, "kept") {
					l.must("payer", record.Move, "p", keepsToAnotherFeed)
				}
				change(l)
				l.feedFrom(4*ledgerDay, append(shocks, feedShock(4*ledgerDay-time.Hour, 7.5))...)
				l.wantPaidInTheEnd(50000)
			})
		}
	}
}

func TestAWatchClaimsAnIncidentThatIsReportedAfterAKeep(t *testing.T) {
	l := watchedQuakes(t, longWindow, "")
	l.feedFrom(2 * time.Hour)
	l.must("payer", record.Move, "p", keepsToAnotherFeed)
	l.feedFrom(3*time.Hour, feedShock(time.Hour, 6.2))
	l.wantPaidInTheEnd(1000)
}

func TestAPayersClaimOnALaterPartReachesTheKeptEditionWhileItIsReported(t *testing.T) {
	l := watchedQuakes(t, longWindow, "")
	l.must("payer", record.Watch, "p", "null")
	l.feedFrom(2*time.Hour, feedShock(time.Hour, 6.2))
	l.must("payer", record.Ask, "p", "{}")
	l.pass(10 * time.Second)
	l.must("payer", record.Move, "p", keepsToAnotherFeed)
	l.feedFrom(4*ledgerDay, feedShock(4*ledgerDay-time.Hour, 7.5))
	l.must("payer", record.Ask, "p", "{}")
	l.pass(30 * time.Second)
	l.wantPaidInTheEnd(50000)
}

func TestClaimsBehindAFindingDelayNoNewIncident(t *testing.T) {
	l := watchedQuakes(t, "", "")
	main := feedShock(100*time.Hour, 7.1)
	l.feedFrom(2*time.Hour, feedShock(time.Hour, 6.1))
	l.feedFrom(101*time.Hour, main)
	l.feedFrom(199*time.Hour, main)
	l.pass(9 * time.Minute)
	l.feed(main, feedShock(199*time.Hour, 7.6))
	l.pass(time.Minute)
	l.wantPaidInTheEnd(51000) // The last is apart from the first, but not from the second.
}

func TestAWatchLooksForALesserIncidentThatItHasNeverSeenAlone(t *testing.T) {
	l := watchedQuakes(t, "", "")
	l.feedFrom(12*ledgerDay, feedShock(ledgerDay, 6.1), feedShock(11*ledgerDay, 7.5))
	l.wantPaidInTheEnd(51000)
}

func TestOtherArgsInANewEditionLoseNoClaimUnderTheOld(t *testing.T) {
	l := watchedQuakes(t, "", "")
	l.must("payer", record.Watch, "p", "null")
	for name, edit := range map[string]*strings.Replacer{
		"one_more": strings.NewReplacer("\nargs:\n", "\nargs:\n  reference: {type: slug}\n"),
		"renamed":  strings.NewReplacer("args.day", "args.date", "  day:", "  date:"),
	} {
		l.must("payer", record.Publish, "", strings.Replace(edit.Replace(string(examples.Source("earthquake_cover"))), "name: earthquake_cover", "name: "+name, 1))
	}
	l.feedFrom(2*time.Hour, feedShock(time.Hour, 7.5))
	if refusal := l.hall.Vet(new(l.sign("payer", record.Move, "p", `{"template":"renamed"}`))); refusal == nil || refusal.Code != accounts.Conflict {
		t.Fatalf("a move that takes an arg away, with no consent, gave %v", refusal)
	}
	l.must("payer", record.Move, "p", `{"template":"one_more","propose":true}`)
	l.must("claimant", record.Move, "p", `{"template":"one_more"}`)
	sees := l.mind
	l.mind = func(d kernel.Duty) conduct {
		if d.Asker.Edition.Moves > 0 {
			return conduct{answer: "nothing"}
		}
		return sees(d)
	}
	l.must("claimant", record.Ask, "p", `{"reference":"mine"}`)
	l.pass(time.Minute)
	l.wantPaidInTheEnd(50000)
}
