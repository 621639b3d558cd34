package hall

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

func TestTheLastLeaderAloneDoesNotDecideWhoIsBlamed(t *testing.T) {
	failed := func(v record.Validator) *Round { return &Round{Leader: v, End: BadProposal, Detail: "divides by zero"} }
	fell := func(v record.Validator) *Round { return &Round{Leader: v, End: Rejected} }
	for want, rounds := range map[string][]*Round{
		"the contract failed: divides by zero": {failed(0), fell(5), failed(1), fell(5), fell(5)},
		"no answer was agreed in 3 rounds":     {fell(0), fell(1), failed(5)},
	} {
		if got := (&Question{Rounds: rounds}).whyNoRoundSucceeded(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
