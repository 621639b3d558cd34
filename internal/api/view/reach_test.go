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
