package home

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/seal"
)

func TestEncryptedKeysNeedTheirPassphrase(t *testing.T) {
	h := directory(t, map[string]string{"right": "correct horse\n", "wrong": "battery\n", KeysFile: `{"salt": "c2FsdA=="}`})
	share := seal.Secret{31: 7}
	noError(t, h.KeepShare(1, share))
	t.Setenv(PassphraseVariable, filepath.Join(h.Dir, "right"))
	noError(t, Encrypt(h.Dir))
	for _, name := range append(shareFiles(h.Dir), KeysFile) {
		if !strings.HasPrefix(h.content(name), ageHeader) {
			t.Errorf("%s is plain", name)
		}
	}

	unlocked.Clear()
	for path, want := range map[string]string{"": PassphraseVariable, filepath.Join(h.Dir, "wrong"): "the passphrase is wrong"} {
		t.Setenv(PassphraseVariable, path)
		if err := ReadSecret(h.Dir, KeysFile, new(Keys)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	t.Setenv(PassphraseVariable, filepath.Join(h.Dir, "right"))
	if _, held := h.Share(share.Public()); !held {
		t.Error("the share is lost")
	}
	noError(t, Decrypt(h.Dir))
	if !strings.Contains(h.content(KeysFile), "c2FsdA==") || h.content(vaultFile) != "" {
		t.Errorf("after decrypting, the keys are %q", h.content(KeysFile))
	}
}

// docs/OPERATING.md puts the passphrase in a systemd credential, and has the node stopped for
// `keys decrypt`. A credential's file is there only while its service runs.
func TestDecryptWithoutThePassphraseFileKeepsTheKeys(t *testing.T) {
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

func TestDecryptKeepsTheVaultWhileTheSharesDiskIsAway(t *testing.T) {
	h, disk := directory(t, map[string]string{"passphrase": "correct horse\n", KeysFile: "{}"}), t.TempDir()
	t.Setenv(PassphraseVariable, filepath.Join(h.Dir, "passphrase"))
	noError(t, os.Symlink(disk, filepath.Join(h.Dir, sharesDir)))
	noError(t, errors.Join(h.KeepShare(1, seal.Secret{31: 7}), Encrypt(h.Dir), os.RemoveAll(disk)))
	if err := Decrypt(h.Dir); err == nil || h.content(vaultFile) == "" {
		t.Errorf("the key to the shares is gone: %v", err)
	}
}

// An operator keeps the keys on a safer disk, and links to them.
func TestKeysBehindALinkAreRewrittenWhereTheyAre(t *testing.T) {
	h, safe := directory(t, map[string]string{"passphrase": "correct horse\n"}), directory(t, nil)
	t.Setenv(PassphraseVariable, filepath.Join(h.Dir, "passphrase"))
	h.Keys = Keys{Salt: []byte("salt"), Seal: seal.Secret{31: 7}}
	link := filepath.Join(h.Dir, KeysFile)
	noError(t, errors.Join(WriteSecret(safe.Dir, KeysFile, h.Keys), os.Symlink(filepath.Join(safe.Dir, KeysFile), link)))
	for step, rewrite := range []func() error{func() error { return Encrypt(h.Dir) }, func() error { return Decrypt(h.Dir) }, h.SaveKeys, h.forgetFirstShare} {
		noError(t, rewrite())
		if _, err := os.Readlink(link); err != nil {
			t.Fatalf("after step %d the keys have left their disk, which has %.8q", step, safe.content(KeysFile))
		}
	}
	var kept Keys
	if err := ReadSecret(safe.Dir, KeysFile, &kept); err != nil || string(kept.Salt) != "salt" || kept.Seal != (seal.Secret{}) {
		t.Errorf("their disk has %+v: %v", kept, err)
	}
}
