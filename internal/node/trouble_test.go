package node

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestANodeThatIsRejoiningDoesNotSayThatTheLogHasHalted(t *testing.T) {
	for name, c := range map[string]condition{
		"with an empty disk":   {barred: errors.New("it has lost its mark")},
		"after a reboot":       {unconfirmed: true},
		"from an old image":    {unconfirmed: true, outdated: true},
		"after damage to data": {barred: errors.New("it has lost its log"), rebuilding: true},
	} {
		c.members, c.still = 4, 5*time.Minute
		if trouble, _ := c.trouble(); !strings.Contains(trouble, "the log has halted") {
			t.Errorf("%s, and level with its peers, it says %q", name, trouble)
		}
		c.needsSnapshot = true
		if trouble, next := c.trouble(); strings.Contains(trouble, "halted") || !strings.HasPrefix(next, "Wait") {
			t.Errorf("%s, and fetching a snapshot, it says %q, and advises %q", name, trouble, next)
		}
	}
}
