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
//	webhooks.json   those that applications have set here; private, and kept twice
//	signed          how far its key has voted; never restore it from a copy
//	grounds/        private; the passages behind its votes, until their hearings are over
//	evidence/       against validators that it has seen sign twice
//	fork.json       evidence that the network has sealed two histories, if it ever does
//	upgrade.json    the seal of the last upgrade, for a validator that missed it
//	vault.age       if the keys and shares are encrypted, the key to them, under a passphrase
//	control.json    private; how commands reach the running node
//	data/           the log, results and checkpoints
//
// Only data may be lost or rolled back: the network can give all of it back.
package home

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// The files of a validator's directory. A ceremony looks for the first three
// before there is a [Home] to load.
const (
	SettingsFile = "settings.json"
	KeysFile     = "keys.json"
	FounderFile  = "founder.json"

	genesisFile   = "genesis.json"
	admissionFile = "admission.json"
	epochsFile    = "epochs.json"
	lockFile      = "lock"
	controlFile   = "control.json"

	groundsDir     = "grounds"
	transcriptsDir = "transcripts"
	dataDir        = "data"
	restoringDir   = "restoring" // in the data
	// lostAndFound is in any directory that is a disk of its own, and only root can read it.
	lostAndFound = "lost+found"
	// StagingDir is where, in the data, a backup is put together.
	StagingDir = "staging"
	// DamagedDir holds databases that are out of use, until they have been replaced.
	DamagedDir = "damaged"
	// KeptDir holds databases that are out of use, and may have the only copy of some results.
	KeptDir = "kept"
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

// Keys are a validator's secrets.
type Keys struct {
	Signing ed25519.PrivateKey `json:"signing"`       // for batches and the log's votes
	Seal    seal.Secret        `json:"seal,omitzero"` // the share from the genesis, while it is needed; see [Home.Share]
	Salt    []byte             `json:"salt"`          // 32 bytes, from which the salts of votes come
}

// Data is the directory of all that the validator can lose.
func (h *Home) Data() string { return filepath.Join(h.Dir, dataDir) }

// ControlFile is where a running node says how its operator's commands can reach it.
func (h *Home) ControlFile() string { return filepath.Join(h.Dir, controlFile) }

// WebhooksFile is outside Data, since no other node could give it back.
func (h *Home) WebhooksFile() string { return filepath.Join(h.Dir, "webhooks.json") }

// TranscriptsDir is outside Data, since no snapshot brings them back.
func (h *Home) TranscriptsDir() string { return filepath.Join(h.Dir, transcriptsDir) }

// GroundsDir is outside Data, since the pages may have changed, and then nothing could give its passages back.
func (h *Home) GroundsDir() string { return filepath.Join(h.Dir, groundsDir) }

// EvidenceDir is outside Data too, since this node may be the only witness.
func (h *Home) EvidenceDir() string { return filepath.Join(h.Dir, "evidence") }

// MarkFile says how far the signing key has voted on the log. It is outside Data, so
// that it shows when Data is old, and must never be restored from a copy.
func (h *Home) MarkFile() string { return filepath.Join(h.Dir, "signed") }

// Mark reads [Home.MarkFile].
func (h *Home) Mark() (order.Mark, error) { return order.ReadMark(h.MarkFile()) }

// LogDir is where the log lives.
func (h *Home) LogDir() string { return filepath.Join(h.Data(), "log") }

// AccessLogFile says who asked the API for what.
func (h *Home) AccessLogFile() string { return filepath.Join(h.Dir, "access.log") }

// StatementsDir holds the parties' texts. No backup has it, since an erasure could not reach there.
func (h *Home) StatementsDir() string { return filepath.Join(h.Data(), "statements") }

// StoreDir is where results and checkpoints live.
func (h *Home) StoreDir() string { return filepath.Join(h.Data(), "store") }

// IsOfDatabase tells a database's own files from what else it may hold, if it has a disk of its own.
func IsOfDatabase(name string) bool {
	return name != DamagedDir && name != KeptDir && name != lostAndFound
}

// Create writes a new validator's files. It never replaces a key. The keys come last,
// so a directory that has them is whole, and after a crash it can be created again.
func Create(dir string, genesis []byte, settings Settings, keys Keys) (*Home, error) {
	if err := prepare(dir); err != nil {
		return nil, err
	}
	err := errors.Join(
		WritePrivate(filepath.Join(dir, SettingsFile), settings),
		durable.Replace(filepath.Join(dir, genesisFile), genesis, 0o644),
	)
	if err == nil {
		err = WriteSecret(dir, KeysFile, keys)
	}
	if err != nil {
		return nil, err
	}
	return Load(dir)
}

// prepare makes a directory for a new validator, unless another's keys are there.
func prepare(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, KeysFile)); err == nil {
		return fmt.Errorf("%s already holds a validator's keys", dir)
	}
	return os.MkdirAll(dir, 0o700)
}

// Load reads a validator's files, and checks that they belong together.
func Load(dir string) (*Home, error) {
	h := &Home{Dir: dir}
	if err := h.LoadGenesis(); err != nil {
		return nil, err
	}
	err := errors.Join(
		h.readSettings(),
		ReadSecret(dir, KeysFile, &h.Keys),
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

// LoadGenesis reads which network the validator is of, which takes no passphrase.
func (h *Home) LoadGenesis() error {
	path := filepath.Join(h.Dir, genesisFile)
	file, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("%s is not a validator's directory: %w", h.Dir, err)
	}
	if h.Genesis, h.Network, err = ParseGenesis(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// LoadSettings reads only the operator's settings, which are there before any network is.
func LoadSettings(dir string) (*Home, error) {
	h := &Home{Dir: dir}
	if err := h.readSettings(); err != nil {
		return nil, fmt.Errorf("%s is not a validator's directory: %w", dir, err)
	}
	return h, nil
}

// SaveSettings keeps changed settings for the next run.
func (h *Home) SaveSettings() error {
	return WritePrivate(filepath.Join(h.Dir, SettingsFile), h.Settings)
}

// SaveKeys keeps changed bearers for the next run.
func (h *Home) SaveKeys() error { return WriteSecret(h.Dir, KeysFile, h.Keys) }

func (h *Home) check() error {
	self, keys := h.Settings.Self, &h.Keys
	switch {
	case !h.First.Has(self):
		return fmt.Errorf("self is %d, but epoch %d has no such validator", self, h.First.Number)
	case len(keys.Signing) != ed25519.PrivateKeySize || !h.First.Validators[self].Key.Equal(keys.Signing.Public()):
		return fmt.Errorf("the signing key is not that of validator %d; is this the right genesis?", self)
	case !keys.Signing.Equal(ed25519.NewKeyFromSeed(keys.Signing.Seed())): // Public only returns the half that is stored.
		return fmt.Errorf("the signing key in %s is damaged; copy that file from a backup", KeysFile)
	case keys.Seal != (seal.Secret{}) && keys.Seal.Public() != h.First.Seal.Members[self]:
		return fmt.Errorf("the seal key is not that of validator %d; is this the right genesis?", self)
	case len(keys.Salt) != 32:
		return errors.New("the salt must have 32 bytes")
	case h.Settings.Upgrade.Rules > Version:
		return fmt.Errorf("it has been upgraded to version %d of the rules, and this program runs version %d; use the newer release", h.Settings.Upgrade.Rules, Version)
	case h.Settings.Slots < 1:
		return errors.New("slots must be at least 1")
	}
	return nil
}
