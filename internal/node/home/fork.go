package home

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/seal"
)

// ForkFile holds the evidence that the network has forked. It is outside the
// data, so that neither a restart nor a lost disk silences the alarm.
func (h *Home) ForkFile() string { return filepath.Join(h.Dir, "fork.json") }

// KeepFork saves the evidence.
func (h *Home) KeepFork(fork *seal.Fork) error { return WritePrivate(h.ForkFile(), fork) }

// Fork returns the evidence that was saved, unless it has been excused since.
func (h *Home) Fork() (*seal.Fork, error) {
	fork := new(seal.Fork)
	err := ReadPrivate(h.ForkFile(), fork)
	if errors.Is(err, os.ErrNotExist) || err == nil && h.Settings.Excuses(fork) {
		return nil, nil
	}
	return fork, err
}

// Excuses reports whether a fork is one that the operators have already dealt with.
func (s *Settings) Excuses(fork *seal.Fork) bool {
	return min(fork.One.Height, fork.Other.Height) <= s.ExcuseForksThrough
}
