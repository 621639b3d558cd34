package founding

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
)

// What a validator's directory holds before it has a network.
const (
	founderFile  = "founder.json" // private
	settingsFile = "settings.json"
)

// Init keeps a new founder in dir, and returns the path of its card.
func Init(dir string, f *Founder, settings home.Settings) (string, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	for _, secrets := range []string{founderFile, "keys.json"} {
		if _, err := os.Stat(filepath.Join(dir, secrets)); !errors.Is(err, os.ErrNotExist) {
			return "", fmt.Errorf("%s already holds a validator's keys", dir)
		}
	}
	card, err := json.MarshalIndent(f.Card, "", "\t")
	if err != nil {
		return "", err
	}
	if err := errors.Join(home.WritePrivate(filepath.Join(dir, settingsFile), settings), f.save(dir)); err != nil {
		return "", err
	}
	path := filepath.Join(dir, f.Card.Name+".card")
	return path, publish(path, append(card, '\n'))
}

func (f *Founder) save(dir string) error {
	return home.WritePrivate(filepath.Join(dir, founderFile), f)
}

func load(dir string) (*Founder, error) {
	f := &Founder{Signed: map[string]string{}}
	if err := home.ReadPrivate(filepath.Join(dir, founderFile), f); err != nil {
		return nil, fmt.Errorf("read the keys that tallyhall init made: %w", err)
	}
	return f, nil
}

// Mend posts, for the founder in dir, its term of another's share.
func Mend(dir string, folder *Folder, holder string, helpers []string) error {
	f, err := load(dir)
	if err != nil {
		return err
	}
	message, err := f.Mend(folder.Ceremony, holder, helpers)
	if err != nil {
		return err
	}
	return publish(folder.mendFile(holder, f.Card.Name), message)
}

// Step does what is next for the founder in dir. While a round is open, it posts
// its message. Once the network is founded, it makes dir ready to run, and returns it.
func Step(dir string, folder *Folder) (*home.Home, error) {
	f, err := load(dir)
	if err != nil {
		return nil, err
	}
	if folder.Round() == Founded {
		return f.join(dir, folder)
	}
	message, err := f.Speak(folder.Ceremony)
	if err == nil && folder.Round() == Signing {
		err = f.save(dir)
	}
	if err != nil {
		return nil, err
	}
	return nil, folder.Post(f.Card.Name, message)
}

func (f *Founder) join(dir string, folder *Folder) (*home.Home, error) {
	if h, err := home.Load(dir); err == nil && h.Network == folder.outcome.Network {
		return h, nil
	}
	var settings home.Settings
	if err := home.ReadPrivate(filepath.Join(dir, settingsFile), &settings); err != nil {
		return nil, err
	}
	self, keys, err := f.Keys(folder.Ceremony)
	if cheated := err; errors.Is(cheated, errNoShare) {
		if keys.Seal, err = f.mended(folder, self); err != nil {
			err = errors.Join(cheated, err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot join: %w", f.Card.Name, err)
	}
	settings.Self = self
	h, err := home.Create(dir, folder.outcome.Genesis, settings, keys)
	if err != nil {
		return nil, err
	}
	return h, order.Found(h.LogDir())
}
