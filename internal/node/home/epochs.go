package home

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/epoch"
)

// Epochs returns the epochs that this node has seen begin, and their documents
// from that of epoch 1. It reads them afresh, since the node may be running.
func (h *Home) Epochs() (epoch.Chain, [][]byte, error) { return h.readChain(epochsFile) }

// CurrentEpoch is the newest that the node has seen begin, or else the one that let it in.
func (h *Home) CurrentEpoch() (*epoch.Epoch, error) {
	chain, _, err := h.Epochs()
	if err != nil {
		return nil, err
	} else if chain.Last().Number < h.First.Number {
		return h.First, nil
	}
	return chain.Last(), nil
}

// readChain checks a file of documents against the genesis. A missing file holds none.
func (h *Home) readChain(name string) (epoch.Chain, [][]byte, error) {
	var documents [][]byte
	path := filepath.Join(h.Dir, name)
	if err := ReadPrivate(path, &documents); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, nil, err
	}
	chain, err := epoch.Chain{h.Genesis.Epoch(h.Network)}.Extend(documents...)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w; is this the right genesis?", path, err)
	}
	return chain, documents, nil
}

// MendEpochs cuts a damaged file of epochs back to those that still hold, and reports whether it did.
// The node writes the rest again, as it does if the file is lost.
func (h *Home) MendEpochs() (mended bool, _ error) {
	path := filepath.Join(h.Dir, epochsFile)
	file, err := readPrivate(path)
	if _, _, damage := h.Epochs(); damage == nil || err != nil {
		return false, damage
	}
	var documents [][]byte
	_ = json.Unmarshal(file, &documents) // What it cannot read is lost.
	sound, last := 0, h.Genesis.Epoch(h.Network)
	for ; sound < len(documents); sound++ {
		if last, err = last.Next(documents[sound]); err != nil {
			break
		}
	}
	if err := durable.Replace(path+".damaged", file, 0o600); err != nil {
		return false, err
	}
	return true, WritePrivate(path, documents[:sound])
}

// SaveEpochs keeps the documents that the log has taken, for the operator's
// commands. A node that is replaying does not take back what it once knew.
func (h *Home) SaveEpochs(documents [][]byte) error {
	var known [][]byte
	path := filepath.Join(h.Dir, epochsFile)
	if _ = ReadPrivate(path, &known); len(documents) <= len(known) {
		return nil
	}
	return WritePrivate(path, documents)
}

// ServesIn reports whether this directory's keys are a validator's in an epoch.
func (h *Home) ServesIn(e *epoch.Epoch) bool {
	return e.Holds(h.Settings.Self, h.Keys.Signing.Public().(ed25519.PublicKey))
}

// GenesisFile returns the genesis byte for byte, as a newcomer needs it.
func (h *Home) GenesisFile() ([]byte, error) { return os.ReadFile(filepath.Join(h.Dir, genesisFile)) }
