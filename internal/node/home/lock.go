package home

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// Lock claims the directory for this process, until it ends or closes the lock.
// Two processes with one key would be a validator that signs twice.
//
// It removes what a killed backup or restore has left, which would pin old files, or hold old keys.
func (h *Home) Lock() (io.Closer, error) {
	f, err := os.OpenFile(h.lockFile(), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(f.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("another validator is running in %s: %w", h.Dir, err), f.Close())
	}
	for _, left := range []string{h.restoring().Dir, filepath.Join(h.Data(), restoringDir), filepath.Join(h.Data(), StagingDir)} {
		if err := os.RemoveAll(left); err != nil {
			return nil, errors.Join(err, f.Close())
		}
	}
	return f, nil
}

// LockToChange is [Home.Lock] for a command that writes what the node must read.
func (h *Home) LockToChange() (io.Closer, error) {
	if err := h.CheckOwner(); err != nil {
		return nil, err
	}
	lock, err := h.Lock()
	if err != nil {
		return nil, fmt.Errorf("stop the node first: %w", err)
	}
	return lock, nil
}

// Holder returns the id of the other process that has the lock, or 0. It is negative if that
// process has no id here, as from another container.
func (h *Home) Holder() int {
	f, err := os.Open(h.lockFile())
	if err != nil {
		return 0
	}
	defer f.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(f.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return cmp.Or(int(lock.Pid), -1)
}

func (h *Home) lockFile() string { return filepath.Join(h.Dir, lockFile) }
