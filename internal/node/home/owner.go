package home

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// CheckOwner refuses any user but the node's, which it knows by what the node has written, or else by its directory.
func (h *Home) CheckOwner() error {
	for _, path := range []string{filepath.Join(h.Data(), FormatFile), filepath.Join(h.Dir, KeysFile)} {
		if exists(path) {
			return CheckOwnerOf(path)
		}
	}
	return CheckOwnerOf(h.Dir)
}

// CheckOwnerOf refuses a user whose private files the owner of a path could not read. Root reads anyone's.
func CheckOwnerOf(path string) error {
	var info syscall.Stat_t
	if syscall.Stat(path, &info) == nil && info.Uid != 0 && int(info.Uid) != os.Geteuid() {
		return fmt.Errorf("%s belongs to another user; run this as that one, or its node could not read what this writes", path)
	}
	return nil
}
