package order

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

const leastPollGap = 5 * time.Millisecond

func TestTheFrontierIsKnownThroughAHaltButNotAlone(t *testing.T) {
	virtual.Parallel(t, testTheFrontierIsKnownThroughAHaltButNotAlone)
}

func testTheFrontierIsKnownThroughAHaltButNotAlone(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(0)
	reached := c.nodes[0].Head()
	c.stop(2, 3)
	halted := time.Now()
	c.await("two of four to show where the log has halted", func() bool {
		height, isKnown := c.nodes[0].Frontier(halted, leastPollGap)
		if isKnown && height+1 < reached {
			t.Fatalf("the frontier is %d, though the log reached %d", height, reached)
		}
		return isKnown
	})
	c.stop(1)
	if height, isKnown := c.nodes[0].Frontier(time.Now(), leastPollGap); isKnown {
		t.Errorf("a node that hears nobody takes %d for the frontier", height)
	}
}

func TestReadersShareOneQuestionAndTakeNoAnswerToAnEarlierOne(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		r := &route{stand: stand{position: position{height: 7}}, asOf: time.Now()}
		for height := int64(8); height < 10; height++ {
			time.Sleep(2 * leastPollGap)
			came := time.Now()
			for range 100 {
				if said := r.poll(came, leastPollGap); said.height != 0 {
					t.Fatalf("a reader took height %d, from before it came", said.height)
				}
				time.Sleep(time.Millisecond)
			}
			if sent := r.takeOutbox(new(questions)); len(sent) != 1 || r.owesAnswer() {
				t.Fatalf("%d questions left, and the member owes an answer: %t", len(sent), r.owesAnswer())
			}
			r.stand.height, r.asOf = height, time.Now()
			if said := r.poll(came, leastPollGap); said.height != height {
				t.Fatalf("a reader took height %d for %d", said.height, height)
			}
		}
	})
}
