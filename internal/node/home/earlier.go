package home

import (
	"archive/tar"
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// Contents is what an earlier backup holds, as far as its beginning shows.
type Contents struct {
	HasData bool
	End     order.End // of its log, or zero if it does not say
	// HasOtherSecrets means that it has a file of keys or shares which the directory has not, byte for byte.
	HasOtherSecrets bool
}

// ErrNotOurs is why a backup that can be read is not replaced.
var ErrNotOurs = errors.New("it is the backup of other keys, or of another network")

// papers are the files that say whose a directory or a backup is. They come before any data, in the backups of every release.
type papers map[string][]byte

var paperNames = []string{genesisFile, admissionFile, SettingsFile, FounderFile, KeysFile, vaultFile}

func isSecret(name string) bool {
	return name == KeysFile || name == FounderFile || name == vaultFile || path.Dir(name) == sharesDir
}

// Recognise fails unless a backup is shown to be this validator's own.
func (h *Home) Recognise(backup io.Reader) (c Contents, _ error) {
	theirs, reachedData := papers{}, errors.New("the data begins")
	err := eachFile(backup, func(header *tar.Header, content io.Reader) (err error) {
		if strings.HasPrefix(header.Name, dataDir+"/") {
			c.HasData = true
			_, _ = fmt.Sscanf(header.PAXRecords[commentRecord], commentFormat, &c.End.Height, &c.End.Recovered) // An earlier release's has none.
			return reachedData
		} else if !slices.Contains(paperNames, header.Name) && !isSecret(header.Name) {
			return nil
		}
		theirs[header.Name], err = io.ReadAll(content)
		if isSecret(header.Name) {
			own, unread := os.ReadFile(filepath.Join(h.Dir, header.Name))
			c.HasOtherSecrets = c.HasOtherSecrets || unread != nil || !bytes.Equal(own, theirs[header.Name])
		}
		return err
	})
	if err != nil && err != reachedData {
		return c, fmt.Errorf("it cannot be read as a backup: %v", err)
	}
	ours, err := h.readPapers()
	if err != nil {
		return c, err
	}
	isOurs, err := theirs.areOf(ours)
	if err != nil {
		return c, fmt.Errorf("whose backup it is cannot be told: %v", err)
	} else if !isOurs {
		return c, ErrNotOurs
	}
	return c, nil
}

func (h *Home) readPapers() (papers, error) {
	found := papers{}
	for _, name := range paperNames {
		file, err := os.ReadFile(filepath.Join(h.Dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		found[name] = file
	}
	return found, nil
}

// areOf compares two validators. In a network, a validator is its number in the epoch that let it in. Before that, it is its card.
func (p papers) areOf(other papers) (bool, error) {
	if p[genesisFile] == nil {
		if other[FounderFile] == nil {
			return false, nil
		}
		key, err := p.cardKey()
		otherKey, otherErr := other.cardKey()
		return key.Equal(otherKey), errors.Join(err, otherErr)
	}
	var number, otherNumber struct{ Self int }
	err := errors.Join(p.read(SettingsFile, &number), other.read(SettingsFile, &otherNumber))
	return number == otherNumber && bytes.Equal(p[genesisFile], other[genesisFile]) && bytes.Equal(p[admissionFile], other[admissionFile]), err
}

func (p papers) cardKey() (ed25519.PublicKey, error) {
	var founder struct{ Card Validator }
	err := p.read(FounderFile, &founder)
	return founder.Card.Key, err
}

// read passes over the members that v lacks, which differ from one release to another.
func (p papers) read(name string, v any) error {
	file := p[name]
	if bytes.HasPrefix(file, []byte(ageHeader)) {
		key, err := unlock(p[vaultFile])
		if err == nil {
			file, err = decryptWith(key, file)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	if err := json.Unmarshal(strictjson.WithoutMark(file), v); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
