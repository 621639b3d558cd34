package hall

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// A Census counts the open questions, for people. No rule depends on it.
type Census struct {
	Pending, Accepted, Disputed int // each question is in one of the three

	Oldest, Disputes []*Question // the first few to have been asked
}

// Census visits every open question, and keeps few of them in each list.
func (h *Hall) Census(few int) (c Census) {
	for _, q := range h.Questions {
		switch {
		case q.Status == Pending:
			c.Pending++
		case q.Disputed():
			c.Disputed++
			c.Disputes = keepOldest(c.Disputes, q, few)
		default:
			c.Accepted++
		}
		c.Oldest = keepOldest(c.Oldest, q, few)
	}
	return c
}

func keepOldest(list []*Question, q *Question, few int) []*Question {
	if len(list) == few && (few == 0 || byAge(q, list[few-1]) > 0) {
		return list
	}
	i, _ := slices.BinarySearchFunc(list, q, byAge)
	return slices.Insert(list, i, q)[:min(len(list)+1, few)]
}

func byAge(a, b *Question) int {
	return cmp.Or(cmp.Compare(a.Asked.Height, b.Asked.Height), bytes.Compare(a.ID[:], b.ID[:]))
}

// A Pulse is how the network is doing, for operators.
type Pulse struct {
	Benched, Absent int
	Ballots, Seats  int           // open ones, and those called to them
	Step            time.Duration // from a duty to its record on the log
	Late            float64       // the share of committee seats that miss their deadline
}

// Pulse returns the network's pulse.
func (h *Hall) Pulse() Pulse {
	p := Pulse{Benched: h.Bench.Len(), Ballots: len(h.live), Step: h.Pace.Step.Typical, Late: float64(h.Pace.Late.chance()) / ballot.Certain}
	for _, b := range h.live {
		p.Seats += len(b.Seats)
	}
	for v := range h.Members {
		if h.Members[v].Absent && !h.gone.Has(v) {
			p.Absent++
		}
	}
	return p
}
