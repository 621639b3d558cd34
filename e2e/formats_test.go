package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// A specimen is what one version of the rules left behind: a validator's backup, whose
// keys serve nothing else, and the files that an application would keep.
type specimen struct{ Network, PublicKey string }

func TestEarlierProofsHoldAndEarlierBackupsAreRefused(t *testing.T) {
	sideBySide(t)
	for _, name := range []string{"rules-1", "rules-2"} {
		t.Run(name, func(t *testing.T) {
			f := prepare(t, 1)
			f.check(os.CopyFS(f.root, os.DirFS(filepath.Join("testdata", "formats", name))))
			var saved specimen
			f.check(json.Unmarshal(f.read(f.path("specimen.json")), &saved))
			for _, file := range []string{"receipt.json", "result.json", "export.json"} {
				f.run(fmt.Sprintf("verify %s --network %s --public-key %s", file, saved.Network, saved.PublicKey), "proved at height")
			}
			f.run("restore backup.tar.zst --dir old", "error: convert it with tallyhall upgrade")
			if left, _ := os.ReadDir(f.path("old")); len(left) != 1 || left[0].Name() != "lock" {
				t.Errorf("a backup that cannot run left %v", left)
			}
		})
	}
}
