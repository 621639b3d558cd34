package epoch

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/net/publicsuffix"

	"github.com/tallyhall/tallyhall/internal/contract"
)

func TestABuildWithAnotherTableHasAnotherFingerprint(t *testing.T) {
	tables := contract.Tables()
	for _, version := range []string{publicsuffix.List.String(), unicode.Version} {
		if !strings.Contains(strings.Join(tables, "\n"), version) {
			t.Errorf("no table is of %q", version)
		}
	}
	if fingerprintWith(tables) != Fingerprint() {
		t.Error("the fingerprint is not that of this build's tables")
	}
	for i, table := range tables {
		newer := slices.Clone(tables)
		newer[i] += ".1"
		if fingerprintWith(newer) == Fingerprint() {
			t.Errorf("the fingerprint does not cover %s", table)
		}
	}
}
