package home

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/seal"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func directory(t *testing.T, files map[string]string) *Home {
	h := &Home{Dir: t.TempDir()}
	for name, content := range files {
		path := filepath.Join(h.Dir, name)
		noError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
	}
	return h
}

func (h *Home) content(name string) string {
	file, _ := os.ReadFile(filepath.Join(h.Dir, name))
	return string(file)
}

func TestARestoreNeverRollsAnythingBack(t *testing.T) {
	results := rand.Text()
	old := directory(t, map[string]string{
		SettingsFile: "{}", KeysFile: "old", genesisFile: "ours", "shares/old.json": "{}", "signed": "7",
		"data/store/results": results, "data/damaged/store": "spoilt", "data/statements/one": "private",
	})
	var backup bytes.Buffer
	noError(t, old.Archive(&backup, old.Data()))

	fresh := directory(t, nil)
	_, err := Restore(bytes.NewReader(backup.Bytes()), fresh.Dir)
	noError(t, err)
	if fresh.content(KeysFile) != "old" || fresh.content("data/store/results") != results || fresh.content("signed")+fresh.content("data/damaged/store")+fresh.content("data/statements/one") != "" {
		t.Error("a new directory did not get just what it should")
	}

	newer := directory(t, map[string]string{KeysFile: "new", genesisFile: "ours", "signed": "9"})
	_, err = Restore(bytes.NewReader(backup.Bytes()), newer.Dir)
	noError(t, err)
	if newer.content(KeysFile) != "new" || newer.content("signed") != "9" || newer.content("shares/old.json") != "" || newer.content("data/store/results") != results {
		t.Error("a directory that has keys got more or less than the data")
	}

	if _, err := Restore(bytes.NewReader(backup.Bytes()), directory(t, map[string]string{genesisFile: "theirs"}).Dir); err == nil {
		t.Error("it was restored into another network")
	}
	for cut := 0; cut < backup.Len(); cut += 7 {
		empty := directory(t, nil)
		if _, err := Restore(bytes.NewReader(backup.Bytes()[:cut]), empty.Dir); err == nil || empty.content(KeysFile) != "" {
			t.Fatalf("%d of its %d bytes were restored: %v", cut, backup.Len(), err)
		}
	}
}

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
