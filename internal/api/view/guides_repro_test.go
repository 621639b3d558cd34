package view

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/known"
)

// A Reach is "the worst that a third of the validators can do by lying", however many are benched.
func TestTheReachIsNotTheWorstCase(t *testing.T) {
	known.Bug(t, "G14")
	strictness := ballot.Strictness{Nines: 9}
	for _, validators := range []int{4, 16, 46, 400} { // 4 is the control
		said, worst := Reach(validators, 5, strictness), Reach(validators, 5, strictness)
		for benched := range ballot.Liars(validators) + 1 {
			l := ballot.LaddersFor(ballot.Population{Validators: validators, Last: benched, Committee: 5}, strictness)
			worst.FalsePayout, worst.WrongNo = max(worst.FalsePayout, l.SureRisk), max(worst.WrongNo, l.PlainRisk)
		}
		if said != worst {
			t.Errorf("%d validators: it says a false payout %.3g and a wrong no %.3g, but with some benched they are %.3g and %.3g",
				validators, said.FalsePayout, said.WrongNo, worst.FalsePayout, worst.WrongNo)
		}
	}
}
