package founding

import (
	"errors"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// An operator is a validator's directory, at a ceremony.
type operator struct {
	*speaker
	folder  *Folder
	home    *home.Home // only its Dir, if it has no network yet
	founder *Founder   // nil for one that has served already
}

func attend(dir string, folder *Folder) (o *operator, err error) {
	o = &operator{folder: folder, home: &home.Home{Dir: dir}}
	if err := home.CheckOwnerOf(dir); err != nil {
		return nil, err
	}
	if exists(dir, home.KeysFile) {
		if o.home, err = home.Load(dir); err != nil {
			return nil, err
		}
	}
	if o.beginsAgain() {
		if err := o.checkUnused(); err != nil {
			return nil, err
		}
	}
	if o.home.Genesis != nil && folder.Change != nil {
		var isParty bool
		if err := folder.agreesWith(o.home); err != nil {
			return nil, err
		} else if o.speaker, isParty = folder.speaker(o.home.Keys.Signing, seal.Secret{}); !isParty {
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
	if next := len(c.History.Chain); len(seen) > next && (c.conclusion == nil || seen[next].Digest != c.conclusion.Epoch.Digest) {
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
func Step(dir string, folder *Folder) (Stepped, error) {
	o, err := attend(dir, folder)
	if err == nil && o.Change != nil && o.Round() == Signing && o.home.Genesis != nil {
		err = o.completeCopy()
	}
	if err != nil {
		return Stepped{}, err
	}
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
	if !o.Change.Reshares() {
		if err := o.keepCopy(); err != nil {
			return nil, err
		}
		return o.speak()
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
	if secret, held := o.home.Share(o.conclusion.members[o.number]); held {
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
