package hall_test

import (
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
		n.cold = true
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
