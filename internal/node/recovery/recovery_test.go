package recovery

import (
	"errors"
	"testing"
)

// Whole recoveries are tested with running nodes.

func TestThoseLeftOutAreNotWaitedFor(t *testing.T) {
	var named string
	r := Run{Without: []int{0, 1}, Waiting: func(what string) { named = what }}
	if err := r.wait(t.Context(), "endorsements", []int{0, 2, 3}); err != nil || named != "the endorsements of validators [2 3]" {
		t.Errorf("it waits for %v: %v", named, err)
	}
	if err := r.wait(t.Context(), "endorsements", []int{0, 1}); !errors.Is(err, errTooManyLeftOut) {
		t.Errorf("with nobody to wait for: %v", err)
	}
}
