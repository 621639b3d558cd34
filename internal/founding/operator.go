package founding

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/seal"
)

const (
	settingsFile = "settings.json"
	keysFile     = "keys.json"
)

// Init keeps a new founder in dir, and returns the path of its card.
func Init(dir string, f *Founder, settings home.Settings) (string, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	if exists(dir, home.FounderFile) || exists(dir, keysFile) {
		return "", fmt.Errorf("%s already holds a validator's keys", dir)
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

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return !errors.Is(err, os.ErrNotExist)
}

func (f *Founder) save(dir string) error {
	return home.WritePrivate(filepath.Join(dir, home.FounderFile), f)
}

func load(dir string) (*Founder, error) {
	f := &Founder{Signed: map[string]string{}}
	if err := home.ReadPrivate(filepath.Join(dir, home.FounderFile), f); err != nil {
		return nil, fmt.Errorf("read the keys that tallyhall init made: %w", err)
	}
	return f, nil
}

// Propose puts in folder a change to the newest epoch that the validator in dir has seen.
func Propose(dir, folder string, change Change) (*Folder, error) {
	h, err := home.Load(dir)
	if err != nil {
		return nil, err
	}
	genesis, err := h.GenesisFile()
	if err != nil {
		return nil, err
	}
	chain, documents, err := h.Epochs()
	if err != nil {
		return nil, err
	}
	return conveneChange(folder, change, History{h.Genesis.Name, chain, genesis, documents})
}

// An operator is a validator's directory, at a ceremony.
type operator struct {
	*speaker
	folder  *Folder
	home    *home.Home // only its Dir, if it has no network yet
	founder *Founder   // nil for one that has served already
	away    []string   // those that it knows to have taken no part
}

func attend(dir string, folder *Folder) (o *operator, err error) {
	o = &operator{folder: folder, home: &home.Home{Dir: dir}}
	if info, err := os.Stat(dir); err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, fmt.Errorf("%s belongs to another user; run this as that one, or its node could not read what this writes", dir)
	}
	if exists(dir, keysFile) {
		if o.home, err = home.Load(dir); err != nil {
			return nil, err
		}
	}
	if o.home.Genesis != nil && folder.Change != nil {
		var seated bool
		if err := folder.agreesWith(o.home); err != nil {
			return nil, err
		} else if o.speaker, seated = folder.speaker(o.home.Keys.Signing, seal.Secret{}); !seated {
			return nil, fmt.Errorf("the keys in %s are a validator's neither before this change nor after it", dir)
		} else if o.deals || !exists(dir, home.FounderFile) {
			o.secret, _ = o.home.Share(o.exchange) // gone like that file, once the change is past
			return o, nil
		}
	}
	if o.founder, err = load(dir); err != nil {
		return nil, err
	}
	o.speaker, err = o.founder.at(folder.Ceremony)
	return o, err
}

// agreesWith holds a change against the epochs that a node has seen begin.
func (c *Ceremony) agreesWith(h *home.Home) error {
	if h.Network != c.History.Network() {
		return fmt.Errorf("this change is to the network %s, and %s belongs to %s", c.History.Network(), h.Dir, h.Network)
	}
	seen, _, err := h.Epochs()
	if err != nil {
		return err
	}
	for i, e := range c.History.Chain[:min(len(seen), len(c.History.Chain))] {
		if e.Digest != seen[i].Digest {
			return fmt.Errorf("this change follows a try at epoch %d that the network did not take", i)
		}
	}
	if next := len(c.History.Chain); len(seen) > next && (c.outcome == nil || seen[next].Digest != c.outcome.Epoch.Digest) {
		return fmt.Errorf("epoch %d has begun by another change, so this one is void; propose it again", next)
	}
	return nil
}

// Stepped is what came of a step.
type Stepped struct {
	Name  string
	Spoke bool       // it had a say in the open round
	Home  *home.Home // once the ceremony is done, unless the validator is leaving
}

