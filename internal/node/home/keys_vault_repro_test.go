package home

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// docs/OPERATING.md puts the passphrase in a systemd credential, and has the node stopped for
// `keys decrypt`. A credential's file is there only while its service runs.
func TestDecryptWithoutThePassphraseFileKeepsTheKeys(t *testing.T) {
	known.Bug(t, "N4")
	for _, file := range []string{"wrong", "missing"} { // The first is the control.
		t.Run(file, func(t *testing.T) {
			h := directory(t, map[string]string{"right": "correct horse\n", "wrong": "battery\n", KeysFile: `{"salt": "c2FsdA=="}`})
			share := seal.Secret{31: 7}
			noError(t, h.KeepShare(1, share))
			t.Setenv(PassphraseVariable, filepath.Join(h.Dir, "right"))
			noError(t, Encrypt(h.Dir))
			unlocked.Clear() // as in a new process

			t.Setenv(PassphraseVariable, filepath.Join(h.Dir, file))
			if err := Decrypt(h.Dir); err == nil {
				t.Error("Decrypt reports success, and had no passphrase")
			}

			t.Setenv(PassphraseVariable, filepath.Join(h.Dir, "right"))
			if err := ReadSecret(h.Dir, KeysFile, new(Keys)); err != nil {
				t.Errorf("with the right passphrase, the keys are lost: %v", err)
			}
			if _, held := h.Share(share.Public()); !held {
				t.Error("with the right passphrase, the share is lost")
			}
		})
	}
}

// A backup follows links, "since keys may be kept on another disk". But it passes over a link to a directory without
// a word, and the guide then has the operator destroy the earlier backups.
func TestABackupHoldsSharesThatAreBehindALink(t *testing.T) {
	known.Bug(t, "N11")
	for name, linked := range map[string]bool{"control": false, "linked": true} {
		t.Run(name, func(t *testing.T) {
			h, share := directory(t, map[string]string{SettingsFile: "{}", KeysFile: "{}"}), seal.Secret{31: 7}
			if linked {
				noError(t, os.Symlink(t.TempDir(), filepath.Join(h.Dir, sharesDir)))
			}
			noError(t, h.KeepShare(1, share))
			var backup bytes.Buffer
			if h.Archive(&backup, "") != nil {
				return // A refusal would do.
			}
			restored := directory(t, nil)
			_, err := Restore(&backup, restored.Dir)
			noError(t, err)
			if _, held := restored.Share(share.Public()); !held {
				t.Error("the backup succeeded, and has no share")
			}
		})
	}
}
