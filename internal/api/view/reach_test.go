package view

import (
	"math"
	"testing"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

func TestWhatNetworksReach(t *testing.T) {
	if r := Reach(400, 5, ballot.Strictness{Nines: 9}); r.FalsePayout > 1e-9 || r.WrongNo > 0.02 || r.Undetermined > 1e-6 {
		t.Errorf("400 validators must keep promises 6 and 7: %+v", r)
	}
	// Among 7, the two liars and one slip of the other five leave nobody with a bar.
	if r := Reach(7, 5, ballot.Strictness{Nines: 9}); math.Abs(r.Undetermined-(1-math.Pow(39.0/40, 5))) > 1e-9 {
		t.Errorf("7 validators: %+v", r)
	}
}

// A Reach is "the worst that a third of the validators can do by lying", however many are benched.
func TestTheReachIsNotTheWorstCase(t *testing.T) {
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
