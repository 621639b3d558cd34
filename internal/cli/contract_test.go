package cli

import (
	"strings"
	"testing"
)

func TestAFlagForOnePolicyIsRefusedWithAFileOfThem(t *testing.T) {
	for _, flag := range []string{
		"adjuster=a", "asker=a", "appellant=a", "holder=a", "public", "currency=EUR", "metadata={}",
		"cover-from=2026-01-01", "cover-until=2026-02-01", "waiting=1d", "watch=1m",
	} {
		name, _, _ := strings.Cut(flag, "=")
		if err := quietly(contractCreateCommand(), "port_closure", "--from", "policies.json", "--"+flag); err == nil || !strings.Contains(err.Error(), "[from "+name+"]") {
			t.Errorf("--%s gives %v", flag, err)
		}
	}
}
