package steering

import (
	"encoding/binary"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A slow block gathers more votes, which make the next one slower. The budget of seats does not see that, since it follows
// only the hall. So a node refuses a share of the new questions once a step is both long and full. A step that is
// only long is due to distance, or to faulty proposers, and refusing would not shorten it.
const (
	longStep = 2 * time.Second
	// fullStep is how many seats are called in it, for each validator. Among 400, so many fill a block.
	fullStep = 200
	// A question is refused by every node or by none for this long, since a client believes a refusal only from two.
	sameRefusals = 4 * time.Second
)

// congestion is the chance that a new question is refused. It grows from nothing at a long and full step,
// to all at twice that. A door that only opened and shut would swing, since a question's votes follow it by seconds.
func (s *Steering) congestion() int {
	step := s.is.Step.Usual
	seats := s.is.Budget.Lately * step.Milliseconds() / spendingMemory.Milliseconds() / creditUnit
	long, full := int64(certain*step/longStep), certain*seats/int64(fullStep*s.k.Roster().Size())
	return int(min(max(min(long, full)-certain, 0), certain))
}

// Sheds reports whether a node should refuse a new question because the log is congested. Only the busiest payers are refused.
func (s *Steering) Sheds(payer string, id record.QuestionID) bool {
	chance, l := s.congestion(), s.is.Lanes[payer]
	if chance == 0 || l == nil || !s.busiest(l) {
		return false
	}
	lot := record.Hash("shed", id[:], record.Number(int(s.now.Clock/sameRefusals)))
	return int(binary.BigEndian.Uint32(lot[:])%certain) < chance
}
