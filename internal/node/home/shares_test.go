package home_test

import (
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
