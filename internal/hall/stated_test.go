package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestNoLiarMovesTheBeginningThatAPayoutStates(t *testing.T) {
	t.Parallel()
	for _, pays := range []string{"", "pays: once\n", everyTime} {
		l := newLedgerHall(t, 4)
		l.must("payer", record.Publish, "", pays+strike)
		const claims = 24
		for i := range claims {
			l.create("strike", fmt.Sprint("p", i), oldTerms)
		}
		l.skipTo(30 * ledgerDay)
		l.mind = func(d kernel.Duty) conduct {
			if d.To == 0 {
				return conduct{answer: strikeAt(699)}
			}
			return conduct{answer: strikeAt(700)}
		}
		for i := range claims {
			q := l.await(l.ask(fmt.Sprint("p", i), fmt.Sprint("x", i)), time.Minute)
			if want := founded.Add(700 * time.Hour).UTC().Format(time.RFC3339); q.Paid == 0 || !strings.Contains(string(q.Outcome().Answer), want) {
				t.Fatalf("under %q it is %s, and the incident began at %s", pays, tellOf(q), want)
			}
		}
	}
}

// The second strike is known only by the day on which the first one's hours end.
func TestADoubtfulDayIsNotCalledADisagreement(t *testing.T) {
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", strike)
	l.create("strike", "p", oldTerms)
	l.skipTo(40 * ledgerDay)
	l.claimWith("p", `{"incident":"first"}`, strikeAt(700))
	l.allAnswer(strikeOn(772, 60))
	if q := l.await(l.ask("p", "second"), 10*time.Minute); !isInDoubt(q) {
		t.Errorf("every seat agreed, and it is %s", tellOf(q))
	}
}
