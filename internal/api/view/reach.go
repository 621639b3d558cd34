package view

import (
	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/ballot"
)

// Reckoner keeps the bars that the API has worked out, to show them or to check an export.
var Reckoner = new(ballot.Reckoner)

// Reach returns the worst that liars can do in a network of some size, however many are drawn last.
// The bars are rounded to whole seats, so the worst can lie anywhere between nobody and a third.
func Reach(validators, committee int, s ballot.Strictness) (r client.Reach) {
	for last := range ballot.Liars(validators) + 1 {
		l := Reckoner.Ladders(ballot.Population{Validators: validators, Last: last, Committee: committee}, s)
		r.FalsePayout, r.WrongNo = max(r.FalsePayout, l.SureRisk), max(r.WrongNo, l.PlainRisk)
		r.Undetermined = max(r.Undetermined, l.BlockRisk)
	}
	return r
}
