package founding

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/seal"
)

func (o *operator) finish() (*home.Home, error) {
	joined := o.home.Genesis != nil && o.home.First.Digest == o.conclusion.Epoch.Digest
	switch {
	case !o.holds:
		return nil, nil
	case o.Change != nil && !o.Change.Reshares():
		return o.home, nil
	case o.founder == nil, joined && o.Change != nil:
		return o.home, o.keepShare()
	case joined:
		return o.home, nil
	}
	own, err := home.LoadSettings(o.home.Dir)
	if err != nil {
		return nil, err
	}
	settings := own.Settings
	if settings.Self = o.number; o.Change != nil {
		return o.join(settings)
	}
	return o.found(settings)
}

func (o *operator) found(settings home.Settings) (*home.Home, error) {
	secret, err := o.ownShare()
	if err != nil {
		return nil, err
	}
	if o.beginsAgain() {
		lock, err := o.home.Lock()
		if err != nil {
			return nil, err
		}
		defer lock.Close()
		if err := o.checkUnused(); err != nil {
			return nil, err
		} else if err := os.Remove(filepath.Join(o.home.Dir, home.KeysFile)); err != nil {
			return nil, err
		}
	}
	return home.Create(o.home.Dir, o.conclusion.Genesis, settings, o.founder.keys(secret))
}

// beginsAgain reports whether this is a founding, and the directory holds a network of another charter.
// Its own charter does not count, or rewritten minutes could replace the network.
func (o *operator) beginsAgain() bool {
	held := o.home.Genesis
	if held == nil || o.folder.Change != nil {
		return false
	}
	_, network, _ := o.folder.Charter.genesis(held.Seal, held.Minutes).Encode() // If that fails, it is another.
	return network != o.home.Network
}

// checkUnused gives an error unless the directory is a founder's whose node has never run.
// Then nothing depends on its network, and that ceremony's folder can give its share again.
func (o *operator) checkUnused() error {
	h := o.home
	data, err := os.ReadDir(h.Data())
	ran := err != nil && !errors.Is(err, os.ErrNotExist) || slices.ContainsFunc(data, func(e os.DirEntry) bool { return e.Name() != "lost+found" })
	if mark, err := h.Mark(); err != nil {
		return err
	} else if ran || h.First.Number > 0 || !mark.IsUnused(h.Keys.Signing.Public().(ed25519.PublicKey)) {
		return fmt.Errorf("%s belongs to the network %s, and may have served it; to found another, run init in a new directory, and use that card", h.Dir, h.Network)
	}
	return nil
}

func (o *operator) join(settings home.Settings) (*home.Home, error) {
	if err := o.keepShare(); err != nil {
		return nil, err
	}
	keys := o.founder.keys(seal.Secret{})
	if o.home.Genesis != nil { // it joined by a try that the network did not take
		lock, err := o.home.Lock()
		if err != nil {
			return nil, fmt.Errorf("stop its node first: %w", err)
		}
		defer lock.Close()
		if err := os.Remove(filepath.Join(o.home.Dir, home.KeysFile)); err != nil {
			return nil, err
		}
		keys = o.home.Keys
	}
	return home.Join(o.home.Dir, o.History.genesis, append(slices.Clip(o.History.documents), o.Document()), settings, keys)
}
