package home

import (
	"archive/tar"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// RestoreLost gives a directory that still has its keys the files that its node cannot start without, from a backup of the same keys.
// It returns their names, and whether the directory still has data, and so needs nothing more.
func RestoreLost(backup, dir string) (restored []string, hasData bool, _ error) {
	h := &Home{Dir: dir}
	ours, err := h.readPapers()
	if err != nil || ours[KeysFile] == nil {
		return nil, false, err
	}
	lost := slices.DeleteFunc([]string{vaultFile, admissionFile, genesisFile, SettingsFile}, func(name string) bool {
		return exists(filepath.Join(dir, name)) || name == vaultFile && !bytes.HasPrefix(ours[KeysFile], []byte(ageHeader))
	})
	if _, err := Load(dir); err == nil || len(lost) == 0 {
		return nil, false, nil
	}
	theirs, err := papersIn(backup)
	if err != nil {
		return nil, false, fmt.Errorf("the backup cannot be read: %w", err)
	}
	if restored = slices.DeleteFunc(lost, func(name string) bool { return theirs[name] == nil }); len(restored) == 0 {
		return nil, false, nil
	}
	for _, name := range restored {
		ours[name] = theirs[name]
	}
	if err := ours.checkSameKeys(theirs); err != nil {
		return nil, false, fmt.Errorf("%s lacks %s, and nothing was restored: %w", dir, restored[0], err)
	} else if err := h.CheckOwner(); err != nil {
		return nil, false, err
	}
	for _, name := range restored {
		err = cmp.Or(err, durable.Replace(filepath.Join(dir, name), theirs[name], 0o600))
	}
	return restored, h.checkHasNoData() != nil, err
}

// papersIn reads all of a backup's file, since only its end shows it to be whole.
func papersIn(backup string) (papers, error) {
	name, _ := FileOf(backup)
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	found := papers{}
	return found, eachFile(file, func(header *tar.Header, content io.Reader) (err error) {
		if slices.Contains(paperNames, header.Name) {
			found[header.Name], err = io.ReadAll(content)
		}
		return err
	})
}

func (p papers) checkSameKeys(other papers) error {
	if bytes.Equal(p[KeysFile], other[KeysFile]) {
		return nil
	}
	var ours, theirs struct{ Signing []byte }
	if err := cmp.Or(p.read(KeysFile, &ours), other.read(KeysFile, &theirs)); err != nil {
		return err
	} else if !bytes.Equal(ours.Signing, theirs.Signing) {
		return ErrNotOurs
	}
	return nil
}
