package contract

import (
	"os"
	"strings"
	"testing"
)

func TestTheReferenceOpensWithASoundTemplate(t *testing.T) {
	_, rest, _ := strings.Cut(string(must(os.ReadFile("../../docs/CONTRACTS.md"))), "```yaml\n")
	source, _, _ := strings.Cut(rest, "```")
	var report strings.Builder
	if errors, warnings := Report(&report, "CONTRACTS.md", []byte(source)); errors+warnings > 0 {
		t.Error(report.String())
	}
}
