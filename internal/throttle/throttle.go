// Package throttle paces the work that no request of the present block has asked for, such as chores that have come due
// and questions that have piled up. Any amount of that can be ready at once, and a log may make ten blocks in a second.
//
// So the work gets a share of the hall's own time, by the prices that rations use. Validators may be far slower than
// those prices suppose. A seal shows that most have applied a block, so only a few blocks' work may be ahead of the seals.
// If even that makes the seals late, less may be ahead, much as a TCP sender narrows its window.
package throttle

import "time"

const (
	share      = 70                     // percent of the time
	leastBurst = 300 * time.Millisecond // that can be saved up for one block, however quick the log is

	blocksAhead, leastAhead = 3, 400 * time.Millisecond // of the seals

	// The room ahead of the seals is counted in parts. A late seal takes a quarter of those that are left, and any other block gives one back.
	allParts, fewestParts = 128, 8
)

// A Log is how the log stands as a block begins.
type Log struct {
	Elapsed  time.Duration // since the last block
	Tick     time.Duration // between blocks, lately
	Unsealed uint64        // the oldest height that awaits its seal, or 0
	IsLate   bool          // that seal would have come by now, if the validators kept up
}

// A Throttle is part of the state. A copy that is made between blocks does not change with it.
type Throttle struct {
	_        struct{}      `cbor:",toarray"`
	Credit   time.Duration // from its share of the time
	Unsealed []done        // oldest first
	Withheld int           `since:"8"` // parts of the room
}

type done struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Work   time.Duration
}

// Rested returns a throttle that has saved up all that it can.
func Rested() Throttle { return Throttle{Credit: leastBurst} }

// Begin starts a block, and returns how much work that may do. That is negative while earlier blocks' excess is being paid off.
func (t *Throttle) Begin(log Log) time.Duration {
	t.Credit = min(t.Credit+log.Elapsed/100*share, max(log.Tick/100*share, leastBurst))
	ahead, earlier := time.Duration(0), t.Unsealed
	t.Unsealed = nil
	for _, block := range earlier {
		if log.Unsealed > 0 && block.Height >= log.Unsealed {
			ahead, t.Unsealed = ahead+block.Work, append(t.Unsealed, block)
		}
	}
	if log.IsLate && ahead > t.room(log)/2 { // Otherwise other work is to blame.
		t.Withheld = min(t.Withheld+(allParts-t.Withheld)/4, allParts-fewestParts)
	} else {
		t.Withheld = max(t.Withheld-1, 0)
	}
	return min(t.Credit, t.room(log)-ahead)
}

func (t *Throttle) room(log Log) time.Duration {
	return max(blocksAhead*log.Tick, leastAhead) * time.Duration(allParts-t.Withheld) / allParts
}

// Spend notes the work that a block has done, which may be more than it was allowed.
func (t *Throttle) Spend(height uint64, work time.Duration) {
	if work > 0 {
		t.Credit, t.Unsealed = t.Credit-work, append(t.Unsealed, done{Height: height, Work: work})
	}
}
