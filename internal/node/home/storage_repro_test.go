package home

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

// An operator keeps the results on a large disk, or the shares beside the keys on an encrypted one, and links to them.
func TestABackupLeavesOutNoLinkedDirectory(t *testing.T) {
	known.Bug(t, "ST-12")
	for _, linked := range []string{"data", "data/store", "data/log", "shares"} { // The first is the control.
		t.Run(linked, func(t *testing.T) {
			files := map[string]string{
				SettingsFile: "{}", KeysFile: "keys", genesisFile: "ours", "shares/1.json": "share",
				"data/format": "1", "data/store/results/1.sst": "results", "data/log/blocks/1.sst": "blocks",
			}
			h, elsewhere := directory(t, files), filepath.Join(t.TempDir(), "other-disk")
			noError(t, errors.Join(os.Rename(filepath.Join(h.Dir, linked), elsewhere), os.Symlink(elsewhere, filepath.Join(h.Dir, linked))))

			var backup bytes.Buffer
			if err := h.Archive(&backup, h.Data()); err != nil {
				return // To refuse would be sound too.
			}
			restored := directory(t, nil)
			_, err := Restore(&backup, restored.Dir)
			noError(t, err)
			for name, content := range files {
				if restored.content(name) != content {
					t.Errorf("the backup and the restore both succeeded, and %s is not there", name)
				}
			}
		})
	}
}
