package hall_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestALiarsVoteWithOneSiteTooManyChangesNoOther(t *testing.T) {
	const long = `{"hours": 55}`
	for liar := range record.Validator(7) {
		n := newNewsroom(t, 7)
		n.mind = func(duty kernel.Duty) conduct {
			if duty.To != liar || duty.Kind != kernel.Sit {
				return conduct{answer: long}
			}
			template := duty.Case.Template()
			vote := duty.Case.VoteOf(reportOf(template, long))
			vote.Voices = slices.Insert(vote.Voices, 0, contract.Voice{})
			commit := record.CommitTo(duty.Voter(liar), template.PackVote(vote), record.Salt{byte(liar)})
			n.stage.say(1, liar, record.Records{Commits: []record.Commit{commit}})
			return conduct{answer: "silent"}
		}
		if q := n.end(n.claimOn("over-48"), time.Minute); q.Paid != 100 {
			t.Errorf("with validator %d lying, the claim was paid %d: %s", liar, q.Paid, q.Reason)
		}
	}
}

// The threshold is raised during an incident, whose later part has the earlier terms only because the question knows of its beginning.
// In the appeal two sites are gone for one seat, and what its vote comes to turns on those terms.
func TestARestoredHallHearsALaterPartUnderTheSameTerms(t *testing.T) {
	l := newLedgerHall(t, 7)
	closure := func(hours int, began time.Duration) string {
		return fmt.Sprintf(`{"hours": %d, "began": %q}`, hours, afterFounding(began))
	}
	l.createToChange("dated", `{"threshold": 48}`)
	l.book(20*time.Second, record.Amend, `{"params": {"threshold": 90}}`)
	l.skipTo(time.Minute)
	l.claim("p", closure(55, 10*time.Second))

	l.alone = false
	l.mind = func(d kernel.Duty) conduct {
		if d.Appeal && d.To == 0 {
			return conduct{sites: []string{closure(50, 30*time.Second), "nothing", "nothing"}}
		}
		return conduct{answer: closure(55, 30*time.Second)}
	}
	id := l.ask("p", "later")
	(&newsroom{stage: l}).accept(id)
	l.must("payer", record.Appeal, id.String(), "")
	l.run(time.Minute)
	if q := l.ended[id]; q == nil || len(q.Begun) == 0 || q.Outcome().Ruling.Award != 100 {
		t.Errorf("the later part is %s", ledgerTell(q))
	}
}
