package view

import (
	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/ballot"
)

// Reach returns the worst that liars can do in a network of some size, with nobody or a third drawn last.
func Reach(validators, committee int, s ballot.Strictness) (r client.Reach) {
	for _, last := range []int{0, ballot.Liars(validators)} {
		l := ballot.LaddersFor(ballot.Population{Validators: validators, Last: last, Committee: committee}, s)
		r.FalsePayout, r.WrongNo = max(r.FalsePayout, l.SureRisk), max(r.WrongNo, l.PlainRisk)
		r.Undetermined = max(r.Undetermined, l.BlockRisk)
	}
	return r
}
