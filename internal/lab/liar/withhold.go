package liar

import (
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// withhold commits at once, so that the hall counts on its vote and closes the
// commitments without calling more seats, and then never reveals. It leads
// honestly, which earns back some of the standing that this costs.
func withhold(*Liar) conduct {
	return conduct{
		vote: func(*hall.Matter) record.Vote { return record.Agree },
		take: func(duty hall.Duty) bool {
			return duty.Kind == hall.Reveal || duty.Kind == hall.Sit && duty.Proposal == nil
		},
	}
}
