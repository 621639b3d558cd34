package kernel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/known"
)

// afterDenials returns a policy's memory once it has read seven articles against a loss at each of some moments.
func afterDenials(moments []int) (kept []Recalled) {
	for i, moment := range moments {
		var read []Recalled
		for n := range 7 {
			read = append(read, Recalled{Address: fmt.Sprint(i, "/", n), Opposes: true, Unix: int64(i + 1), Began: spanAt(moment)})
		}
		kept = trimmed(withRecalled(kept, read), true)
	}
	return kept
}

func spanAt(moment int) contract.Span {
	return contract.Span{First: int64(moment + 1), Last: int64(moment + 1)}
}

func TestAFullMemoryMissesNoIncidentAndBlursNoneWithinItsBound(t *testing.T) {
	const moments, room = 400, roomToOppose*mostRecalled + mostForgotten
	for _, incidents := range []int{1, 20, mostForgotten, 200} {
		denied := rand.New(rand.NewPCG(uint64(incidents), 0)).Perm(moments)[:incidents]
		kept := afterDenials(slices.Repeat(denied, 200/incidents))
		if len(kept) > room {
			t.Errorf("of %d incidents it keeps %d entries, and has room for %d", incidents, len(kept), room)
		}
		for moment := range moments {
			isKept := slices.ContainsFunc(kept, func(a Recalled) bool { return a.Began.Meets(spanAt(moment)) })
			if isDenied := slices.Contains(denied, moment); isDenied && !isKept || isKept && !isDenied && incidents <= mostForgotten {
				t.Errorf("of %d incidents, one at %d: denied %v, remembered %v", incidents, moment, isDenied, isKept)
			}
		}
	}
}

func TestAFullMemoryOpposesNoLossThatNobodyDenied(t *testing.T) {
	known.Bug(t, "HOLD1", "which no article denied")
	var denied []int
	for i := range 60 {
		denied = append(denied, 2*i)
	}
	kept := afterDenials(denied)
	for _, moment := range denied {
		if slices.ContainsFunc(kept, func(a Recalled) bool { return a.Began.Meets(spanAt(moment + 1)) }) {
			t.Fatalf("it opposes a loss at %d, which no article denied", moment+1)
		}
	}
}
