package hall

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/throttle"
)

// A clock keeps the network's own time, by which windows, patience and deadlines run.
// It follows the voters' clocks, but one block moves it by little more than a block
// usually takes. So when a halted log resumes, nothing has run out unseen.
type clock struct {
	Now      certificate.Moment
	Voted    int64                // the voters' median at the last block, in Unix milliseconds
	Owed     time.Duration        // has passed by that median, but not yet by the blocks' dates
	Tick     time.Duration        // between blocks, lately
	Beat     time.Duration        // the same, but hardly moved by one long gap
	Unsealed []certificate.Moment // the heights that await their seals, oldest first
	Stopped  bool                 // while the network is closed
}

const (
	firstTick = 500 * time.Millisecond
	// An idle log slows to about a block a second, and that is no halt.
	leastHalt, mostTick = 1250 * time.Millisecond, certificate.LongestBlock

	// CreepTime is what the log's voters have seen to pass, at least, for each block whose date grows by a single millisecond.
	CreepTime = 800 * time.Millisecond

	// usualSealing is the most blocks that a seal takes in a network that keeps up.
	usualSealing = 6
	// farBehind is the least time for which a seal must be late, before new questions are refused.
	farBehind = 4 * time.Second
)

func (c *clock) tick(block Block) certificate.Moment {
	voted, elapsed := block.Time.Add(-block.Lag).UnixMilli(), time.Duration(0)
	if !c.Now.IsZero() {
		most := min(max(2*c.Tick, leastHalt), mostTick)
		elapsed = time.Duration(min(max(voted-c.Voted, 0), most.Milliseconds())) * time.Millisecond
		// Neither the median nor the date goes back. When clocks that ran ahead are
		// put right, those creep until they catch up, and blocks keep time instead.
		dated := block.Time.UnixMilli() - c.Now.Unix
		if elapsed == time.Millisecond && dated <= 1 {
			elapsed = CreepTime
		} else if elapsed == time.Millisecond {
			elapsed = c.Beat
		}
		c.Beat += (min(elapsed, 2*c.Beat) - c.Beat) / 8
		c.Tick += (elapsed - c.Tick) / 8
		// Dates creep only if the voters find them far ahead, and then they bound nothing.
		if dated > 1 || voted-c.Voted > 1 {
			elapsed = c.within(elapsed, time.Duration(min(dated, 2*mostTick.Milliseconds()))*time.Millisecond)
		}
	}
	elapsed = max(min(elapsed, c.headroom()), c.leastStep())
	c.Now = certificate.Moment{Height: block.Height, Clock: c.Now.Clock + elapsed, Unix: block.Time.UnixMilli()}
	c.Voted = voted
	return c.Now
}

// leastStep is how far the clock always moves, so that no two blocks share a reading and none reads 0.
// If it is to stand still for long, the steps must add up to nothing that a window would miss.
func (c *clock) leastStep() time.Duration {
	if c.Stopped || c.lagging() {
		return time.Nanosecond
	}
	return time.Millisecond
}

// within keeps the clock from running faster than the blocks' dates, or a window would close before
// the date that was given for it. The median is a block behind those, so what is held back is
// made up later. That is bounded, since a proposer can bring it on at once with a late date.
func (c *clock) within(voted, dated time.Duration) time.Duration {
	elapsed := max(0, min(c.Owed+voted, dated))
	c.Owed = min(c.Owed+voted-elapsed, leastHalt)
	return elapsed
}

func (c *clock) forBooks() accounts.Now {
	return accounts.Now{Height: c.Now.Height, Clock: c.Now.Clock, Unix: c.Now.Unix, Tick: c.Tick, Unsealed: c.oldestUnsealed()}
}

func (c *clock) forThrottle(elapsed time.Duration) throttle.Log {
	oldest := c.oldestUnsealed()
	return throttle.Log{Elapsed: elapsed, Tick: c.Tick, Unsealed: oldest, IsLate: oldest > 0 && c.Now.Height > oldest+usualSealing}
}

// oldestUnsealed returns 0 if no height awaits its seal.
func (c *clock) oldestUnsealed() uint64 {
	if len(c.Unsealed) == 0 {
		return 0
	}
	return c.Unsealed[0].Height
}

func (c *clock) sealed(height uint64) {
	c.Unsealed = slices.DeleteFunc(c.Unsealed, func(m certificate.Moment) bool { return m.Height <= height })
}

// headroom is how much further the clock may run. A seal needs over half of the validators to have
// applied its block, so one that is late shows that most have yet to see what has begun since.
func (c *clock) headroom() time.Duration {
	if c.Stopped {
		return 0
	} else if len(c.Unsealed) == 0 {
		return mostTick
	}
	return c.Unsealed[0].Clock + max(usualSealing*c.Tick, time.Second) - c.Now.Clock
}

// lagging reports whether most validators are far behind the log, for want of processors.
func (c *clock) lagging() bool {
	if len(c.Unsealed) == 0 {
		return false
	}
	blocks := c.Now.Height - c.Unsealed[0].Height
	return blocks > 2*usualSealing && time.Duration(blocks)*c.Tick > farBehind
}
