package api

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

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
