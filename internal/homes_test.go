package internal

import (
	"bytes"
	"go/ast"
	"os"
	"slices"
	"strings"
	"testing"
)

// A home is where one kind of decision is made, as "Checking it" in docs/PROTOCOL.md claims.
type home struct {
	packages []string
	uses     []string // from this module, besides its own packages
	usedBy   []string
	lines    int // at most, with comments
}

var homes = map[string]home{
	"agreement": {packages: []string{"rules/count"}, uses: []string{"ballot"}, usedBy: []string{"certificate", "kernel", "steering"}, lines: 800},
	"payment":   {packages: []string{"rules/ruling", "rules/payout"}, usedBy: []string{"contract", "accounts", "certificate", "kernel"}, lines: 700},
	"evidence":  {packages: []string{"evidence"}, uses: []string{"record", "contract", "web/dfa", "web/source"}, usedBy: []string{"judge"}, lines: 400},
}

func TestEachDecisionHasOneSmallPureHome(t *testing.T) {
	for decision, h := range homes {
		lines := 0
		eachFile(t, func(pkg, name string, file *ast.File) {
			inside := slices.Contains(h.packages, pkg)
			if inside {
				text, err := os.ReadFile("../" + name)
				if err != nil || !slices.Contains(pure, pkg) {
					t.Errorf("%s decides %s, and is unread or not held to be pure: %v", name, decision, err)
				}
				lines += bytes.Count(text, []byte("\n"))
			}
			for _, imported := range imports(file) {
				ours, ok := strings.CutPrefix(imported, module+"internal/")
				switch atHome := slices.Contains(h.packages, ours); {
				case !ok:
				case inside && !atHome && !slices.Contains(h.uses, ours):
					t.Errorf("%s decides %s, and imports %s", name, decision, ours)
				case !inside && atHome && !slices.Contains(h.usedBy, pkg):
					t.Errorf("%s imports %s, so an audit of %s would have to read it", name, ours, decision)
				}
			}
		})
		if lines == 0 || lines > h.lines {
			t.Errorf("%s is decided in %d lines, and the documents say at most %d", decision, lines, h.lines)
		}
	}
}
