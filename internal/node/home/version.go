package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/epoch"
)

const (
	// Version is that of the rules that this program knows.
	Version = epoch.Version
	// Format numbers the layout of all that is in a validator's data directory.
	Format = 1
)

// CheckVersion refuses a genesis or a charter whose rules this program does not
// know. It reads nothing else, since other rules may come with other fields.
func CheckVersion(file []byte) error {
	var head struct{ Version int }
	if err := json.Unmarshal(file, &head); err != nil {
		return err
	}
	if head.Version != Version {
		return fmt.Errorf("its rules are of version %d, and this program knows only version %d; run a release that knows them", head.Version, Version)
	}
	return nil
}

// CheckFormat refuses data in a format that this program does not know, before
// anything can misread or change it. It marks a new directory with its own.
func (h *Home) CheckFormat() error {
	path, ours := filepath.Join(h.Data(), "format"), strconv.Itoa(Format)
	mark, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return errors.Join(os.MkdirAll(h.Data(), 0o700), durable.Replace(path, []byte(ours+"\n"), 0o600))
	} else if err != nil {
		return err
	}
	if theirs := strings.TrimSpace(string(mark)); theirs != ours {
		return fmt.Errorf("%s is in format %.20q, and this program knows only format %s; run the release that wrote it, or remove it and the node will catch up", h.Data(), theirs, ours)
	}
	return nil
}
