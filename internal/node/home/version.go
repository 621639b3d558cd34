package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strconv"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/epoch"
)

const (
	// Version is the newest of the rules that this program knows.
	Version = epoch.Version
	// Format numbers the layout of all that is in a validator's data directory.
	Format = 4
)

// CheckVersion refuses a genesis or a charter whose rules this program does not
// know. It reads nothing else, since other rules may come with other fields.
func CheckVersion(file []byte) error {
	var head struct{ Version int }
	if err := json.Unmarshal(file, &head); err != nil {
		return err
	}
	return epoch.CheckVersion(head.Version)
}

// CheckFormat refuses data in a format that this program does not know, before
// anything can misread or change it. It gives its own mark to a new directory, and
// to one whose mark is damaged: the databases are checked as they are opened.
func (h *Home) CheckFormat() error {
	path := filepath.Join(h.Data(), "format")
	mark, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var theirs int
	_, _ = fmt.Sscan(string(mark), &theirs) // The comparison tells.
	switch {
	case string(mark) != FormatMark(theirs):
		return errors.Join(os.MkdirAll(h.Data(), 0o700), durable.Replace(path, []byte(FormatMark(Format)), 0o600))
	case theirs != Format:
		return fmt.Errorf("%s is in format %d, and this program knows only format %d; run the release that wrote it, or remove it and the node will catch up", h.Data(), theirs, Format)
	}
	return nil
}

// FormatMark is a format's number with a checksum, so that a flipped bit cannot
// pass for another release.
func FormatMark(format int) string {
	return fmt.Sprintf("%d %08x\n", format, crc32.ChecksumIEEE([]byte(strconv.Itoa(format))))
}
