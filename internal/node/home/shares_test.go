package home_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/seal"
)

func TestOnlyTheSharesThatMayBeNeededAreKept(t *testing.T) {
	running := found(t, 0).Nodes[0].Home
	first, abandoned, taken, next := running.Keys.Seal, seal.Secret{31: 1}, seal.Secret{31: 2}, seal.Secret{31: 3}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	load := func() *home.Home {
		h, err := home.Load(running.Dir)
		check(err)
		return h
	}
	expect := func(want ...seal.Secret) {
		t.Helper()
		for _, h := range []*home.Home{running, load()} {
			for i, secret := range []seal.Secret{first, abandoned, taken, next} {
				if got, ok := h.Share(secret.Public()); ok != slices.Contains(want, secret) || ok && got != secret {
					t.Errorf("share %d: held is %v", i, ok)
				}
			}
		}
	}

	check(load().KeepShare(1, abandoned))
	check(running.ForgetShares(1, taken.Public())) // its operator missed that try
	expect(first, abandoned)

	check(load().KeepShare(1, taken))
	check(load().KeepShare(2, next))
	check(os.Chmod(filepath.Join(running.Dir, "keys.json"), 0o400)) // A failure would stop the node at the boundary.
	check(running.ForgetShares(1, taken.Public()))
	expect(taken, next)

	check(running.ForgetShares(2, seal.PublicKey{})) // it was removed
	expect()
}

func TestAnOldShareIsDestroyedWhateverStateItsFileIsIn(t *testing.T) {
	old, current, next := seal.Secret{31: 1}, seal.Secret{31: 2}, seal.Secret{31: 3}
	for harmed, harm := range map[string]func(path string) error{
		"open to its group": func(path string) error { return os.Chmod(path, 0o640) },
		"cut short":         func(path string) error { return os.Truncate(path, 60) },
		"moved aside": func(path string) error {
			aside := filepath.Join(filepath.Dir(path), "old")
			return errors.Join(os.Mkdir(aside, 0o700), os.Rename(path, filepath.Join(aside, filepath.Base(path))))
		},
	} {
		for left, keep := range map[int]seal.PublicKey{0: {}, 2: current.Public()} {
			h := found(t, 0).Nodes[0].Home
			files := func() []string {
				top, _ := filepath.Glob(filepath.Join(h.Dir, "shares", "*.json"))
				aside, _ := filepath.Glob(filepath.Join(h.Dir, "shares", "old", "*"))
				return append(top, aside...)
			}
			err := errors.Join(h.KeepShare(1, old), harm(files()[0]), h.KeepShare(2, current), h.KeepShare(3, next), h.ForgetShares(2, keep))
			if err != nil || len(files()) != left {
				t.Errorf("with an old share %s, there are %v, and should be %d: %v", harmed, files(), left, err)
			}
		}
	}
}

func TestOtherFilesOnTheSharesDiskAreSpared(t *testing.T) {
	current := seal.Secret{31: 2}
	for _, keep := range []seal.PublicKey{{}, current.Public()} {
		h, disk := found(t, 0).Nodes[0].Home, t.TempDir()
		keys, notes := filepath.Join(h.Dir, home.KeysFile), filepath.Join(disk, "notes.json")
		err := errors.Join(
			os.Symlink(disk, filepath.Join(h.Dir, "shares")), os.Rename(keys, filepath.Join(disk, home.KeysFile)), os.Symlink(filepath.Join(disk, home.KeysFile), keys),
			os.WriteFile(notes, []byte("{}"), 0o600), os.Symlink("nowhere", filepath.Join(disk, "link")),
			h.KeepShare(1, seal.Secret{31: 1}), h.KeepShare(2, current), h.ForgetShares(2, keep))
		_, notesErr := os.Stat(notes)
		_, loadErr := home.Load(h.Dir)
		if _, isKept := h.Share(seal.Secret{31: 1}.Public()); errors.Join(err, notesErr, loadErr) != nil || isKept {
			t.Errorf("the old share is kept: %v; %v", isKept, errors.Join(err, notesErr, loadErr))
		}
	}
}
