package cli

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/seal"
)

func quietly(cmd *cobra.Command, args ...string) error {
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	cmd.SetArgs(args)
	return cmd.Execute()
}

func backUp(to, dir string, flags ...string) error {
	return quietly(backupCommand(), append(flags, to, "--dir", dir, "--unencrypted")...)
}

func needs(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func initialised(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "ada")
	needs(t, quietly(initCommand(), "ada", "--dir", dir, "--addr", "ada.example:7300", "--family", "f"))
	return dir
}

func founded(t *testing.T, seed string) []*cluster.Node {
	c, err := cluster.Found(t.TempDir(), cluster.Plan{Hall: hall.DefaultConfig(make([]hall.Member, 4)), Places: make([]cluster.Place, 4), Seed: seed})
	needs(t, err)
	return c.Nodes
}

func TestABackupReplacesOnlyItsOwnValidatorsBackup(t *testing.T) {
	ours, theirs := founded(t, "ours"), founded(t, "theirs")
	dirs := map[string]string{
		"a validator": ours[0].Home.Dir, "its peer": ours[1].Home.Dir, "another network's": theirs[0].Home.Dir,
		"new keys": initialised(t), "other new keys": initialised(t),
	}
	for first, firstDir := range dirs {
		for second, secondDir := range dirs {
			for _, to := range []string{t.TempDir(), filepath.Join(t.TempDir(), "file")} {
				file, _ := home.FileOf(to)
				needs(t, backUp(to, firstDir))
				before, _ := os.ReadFile(file)
				err := backUp(to, secondDir)
				if now, _ := os.ReadFile(file); first == second && err != nil || first != second && (err == nil || !bytes.Equal(now, before)) {
					t.Errorf("backing up %s over %s gave %v", second, first, err)
				}
			}
		}
	}
}

func TestABackupLeavesAFileThatHoldsMoreOrCannotBeRead(t *testing.T) {
	h := founded(t, "ours")[0].Home
	var withData, encrypted bytes.Buffer
	data := t.TempDir()
	needs(t, errors.Join(os.WriteFile(filepath.Join(data, home.FormatFile), []byte("format"), 0o600), h.Archive(&withData, data)))
	encrypted.WriteString("age-encryption.org/v1\n")
	for name, earlier := range map[string][]byte{
		"one with data": withData.Bytes(), "one that is cut short": withData.Bytes()[:40], "an encrypted one": encrypted.Bytes(), "a letter": []byte("Dear Ada,"),
	} {
		file := filepath.Join(t.TempDir(), "file")
		needs(t, os.WriteFile(file, earlier, 0o600))
		err := backUp(file, h.Dir, "--no-data")
		if now, _ := os.ReadFile(file); err == nil || !bytes.Equal(now, earlier) {
			t.Errorf("backing up over %s gave %v", name, err)
		}
	}
	empty := filepath.Join(t.TempDir(), "file")
	needs(t, errors.Join(os.WriteFile(empty, nil, 0o600), backUp(empty, h.Dir)))
}

func TestABackupKnowsItsKeysAfterTheyAreEncrypted(t *testing.T) {
	dir, folder, passphrase := initialised(t), t.TempDir(), filepath.Join(t.TempDir(), "passphrase")
	t.Setenv(home.PassphraseVariable, passphrase)
	needs(t, errors.Join(os.WriteFile(passphrase, []byte("a long one"), 0o600), backUp(folder, dir), home.Encrypt(dir), backUp(folder, dir), backUp(folder, dir)))
}

