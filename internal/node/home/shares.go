package home

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A validator has a share of the seal's key for each epoch that it serves in,
// and one for each try at the next. Which try the log will take, it cannot know.
// So a share is never looked up by its epoch, but by its public key.

type keptShare struct {
	Epoch  uint64      `json:"epoch"`
	Secret seal.Secret `json:"secret"`
}

const sharesDir = "shares"

func shareFile(key seal.PublicKey) string {
	return filepath.Join(sharesDir, fmt.Sprintf("%x.json", key[:16]))
}

// shareFiles are named as within dir.
func shareFiles(dir string) []string {
	names, _ := fs.Glob(os.DirFS(dir), sharesDir+"/*") // fails only for a bad pattern
	return slices.DeleteFunc(names, func(name string) bool { return filepath.Base(name) == lostAndFound })
}

// KeepShare makes a share for an epoch durable. The node may be running.
func (h *Home) KeepShare(epoch uint64, secret seal.Secret) error {
	if err := errors.Join(os.MkdirAll(filepath.Join(h.Dir, sharesDir), 0o700), durable.SyncDir(h.Dir)); err != nil {
		return err
	}
	return WriteSecret(h.Dir, shareFile(secret.Public()), keptShare{epoch, secret})
}

// Share returns the secret of a public share, if the validator has it. One that
// is missing may yet come. It is safe for concurrent use.
func (h *Home) Share(key seal.PublicKey) (seal.Secret, bool) {
	secret, err := h.ReadShare(key)
	return secret, err == nil
}

// ReadShare is [Home.Share] with the reason, which is [fs.ErrNotExist] if the validator has not been given that share.
func (h *Home) ReadShare(key seal.PublicKey) (seal.Secret, error) {
	if secret, ok := h.shares.Load(key); ok {
		return secret.(seal.Secret), nil
	}
	kept := keptShare{Secret: h.Keys.Seal} // unless there is a file for it
	err := ReadSecret(h.Dir, shareFile(key), &kept)
	if kept.Secret == (seal.Secret{}) || kept.Secret.Public() != key {
		return seal.Secret{}, cmp.Or(err, fs.ErrNotExist)
	}
	h.shares.Store(key, kept.Secret)
	return kept.Secret, nil
}

// CheckSecrets reads a validator's keys from the disk, and fails unless it could sign and seal with them.
// A node that is running has them in memory, so nothing else shows their loss until it starts again.
func CheckSecrets(dir string) error {
	if !exists(filepath.Join(dir, genesisFile)) {
		return ReadSecret(dir, FounderFile, new(json.RawMessage))
	}
	h, err := Load(dir)
	if err != nil {
		return err
	}
	current, err := h.CurrentEpoch()
	if err != nil || !h.ServesIn(current) {
		return err
	}
	if _, err := h.ReadShare(current.Seal.Members[h.Settings.Self]); err != nil {
		return fmt.Errorf("its share of epoch %d is missing or damaged; mount its disk, copy it from a backup, or finish the change with tallyhall change join: %w", current.Number, err)
	}
	return nil
}

// ForgetShares destroys every share up to an epoch but keep, which is zero for a
// validator that has left. Old shares still fit the network's key, so a majority
// of any one set of them could forge a seal.
//
// It does nothing while keep is missing, since the share before it opens the
// pieces that it is made of. Do not call it while another goroutine reads Keys.Seal.
func (h *Home) ForgetShares(epoch uint64, keep seal.PublicKey) error {
	if _, held := h.Share(keep); epoch == 0 || epoch < h.First.Number || !held && keep != (seal.PublicKey{}) {
		return nil
	}
	h.shares.Clear()
	var err error
	if dir := filepath.Join(h.Dir, sharesDir); exists(dir) {
		unlisted := walk(dir, sharesDir, func(string) bool { return true }, func(_, name string, _ fs.FileInfo) error {
			err = errors.Join(err, h.forgetShare(name, epoch, keep))
			return nil
		})
		err = errors.Join(err, unlisted)
	}
	if h.Keys.Seal != (seal.Secret{}) && h.Keys.Seal.Public() == keep {
		return err // No change has reshared the key yet.
	}
	return errors.Join(err, destroy(filepath.Join(h.Dir, FounderFile)), h.forgetFirstShare())
}

// forgetShare spares a file only if it is shown to hold a share that may be needed, or is not named as one.
// A file that is damaged is of no use to the validator, and may still give most of its secret away.
func (h *Home) forgetShare(name string, epoch uint64, keep seal.PublicKey) error {
	path := filepath.Join(h.Dir, name)
	if keep == (seal.PublicKey{}) {
		return destroy(path)
	} else if name == shareFile(keep) {
		return nil
	}
	if info, err := os.Stat(path); err == nil {
		_ = os.Chmod(path, info.Mode().Perm()&0o700) // If that fails, so does the read.
	}
	var kept keptShare
	err := ReadSecret(h.Dir, name, &kept)
	_, unread := errors.AsType[*fs.PathError](err)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case unread || errors.Is(err, errOpenToOthers):
		return fmt.Errorf("a share that may be old cannot be read: %w", err)
	case err == nil && (kept.Epoch > epoch || kept.Secret.Public() == keep), err != nil && !strings.Contains(name, ".json"):
		return nil
	}
	return destroy(path)
}

func (h *Home) forgetFirstShare() error {
	if h.Keys.Seal == (seal.Secret{}) {
		return nil
	}
	var keys Keys // as they are on disk, where the operator may have added a bearer
	if err := ReadSecret(h.Dir, KeysFile, &keys); err != nil {
		return err
	}
	keys.Seal, h.Keys.Seal = seal.Secret{}, seal.Secret{}
	return replaceSecret(filepath.Join(h.Dir, KeysFile), func() error { return WriteSecret(h.Dir, KeysFile, keys) })
}

// replaceSecret blanks a file of secrets, once write has put another in its place.
func replaceSecret(path string, write func() error) error {
	old, err := openToOverwrite(path)
	if err != nil {
		return err
	}
	defer old.Close()
	if err := write(); err != nil {
		return err
	}
	return overwrite(old)
}

// destroy removes a file of secrets, if it is there.
func destroy(path string) error {
	f, err := openToOverwrite(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	if err := os.Remove(path); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(filepath.Dir(path)), overwrite(f))
}

func openToOverwrite(path string) (*os.File, error) {
	_ = os.Chmod(path, 0o600) // A careful operator may have made it read-only.
	return os.OpenFile(path, os.O_WRONLY, 0)
}

// overwrite blanks a file that has lost its name. A disk that never writes in
// place may keep the old bytes all the same.
func overwrite(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	_, err = f.WriteAt(make([]byte, info.Size()), 0)
	return errors.Join(err, f.Sync())
}
