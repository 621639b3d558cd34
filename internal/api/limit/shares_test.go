package limit

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/fairqueue"
)

func TestOneClientCannotTakeEverySlot(t *testing.T) {
	const maxRequests = 8192
	slots := NewShares(maxRequests)
	grab := func(remote string) (held []func()) {
		for {
			release, ok := slots.Take(fairqueue.ClientAt(remote), 1)
			if !ok {
				return held
			}
			held = append(held, release)
		}
	}
	first := grab("[2001:db8::1]:1000")
	if len(first) != 6554 {
		t.Errorf("one client got %d of %d slots", len(first), maxRequests)
	}
	if more := grab("[2001:db8::2]:2000"); len(more) != 0 {
		t.Errorf("it got %d more under another address of its network", len(more))
	}
	second := grab("192.0.2.1:1000")
	if len(second) < 1000 {
		t.Errorf("a second client got %d", len(second))
	}
	for _, release := range append(first, second...) {
		release()
		release()
	}
	if slots.free != maxRequests || len(slots.held) != 0 {
		t.Errorf("in the end %d are free, and %v held", slots.free, slots.held)
	}
}
