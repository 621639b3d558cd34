package home

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A Genesis founds a network. Every validator has the same file, byte for
// byte, and its digest is the network's id.
type Genesis struct {
	Version int    `json:"version"` // of the rules; the newest, unless it is set
	Name    string `json:"name,omitempty"`
	Minutes string `json:"minutes,omitempty"` // the digest of the ceremony that made the seal's key; none if it was dealt

	Time       time.Time   `json:"time"`
	Hall       hall.Config `json:"hall"`
	Validators []Validator `json:"validators"` // in the order of Hall.Members
	Seal       seal.Group  `json:"seal"`

	// Pace is the least time between blocks; 0 leaves it to the log.
	Pace time.Duration `json:"pace,omitempty"`
	// CheckpointEvery is measured on the hall's clock, so that all nodes take
	// their checkpoints at the same heights and can seal their digests. A busy
	// network takes more in between.
	CheckpointEvery time.Duration `json:"checkpoint_every"`
}

// A Validator is one member of a network, as the others reach and know it.
type Validator = epoch.Validator

// Encode returns the genesis file, and the id of the network that it founds.
func (g *Genesis) Encode() ([]byte, record.Network, error) {
	g.Version = cmp.Or(g.Version, Version)
	if err := g.check(); err != nil {
		return nil, record.Network{}, err
	}
	file, err := json.MarshalIndent(g, "", "\t")
	return file, networkOf(file), err
}

// ParseGenesis is the inverse of [Genesis.Encode].
func ParseGenesis(file []byte) (*Genesis, record.Network, error) {
	g := new(Genesis)
	if err := cmp.Or(CheckVersion(file), strictjson.Unmarshal(file, g)); err != nil {
		return nil, record.Network{}, err
	}
	return g, networkOf(file), g.check()
}

func networkOf(file []byte) record.Network { return record.Network(record.Hash("genesis", file)) }

// Epoch returns epoch 0 of the network that g founds.
func (g *Genesis) Epoch(network record.Network) *epoch.Epoch {
	return &epoch.Epoch{Version: g.Version, Minutes: g.Minutes, Hall: g.Hall, Validators: g.Validators, Seal: g.Seal, Digest: record.Digest(network)}
}

// Keys returns the keys that sign batches in epoch 0, by validator.
func (g *Genesis) Keys() []ed25519.PublicKey { return g.Epoch(record.Network{}).Keys() }

func (g *Genesis) check() error {
	if g.CheckpointEvery <= 0 {
		return fmt.Errorf("checkpoint_every must be positive, not %v", g.CheckpointEvery)
	} else if g.Hall.Size() != len(g.Hall.Members) {
		return errors.New("a founder cannot have left already")
	}
	return g.Epoch(record.Network{}).Check()
}
