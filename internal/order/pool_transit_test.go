package order

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestALargeOfferIsNotRepeatedWhileItIsOnItsWayOrKept(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		copies, tx := transit{}, make([]byte, 2*largeOffer)
		routes := []*route{{state: routeLinked}, {state: routeLinked}, {state: routeLinked}}
		offer := func(at position) (sent int) {
			copies.sweep()
			for _, r := range routes {
				copies.send(r, idOf(tx), newFrame(kindOffer, at, tx))
				sent += min(len(r.takeOutbox(new(questions))), 1)
			}
			return sent
		}
		if offer(position{1, 0}) != 3 || offer(position{2, 0}) != 0 || !copies.isFull(idOf(tx)) {
			t.Error("it was offered again before any copy had arrived")
		}
		routes[0].asOf = time.Now()
		if copies.isFull(idOf(tx)) || offer(position{1, 1}) != 0 || offer(position{2, 0}) != 1 {
			t.Error("a member that has got it must be offered it again at another height, and only there")
		}
		time.Sleep(2 * keptOffer)
		if offer(position{2, 0}) != 3 {
			t.Error("members that do not answer have stopped it for good")
		}
	})
}

func TestAnEntryIsGivenUpAfterItsLifetime(t *testing.T) {
	p := newPool(0, 4, 1)
	p.lifetime = 100
	if err := p.add(0, 1, entryTx([]byte("a")), false); err != nil {
		t.Fatal(err)
	}
	for _, height := range []int64{99, 100} {
		p.onBlock(height, nil)
		if p.hasOwn() != (height < 100) {
			t.Errorf("after block %d, it is kept: %t", height, p.hasOwn())
		}
	}
}
