package liar

import "github.com/tallyhall/tallyhall/internal/record"

// withhold commits at once, so that the hall counts on its vote and closes the
// commitments without calling more seats, and then never reveals.
func withhold(*Liar) conduct {
	return conduct{
		plot:  func(*sitting) plan { return plan{deed: withholds} },
		blind: plan{deed: withholds, vote: record.Vote("never shown")},
	}
}
