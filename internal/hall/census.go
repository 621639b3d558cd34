package hall

import (
	"bytes"
	"cmp"
	"slices"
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
