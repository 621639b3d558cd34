package home

import (
	"path/filepath"
)

// Join writes the files of a validator that comes in, or comes back with new
// keys, by the last of these documents. They begin with that of epoch 1.
func Join(dir string, genesis []byte, documents [][]byte, settings Settings, keys Keys) (*Home, error) {
	if err := prepare(dir); err != nil {
		return nil, err
	}
	if err := WritePrivate(filepath.Join(dir, admissionFile), documents); err != nil {
		return nil, err
	}
	return Create(dir, genesis, settings, keys)
}

func (h *Home) loadAdmission() error {
	chain, documents, err := h.readChain(admissionFile)
	if err == nil {
		h.Admission, h.First = documents, chain.Last()
	}
	return err
}
