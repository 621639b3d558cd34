package home

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"filippo.io/age"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A directory that has a vault keeps its keys and shares encrypted, in age's format.
// The vault is the key to those files, and is itself locked by a passphrase, which
// is slow to try on purpose and so is tried only once.

// PassphraseVariable names the file that holds the passphrase.
const PassphraseVariable = "TALLYHALL_PASSPHRASE_FILE"

const (
	vaultFile   = "vault.age"
	ageHeader   = "age-encryption.org/"
	draftSuffix = ".new" // see [durable.Replace]
)

// ErrNoPassphrase means that [PassphraseVariable] is not set.
var ErrNoPassphrase = errors.New("set $" + PassphraseVariable + " to the name of a file that holds the passphrase")

var errWrongPassphrase = errors.New("the passphrase is wrong")

var unlocked sync.Map // *age.X25519Identity, by the content of its vault

func passphrase() (string, error) {
	// A passphrase protects the keys on a stolen disk. There is none by default, since the node cannot start without it. Set one if
	// you can keep it on another disk. Not measured; the nearest entry is journal/bugs/N4-decrypt-destroys-keys.md.
	path := os.Getenv(PassphraseVariable)
	if path == "" {
		return "", ErrNoPassphrase
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read the passphrase: %w", err)
	}
	return strings.TrimRight(string(text), "\r\n"), nil
}

// Encrypting returns a writer that encrypts with the passphrase. It must be closed.
func Encrypting(w io.Writer) (io.WriteCloser, error) {
	words, err := passphrase()
	if err != nil {
		return nil, err
	}
	recipient, err := age.NewScryptRecipient(words)
	if err != nil {
		return nil, err
	}
	return age.Encrypt(w, recipient)
}

func decrypting(r io.Reader) (io.Reader, error) {
	words, err := passphrase()
	if err != nil {
		return nil, fmt.Errorf("it is encrypted: %w", err)
	}
	identity, err := age.NewScryptIdentity(words)
	if err != nil {
		return nil, err
	}
	plain, err := age.Decrypt(r, identity)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, errWrongPassphrase
	}
	return plain, err
}

// NewVault has all secrets that are written in dir from now on encrypted.
func NewVault(dir string) error {
	if key, err := openVault(dir); key != nil || err != nil {
		return err
	}
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	var vault bytes.Buffer
	w, err := Encrypting(&vault)
	if err != nil {
		return err
	}
	_, err = io.WriteString(w, key.String()+"\n")
	if err := errors.Join(err, w.Close(), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	unlocked.Store(vault.String(), key)
	return durable.Replace(filepath.Join(dir, vaultFile), vault.Bytes(), 0o600)
}

// openVault returns nil if dir has none.
func openVault(dir string) (*age.X25519Identity, error) {
	path := filepath.Join(dir, vaultFile)
	vault, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	key, err := unlock(vault)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

func unlock(vault []byte) (*age.X25519Identity, error) {
	if key, ok := unlocked.Load(string(vault)); ok {
		return key.(*age.X25519Identity), nil
	}
	plain, err := decrypting(bytes.NewReader(vault))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(plain)
	if err != nil {
		return nil, err
	}
	key, err := age.ParseX25519Identity(strings.TrimSpace(string(text)))
	if err == nil {
		unlocked.Store(string(vault), key)
	}
	return key, err
}

// WriteSecret is [WritePrivate] for a file in dir that is encrypted if dir has a vault.
func WriteSecret(dir, name string, v any) error {
	key, err := openVault(dir)
	if err != nil {
		return err
	}
	return writeSecret(filepath.Join(dir, name), key, v)
}

// writeSecret leaves the file plain if key is nil. It follows a link, since the operator has chosen that disk for it.
func writeSecret(path string, key *age.X25519Identity, v any) (err error) {
	if exists(path) {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	if key == nil {
		return WritePrivate(path, v)
	}
	var file bytes.Buffer
	w, err := age.Encrypt(&file, key.Recipient())
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(w).Encode(v), w.Close()); err != nil {
		return err
	}
	return durable.Replace(path, file.Bytes(), 0o600)
}

// ReadSecret reads what [WriteSecret] wrote, with a vault or without.
func ReadSecret(dir, name string, v any) error {
	path := filepath.Join(dir, name)
	file, err := readPrivate(path)
	if err != nil {
		return err
	}
	if bytes.HasPrefix(file, []byte(ageHeader)) {
		file, err = decrypt(dir, file)
	}
	if err == nil {
		err = strictjson.Unmarshal(file, v)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decrypt(dir string, file []byte) ([]byte, error) {
	key, err := openVault(dir)
	if err != nil {
		return nil, err
	} else if key == nil {
		return nil, fmt.Errorf("it is encrypted, and %s is missing", vaultFile)
	}
	return decryptWith(key, file)
}

func decryptWith(key *age.X25519Identity, file []byte) ([]byte, error) {
	plain, err := age.Decrypt(bytes.NewReader(file), key)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(plain)
}

// Encrypt encrypts the keys and shares in dir, and overwrites the plain ones.
func Encrypt(dir string) error {
	if err := NewVault(dir); err != nil {
		return err
	}
	return rewriteSecrets(dir, func(name string, secret json.RawMessage) error { return WriteSecret(dir, name, secret) })
}

// Decrypt undoes [Encrypt].
func Decrypt(dir string) error {
	err := rewriteSecrets(dir, func(name string, secret json.RawMessage) error {
		return writeSecret(filepath.Join(dir, name), nil, secret)
	})
	if err != nil {
		return err
	}
	return destroy(filepath.Join(dir, vaultFile))
}

// rewriteSecrets opens every secret before it writes any, and passes over none that is there.
func rewriteSecrets(dir string, write func(name string, secret json.RawMessage) error) error {
	names, err := secretFiles(dir)
	if err != nil {
		return err
	}
	var drafts error // that a crash or a full disk has left
	for _, name := range names {
		drafts = errors.Join(drafts, destroy(filepath.Join(dir, strings.TrimSuffix(name, draftSuffix)+draftSuffix)))
	}
	if drafts != nil {
		return drafts
	}
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, draftSuffix) })
	secrets := make([]json.RawMessage, len(names))
	for i, name := range names {
		if err := ReadSecret(dir, name, &secrets[i]); err != nil {
			return err
		}
	}
	for i, name := range names {
		if err := replaceSecret(filepath.Join(dir, name), func() error { return write(name, secrets[i]) }); err != nil {
			return err
		}
	}
	return nil
}

// secretFiles lists the keys and shares in dir. It fails if some may be on a disk that is away.
func secretFiles(dir string) (names []string, _ error) {
	if shares := filepath.Join(dir, sharesDir); exists(shares) {
		if _, err := os.ReadDir(shares); err != nil {
			return nil, err
		}
	}
	names = slices.DeleteFunc([]string{KeysFile, FounderFile}, func(name string) bool { return !exists(filepath.Join(dir, name)) })
	if len(names) == 0 {
		return nil, fmt.Errorf("%s holds neither %s nor %s", dir, KeysFile, FounderFile)
	}
	return append(shareFiles(dir), names...), nil
}

// IsLocked reports whether the keys are encrypted, and the passphrase at hand does not open them.
func (h *Home) IsLocked() bool {
	_, err := openVault(h.Dir)
	_, unread := passphrase()
	return err != nil && unread != nil || errors.Is(err, errWrongPassphrase)
}