// Step does what is next for the validator in dir. While a round is open, it posts
// its message. After the last, it gives dir its share, and makes a new one ready to run.
// Away are the validators that its operator knows to have taken no part in a change.
func Step(dir string, folder *Folder, away ...string) (Stepped, error) {
	o, err := attend(dir, folder)
	if err == nil && o.Change != nil && o.Round() == Signing && o.home.Genesis != nil {
		err = o.completeCopy()
	}
	if err != nil {
		return Stepped{}, err
	}
	o.away = away
	stepped := Stepped{Name: o.name}
	if folder.Round() == Done {
		if stepped.Home, err = o.finish(); err != nil {
			err = fmt.Errorf("%s cannot join: %w", o.name, err)
		}
		return stepped, err
	}
	message, err := o.say()
	if stepped.Spoke = message != nil; !stepped.Spoke {
		return stepped, err
	}
	return stepped, folder.Post(o.name, message)
}

// say makes durable all that its message promises.
func (o *operator) say() ([]byte, error) {
	if o.Change == nil {
		message, err := o.founder.Speak(o.Ceremony)
		if err == nil && o.Round() == Signing {
			err = o.founder.save(o.home.Dir)
		}
		if err != nil {
			return nil, err
		}
		return message, nil
	}
	err := o.canOpen()
	if err == nil && o.Round() == Signing {
		err = o.readyToSign()
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot %s: %w", o.name, o.Round(), err)
	}
	return o.speak()
}

func (o *operator) readyToSign() error {
	if o.holds {
		if err := o.keepShare(); err != nil {
			return err
		}
	}
	if err := o.enoughChecked(o.away); err != nil {
		return err
	}
	return o.keepCopy()
}

func (o *operator) canOpen() error {
	if o.secret == (seal.Secret{}) {
		return errors.New("it lacks its share from before this change; step in the folder of the last change first, or have its keys replaced")
	}
	return nil
}

// ownShare returns the share that the ceremony gives the validator, from its disk if it is there.
func (o *operator) ownShare() (seal.Secret, error) {
	if secret, held := o.home.Share(o.outcome.members[o.number]); held {
		return secret, nil
	} else if err := o.canOpen(); err != nil {
		return seal.Secret{}, err
	}
	secret, err := o.share()
	if cheated := err; errors.Is(cheated, errNoShare) && o.Round() == Done {
		if secret, err = o.mended(o.folder); err != nil {
			err = errors.Join(cheated, err)
		}
	}
	return secret, err
}

func (o *operator) keepShare() error {
	secret, err := o.ownShare()
	if err != nil {
		return err
	}
	return o.home.KeepShare(o.Change.Epoch, secret)
}

func (o *operator) finish() (*home.Home, error) {
	joined := o.home.Genesis != nil && o.home.First.Digest == o.outcome.Epoch.Digest
	switch {
	case !o.holds:
		return nil, nil
	case o.founder == nil, joined && o.Change != nil:
		return o.home, o.keepShare()
	case joined:
		return o.home, nil
	}
	var settings home.Settings
	if err := home.ReadPrivate(filepath.Join(o.home.Dir, settingsFile), &settings); err != nil {
		return nil, err
	}
	create := o.found
	if settings.Self = o.number; o.Change != nil {
		create = o.join
	}
	h, err := create(settings)
	if err != nil {
		return nil, err
	}
	return h, order.Found(h.LogDir())
}

func (o *operator) found(settings home.Settings) (*home.Home, error) {
	secret, err := o.ownShare()
	if err != nil {
		return nil, err
	}
	return home.Create(o.home.Dir, o.outcome.Genesis, settings, o.founder.keys(secret))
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
		if err := os.Remove(filepath.Join(o.home.Dir, keysFile)); err != nil {
			return nil, err
		}
		keys = o.home.Keys
	}
	return home.Join(o.home.Dir, o.History.genesis, append(slices.Clip(o.History.documents), o.Document()), settings, keys)
}

// Mend posts, for the validator in dir, its term of another's share.
func Mend(dir string, folder *Folder, holder string, helpers []string) error {
	o, err := attend(dir, folder)
	if err != nil {
		return err
	} else if folder.Round() != Done || !o.holds {
		return errors.New("only one who has a new share can help, and only once the last round is closed")
	}
	secret, err := o.ownShare()
	if err != nil {
		return err
	}
	message, err := o.mend(secret, holder, helpers)
	if err != nil {
		return err
	}
	return publish(folder.mendFile(holder, o.name), message)
}
