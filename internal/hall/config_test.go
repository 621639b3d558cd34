package hall_test

import (
	"math"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
)

func TestAHugeCommitteeDecidesAClaimThatPays(t *testing.T) {
	s := newLedgerHall(t, 4, func(c *hall.Config) { c.Committee = math.MaxInt })
	s.hints = true
	s.create("plain", "p", `{"threshold":48}`)
	if q := s.claim("p", `{"hours":53}`); q.Paid != 100 {
		t.Errorf("it was paid %d, want 100", q.Paid)
	}
}
