package cli

import (
	"testing"
	"time"
)

func TestANewNetworkLeavesAPersonTimeToAppeal(t *testing.T) {
	charter, err := new(charterFlags).charter(charterCommand(), nil)
	if err != nil || charter.Hall.AppealWindow != 2*time.Hour {
		t.Errorf("its window is %v: %v", charter.Hall.AppealWindow, err)
	}
}
