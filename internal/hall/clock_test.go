package hall

import (
	"testing"
	"time"
)

// Every third proposer dates its block as far ahead as it may, and the others can only add a millisecond to that.
func TestProposersSetTheDateButCannotHurryTheClock(t *testing.T) {
	const pace, blocks = 200 * time.Millisecond, 300
	c, began := clock{Tick: firstTick, Beat: firstTick}, time.Unix(1e9, 0)
	stamp := began
	for height := range uint64(blocks) {
		now := began.Add(time.Duration(height) * pace)
		if stamp = stamp.Add(time.Millisecond); height%3 == 0 {
			stamp = now.Add(2 * time.Second)
		}
		if at := c.tick(Block{Height: height + 1, Time: stamp, Lag: stamp.Sub(now)}); at.Unix != stamp.UnixMilli() {
			t.Fatalf("a block of %v is dated %d", stamp, at.Unix)
		}
	}
	if c.Now.Clock > blocks*pace {
		t.Errorf("in %v, the clock has run for %v", blocks*pace, c.Now.Clock)
	}
}
