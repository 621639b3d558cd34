// Package epoch says who runs a network, and under which rules, as time passes.
//
// The genesis is epoch 0. Each later [Epoch] names the one before, and comes in
// a [Document] that over two thirds of the old validators and of the new have
// signed. So anyone can check a [Chain] of them from the genesis alone.
//
// Signatures show that an epoch was allowed, and not that it began. Operators
// may sign several tries at one number; the first to reach the log is the epoch.
package epoch

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// An Epoch is a set of validators with its settings. It is never modified.
//
// Hall.Members, Validators and Seal.Members are indexed by validator. A number
// is never used twice, so one who has left leaves a hole in each: a member that
// is Gone, a validator without a key, and a zero share.
type Epoch struct {
	Version  int    `json:"version"` // of the rules
	Number   uint64 `json:"number"`
	Previous string `json:"previous"`          // the digest of the epoch before
	Minutes  string `json:"minutes,omitempty"` // the digest of the ceremony that shared the seal's key

	Hall       hall.Config `json:"hall"`
	Validators []Validator `json:"validators"`
	Seal       seal.Group  `json:"seal"`

	// Digest is what was signed; for epoch 0 it is the network's id.
	Digest record.Digest `json:"-"`
}

// A Validator is one member of a network, as the others reach and know it.
type Validator struct {
	Name string            `json:"name,omitempty"`
	Key  ed25519.PublicKey `json:"key,omitempty"`
	Addr string            `json:"addr,omitempty"` // host:port for its peers
}

// Has reports whether v is a validator in this epoch.
func (e *Epoch) Has(v record.Validator) bool {
	return int(v) < len(e.Validators) && len(e.Validators[v].Key) > 0
}

// Holds reports whether v is a validator in this epoch, with this key.
func (e *Epoch) Holds(v record.Validator, key ed25519.PublicKey) bool {
	return e.Has(v) && e.Validators[v].Key.Equal(key)
}

// Name is what operators call a validator. Those of a dealt network have only numbers.
func (e *Epoch) Name(v record.Validator) string {
	return cmp.Or(e.Validators[v].Name, fmt.Sprint("v", v))
}

// Members returns the numbers of the validators, in order.
func (e *Epoch) Members() (members []record.Validator) {
	for v := range record.Validator(min(len(e.Validators), math.MaxUint16)) {
		if e.Has(v) {
			members = append(members, v)
		}
	}
	return members
}

// Size counts the validators.
func (e *Epoch) Size() int { return len(e.Members()) }

// Supermajority is over two thirds of the validators.
func (e *Epoch) Supermajority() int { return 2*e.Size()/3 + 1 }

// Keys returns the keys that sign batches, by validator; nil in a hole.
func (e *Epoch) Keys() []ed25519.PublicKey {
	keys := make([]ed25519.PublicKey, len(e.Validators))
	for i, v := range e.Validators {
		keys[i] = v.Key
	}
	return keys
}

// Draft returns a copy of e as the epoch after it, for the caller to change.
func (e *Epoch) Draft() *Epoch {
	next := &Epoch{Version: e.Version, Number: e.Number + 1, Previous: e.Digest.String(), Hall: e.Hall, Validators: slices.Clone(e.Validators)}
	next.Hall.Members, next.Hall.Applications = slices.Clone(e.Hall.Members), slices.Clone(e.Hall.Applications)
	next.Seal = seal.Group{Key: e.Seal.Key, Members: slices.Clone(e.Seal.Members)}
	return next
}

// Add gives a newcomer the next number in a draft.
func (e *Epoch) Add(member hall.Member, validator Validator) record.Validator {
	e.Hall.Members, e.Validators = append(e.Hall.Members, member), append(e.Validators, validator)
	e.Seal.Members = append(e.Seal.Members, seal.PublicKey{})
	return record.Validator(len(e.Validators) - 1)
}

// Remove leaves a hole in a draft.
func (e *Epoch) Remove(v record.Validator) {
	e.Hall.Members[v].Gone, e.Validators[v], e.Seal.Members[v] = true, Validator{Name: e.Validators[v].Name}, seal.PublicKey{}
}

// Check reports the first thing that makes e unfit for any network.
func (e *Epoch) Check() error {
	if n := len(e.Hall.Members); len(e.Validators) != n || len(e.Seal.Members) != n {
		return fmt.Errorf("%d members need as many validators and seal keys, not %d and %d", n, len(e.Validators), len(e.Seal.Members))
	}
	seen := map[string]bool{}
	for i, v := range e.Validators {
		if e.Hall.Members[i].Gone {
			if len(v.Key) > 0 || e.Seal.Members[i] != (seal.PublicKey{}) {
				return fmt.Errorf("validator %d has left, and cannot have keys", i)
			}
		} else if !record.SoundKey(v.Key) || seen[string(v.Key)] {
			return fmt.Errorf("validator %d needs an Ed25519 key of its own", i)
		}
		seen[string(v.Key)] = true
	}
	for _, app := range e.Hall.Applications {
		if !record.SoundKey(app.Key) {
			return fmt.Errorf("application %q needs an Ed25519 public key", app.Name)
		}
	}
	return e.Hall.Check()
}

// Allows reports why next cannot follow e, whoever signs it. It does not look
// at the seal's new shares, so a draft can be checked before they exist.
func (e *Epoch) Allows(next *Epoch) error {
	if err := cmp.Or(e.precedes(next), CheckVersion(next.Version), next.Check()); err != nil {
		return err
	}
	switch {
	case next.Version < e.Version:
		return fmt.Errorf("it goes back to version %d of the rules, which may not know the state of version %d", next.Version, e.Version)
	case next.Seal.Key != e.Seal.Key:
		return errors.New("it changes the seal's public key, which would void every proof")
	case len(next.Validators) < len(e.Validators):
		return errors.New("it renumbers the validators")
	}
	numbers, staying := map[string]int{}, 0
	for v, old := range e.Validators {
		numbers[string(old.Key)] = v
	}
	for _, v := range next.Members() {
		key := next.Validators[v].Key
		if was, known := numbers[string(key)]; known && was != int(v) {
			return fmt.Errorf("it gives the key of validator %d to validator %d", was, v)
		} else if known {
			staying++
		} else if int(v) < len(e.Validators) && !e.Has(v) {
			return fmt.Errorf("validator %d has left, and its number cannot be used again", v)
		}
	}
	// Those who stay can then finish the old ballots and seals, and run the log
	// while the newcomers catch up.
	if need := max(e.Supermajority(), next.Supermajority()); staying < need {
		return fmt.Errorf("it changes too many validators at once: %d keep their place and keys, and going from %d to %d needs %d; take smaller steps",
			staying, e.Size(), next.Size(), need)
	}
	return nil
}

func (e *Epoch) precedes(next *Epoch) error {
	if next.Number != e.Number+1 {
		return fmt.Errorf("the network is in epoch %d", e.Number)
	} else if next.Previous != e.Digest.String() {
		return fmt.Errorf("it does not follow epoch %d of this network", e.Number)
	}
	return nil
}
