// Package home reads and writes a validator's directory:
//
//	genesis.json    the network, the same for everyone
//	settings.json   this operator's choices; private, as it may hold a model's key
//	keys.json       private
//	founder.json    private; the seed of the first keys, if tallyhall init made them
//	shares/         private; of the seal's key, from each change of validators
//	changes/        a copy of the folder of each change that it has signed
//	admission.json  for one who joined later, the epochs up to that which let it in
//	epochs.json     those that the node has seen begin; it writes them again if they are lost
//	webhooks.json   those that applications have set here; private
//	data/           the log, results and checkpoints
//
// Only data may be lost or rolled back: the network can give all of it back.
package home

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/strictjson"
	"github.com/tallyhall/tallyhall/internal/web"
)

const (
	genesisFile   = "genesis.json"
	settingsFile  = "settings.json"
	keysFile      = "keys.json"
	admissionFile = "admission.json"
)

// A Home is what a validator knows before it reads the log.
type Home struct {
	Dir      string
	Network  record.Network
	Genesis  *Genesis
	Settings Settings
	Keys     Keys

	// First is the epoch in which these keys came in, and Admission the documents
	// from epoch 1 up to it. A founder has none.
	First     *epoch.Epoch
	Admission [][]byte

	shares sync.Map // seal.Secret, by its seal.PublicKey
}

// Settings are an operator's own. They may change between runs.
type Settings struct {
	Self record.Validator `json:"self"`

	API     string `json:"api"`                // host:port to serve HTTP at
	TLSCert string `json:"tls_cert,omitempty"` // PEM files; with them the API is HTTPS
	TLSKey  string `json:"tls_key,omitempty"`
	Pprof   string `json:"pprof,omitempty"` // host:port for Go's profiler; keep it private

	Listen string                      `json:"listen,omitempty"` // for peers, if not the address in the genesis
	Routes map[record.Validator]string `json:"routes,omitempty"` // where to dial validators, if not there
	Peers  int                         `json:"peers,omitempty"`  // how many to keep; 0 leaves it to the log
	// Contacts are more peers' addresses, for a node whose known peers have all left.
	Contacts []string `json:"contacts,omitempty"`

	Web   web.Config   `json:"web"`
	Model model.Config `json:"model"`
	Slots int          `json:"slots"` // pages that the model can be reading at once

	Webhooks webhook.Config `json:"webhooks,omitzero"`

	// KeepLog is how much of the log is kept before the newest checkpoint. A peer
	// that is further behind needs a snapshot. The default is an hour.
	KeepLog config.Duration `json:"keep_log,omitempty"`
	// KeepRecords is how long the votes on an ended question are kept. Its result
	// is kept for good. The default is 30 days.
	KeepRecords config.Duration `json:"keep_records,omitempty"`

	LogLevel  slog.Level `json:"log_level"`
	LogFormat LogFormat  `json:"log_format,omitempty"`
}

// Retention returns KeepLog and KeepRecords, or their defaults.
func (s *Settings) Retention() (log, records time.Duration) {
	return s.KeepLog.Or(time.Hour), s.KeepRecords.Or(30 * 24 * time.Hour)
}

// Keys are a validator's secrets.
type Keys struct {
	Signing ed25519.PrivateKey `json:"signing"`       // for batches and the log's votes
	Seal    seal.Secret        `json:"seal,omitzero"` // the share from the genesis, while it is needed; see [Home.Share]
	Salt    []byte             `json:"salt"`          // 32 bytes, from which the salts of votes come

	Bearers []api.Bearer `json:"bearers,omitempty"` // applications that this node signs for
}

// Data is the directory of all that the validator can lose.
func (h *Home) Data() string { return filepath.Join(h.Dir, "data") }

// WebhooksFile is outside Data, since no other node could give it back.
func (h *Home) WebhooksFile() string { return filepath.Join(h.Dir, "webhooks.json") }

// LogDir is where the log lives.
func (h *Home) LogDir() string { return filepath.Join(h.Data(), "log") }

// StoreDir is where results and checkpoints live.
func (h *Home) StoreDir() string { return filepath.Join(h.Data(), "store") }

// Create writes a new validator's files. It never replaces a key.
func Create(dir string, genesis []byte, settings Settings, keys Keys) (*Home, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, keysFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a validator's keys", dir)
	}
	err := errors.Join(
		WritePrivate(filepath.Join(dir, keysFile), keys),
		WritePrivate(filepath.Join(dir, settingsFile), settings),
		durable.Replace(filepath.Join(dir, genesisFile), genesis, 0o644),
	)
	if err != nil {
		return nil, err
	}
	return Load(dir)
}

// Load reads a validator's files, and checks that they belong together.
func Load(dir string) (*Home, error) {
	h := &Home{Dir: dir}
	file, err := os.ReadFile(filepath.Join(dir, genesisFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a validator's directory: %w", dir, err)
	}
	if h.Genesis, h.Network, err = ParseGenesis(file); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, genesisFile), err)
	}
	err = errors.Join(
		ReadPrivate(filepath.Join(dir, settingsFile), &h.Settings),
		ReadPrivate(filepath.Join(dir, keysFile), &h.Keys),
		h.loadAdmission(),
	)
	if err != nil {
		return nil, err
	}
	if err := h.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return h, nil
}

// SaveSettings keeps changed settings for the next run.
func (h *Home) SaveSettings() error {
	return WritePrivate(filepath.Join(h.Dir, settingsFile), h.Settings)
}

// SaveKeys keeps changed bearers for the next run.
func (h *Home) SaveKeys() error { return WritePrivate(filepath.Join(h.Dir, keysFile), h.Keys) }

func (h *Home) check() error {
	self, keys := h.Settings.Self, &h.Keys
	switch {
	case !h.First.Has(self):
		return fmt.Errorf("self is %d, but epoch %d has no such validator", self, h.First.Number)
	case len(keys.Signing) != ed25519.PrivateKeySize || !h.First.Validators[self].Key.Equal(keys.Signing.Public()):
		return fmt.Errorf("the signing key is not that of validator %d; is this the right genesis?", self)
	case keys.Seal != (seal.Secret{}) && keys.Seal.Public() != h.First.Seal.Members[self]:
		return fmt.Errorf("the seal key is not that of validator %d; is this the right genesis?", self)
	case len(keys.Salt) != 32:
		return errors.New("the salt must have 32 bytes")
	case h.Settings.Slots < 1:
		return errors.New("slots must be at least 1")
	}
	for _, bearer := range keys.Bearers {
		if len(bearer.Key) != ed25519.PrivateKeySize {
			return fmt.Errorf("the application %q has no Ed25519 key", bearer.App)
		}
	}
	return nil
}

// WritePrivate writes a JSON file that only its owner can read.
func WritePrivate(path string, v any) error {
	file, err := json.MarshalIndent(v, "", "\t")
	if err != nil {
		return err
	}
	return durable.Replace(path, append(file, '\n'), 0o600)
}

// ReadPrivate reads a JSON file, unless others could have read it too.
func ReadPrivate(path string, v any) error {
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 {
		return fmt.Errorf("%s holds secrets, and is open to other users; run chmod 600 on it", path)
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := strictjson.Unmarshal(file, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
