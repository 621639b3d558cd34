package recovery

import (
	"errors"
	"slices"
	"testing"
)

// Whole recoveries are tested with running nodes.

func TestThoseLeftOutAreNotWaitedFor(t *testing.T) {
	var named []int
	r := Run{Without: []int{0, 1}, Waiting: func(_ string, members []int) { named = members }}
	if err := r.wait(t.Context(), "endorsements", []int{0, 2, 3}); err != nil || !slices.Equal(named, []int{2, 3}) {
		t.Errorf("it waits for %v: %v", named, err)
	}
	if err := r.wait(t.Context(), "endorsements", []int{0, 1}); !errors.Is(err, errTooManyLeftOut) {
		t.Errorf("with nobody to wait for: %v", err)
	}
}