func TestABackupRemovesWhatAKilledOneLeft(t *testing.T) {
	dir, folder := initialised(t), t.TempDir()
	left := map[string]bool{"backup.tallyhall-draft": false, "monday.tallyhall-draft": false, "backup-123456.new": false, "backup.new": true, "notes": true}
	for name := range left {
		needs(t, os.WriteFile(filepath.Join(folder, name), []byte("an old share"), 0o600))
	}
	needs(t, backUp(folder, dir))
	for name, stays := range left {
		if _, err := os.Stat(filepath.Join(folder, name)); (err == nil) != stays {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func flip(path string, at func(content []byte) int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	i := at(content)
	content[i] = map[bool]byte{true: 'b', false: 'a'}[content[i] == 'a']
	return os.WriteFile(path, content, 0o600)
}

// withItsShareApart gives a validator its share in a file of its own, as a change of validators does.
func withItsShareApart(t *testing.T) *home.Home {
	h := founded(t, "ours")[0].Home
	needs(t, h.KeepShare(0, h.Keys.Seal))
	h.Keys.Seal = seal.Secret{}
	needs(t, home.WriteSecret(h.Dir, home.KeysFile, h.Keys))
	return h
}

func TestKeysThatAreDamagedReplaceNoBackup(t *testing.T) {
	passphrase := filepath.Join(t.TempDir(), "passphrase")
	needs(t, os.WriteFile(passphrase, []byte("a long one"), 0o600))
	t.Setenv(home.PassphraseVariable, passphrase)
	for name, harm := range map[string]func(dir string) error{
		"a damaged signing key": func(dir string) error {
			return flip(filepath.Join(dir, home.KeysFile), func(b []byte) int { return bytes.Index(b, []byte("signing")) + 20 })
		},
		"a missing share": func(dir string) error { return os.RemoveAll(filepath.Join(dir, "shares")) },
		"a damaged vault": func(dir string) error {
			return flip(filepath.Join(dir, "vault.age"), func(b []byte) int { return len(b) - 1 })
		},
	} {
		h, file := withItsShareApart(t), filepath.Join(t.TempDir(), "file")
		if name == "a damaged vault" {
			needs(t, home.Encrypt(h.Dir))
		}
		needs(t, backUp(file, h.Dir))
		good, _ := os.ReadFile(file)
		needs(t, harm(h.Dir))
		err := backUp(file, h.Dir)
		if now, _ := os.ReadFile(file); err == nil || !bytes.Equal(now, good) {
			t.Errorf("with %s, the backup gave %v", name, err)
		}
	}
}

func TestKeysAreNotRewrittenWhileAShareIsAway(t *testing.T) {
	h := withItsShareApart(t)
	shares := filepath.Join(h.Dir, "shares")
	needs(t, errors.Join(os.Rename(shares, shares+".disk"), os.Mkdir(shares, 0o700)))
	if err := quietly(keysCommand(), "decrypt", "--dir", h.Dir); err == nil {
		t.Error("it reports success")
	}
	needs(t, errors.Join(os.Remove(shares), os.Rename(shares+".disk", shares), quietly(keysCommand(), "decrypt", "--dir", h.Dir)))
}

func TestARestoreBringsBackOneLostFileBesideTheData(t *testing.T) {
	nodes, own, peers := founded(t, "ours"), filepath.Join(t.TempDir(), "own"), filepath.Join(t.TempDir(), "peers")
	h := nodes[0].Home
	needs(t, errors.Join(backUp(own, h.Dir), backUp(peers, nodes[1].Home.Dir), h.CheckFormat()))
	for _, lost := range []string{home.SettingsFile, "genesis.json"} {
		needs(t, os.Remove(filepath.Join(h.Dir, lost)))
		if err := quietly(restoreCommand(), peers, "--dir", h.Dir); err == nil {
			t.Errorf("%s was taken from another validator's backup", lost)
		}
		needs(t, errors.Join(quietly(restoreCommand(), own, "--dir", h.Dir), home.CheckSecrets(h.Dir)))
	}
}

func TestAHalfWrittenShareStopsNoChangeOfPassphrase(t *testing.T) {
	h := withItsShareApart(t)
	shares, _ := filepath.Glob(filepath.Join(h.Dir, "shares", "*"))
	needs(t, errors.Join(os.WriteFile(shares[0]+".new", nil, 0o600), quietly(keysCommand(), "decrypt", "--dir", h.Dir)))
	if left, _ := filepath.Glob(filepath.Join(h.Dir, "shares", "*")); len(left) != 1 {
		t.Errorf("it left %v", left)
	}
}
