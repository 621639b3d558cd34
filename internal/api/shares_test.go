package api

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/turns"
)

func TestOneClientCannotTakeEverySlot(t *testing.T) {
	slots := newShares(maxRequests)
	grab := func(remote string) (held []func()) {
		for {
			release, ok := slots.take(turns.ClientAt(remote), 1)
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

// Anyone can say that it holds a policy that has yet to be made, and that refusal too goes on the log.
func TestStrangersCannotUseUpTheRefusalsOfTrueHolders(t *testing.T) {
	s, r := new(server), &record.Request{App: record.HolderName(make([]byte, ed25519.PublicKeySize))}
	carried := func(code accounts.RefusalCode) (n int) {
		for n < 1000 && s.affords(r, &accounts.Refusal{Code: code, Unsettled: true, Debt: time.Second}) {
			n, r.Until = n+1, r.Until+1
		}
		r.Until++
		return n
	}
	if strangers, holders := carried(accounts.NotFound), carried(accounts.TooLate); strangers == 0 || holders < 10*strangers {
		t.Errorf("it carried %d for strangers, and then %d for holders", strangers, holders)
	}
}
