package founding

import (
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
	var settings home.Settings
	if err := home.ReadPrivate(filepath.Join(o.home.Dir, home.SettingsFile), &settings); err != nil {
		return nil, err
	}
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
	return home.Create(o.home.Dir, o.conclusion.Genesis, settings, o.founder.keys(secret))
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
