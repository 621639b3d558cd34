package steering

import (
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Two liars are counted as seats, and again as validators.
func TestLiarsWhoAreCountedTwiceWinNoTie(t *testing.T) {
	seated := [record.Troubles]int{record.Slow: 4, record.NoModel: 2}
	troubles := [record.Troubles]int{record.Slow: 4, record.NoModel: 4}
	if got := commonestOf(troubles, seated, 2); got != record.Slow {
		t.Errorf("the reason is that %s", got)
	}
}
