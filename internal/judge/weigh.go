package judge

import "github.com/tallyhall/tallyhall/internal/contract"

// A finding says whether one answer bears out another.
type finding uint8

const (
	pending finding = iota
	borneOut
	contradicted
)

// weigh finishes a comparison, asking the model whatever the contract leaves to it.
func (j *Judge) weigh(t *task, c *contract.Comparison, l *look) finding {
	if c.Differs != "" {
		return contradicted
	}
	result := borneOut
	for _, judgment := range c.Judgments {
		call := l.call.judging(judgment)
		j.await(t, call)
		if l.check == checked && call.phase == answered && !call.reply.Yes {
			call = j.bestOfThree(t, call)
		}
		if call == nil || call.phase != answered {
			result = pending
		} else if !call.reply.Yes {
			return contradicted
		}
	}
	return result
}

// compare applies the contract's rules. An answer on which they fail is
// equivalent to nothing, so that identical failures never count as agreement.
func (t *task) compare(proposed, own contract.Answer) *contract.Comparison {
	c, err := t.Case.Compare(proposed, own)
	if err != nil {
		c = contract.Comparison{Differs: "award"}
	}
	return &c
}
