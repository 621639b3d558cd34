package durable

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// Damage means that the files in a directory are not what was written there.
// The disk may well work, so the cure is to set them aside and get them again.
type Damage struct {
	Dir   string
	Cause error
}

func (d *Damage) Error() string { return fmt.Sprintf("%s is damaged: %v", d.Dir, d.Cause) }
func (d *Damage) Unwrap() error { return d.Cause }

// Corrupt marks an error, if there is one, as proof that a file is not what was written: it fails its
// checksum, contradicts a seal, or lacks what another file says that it has. Nothing that a caller asked for can prove that.
func Corrupt(err error) error {
	if err == nil {
		return nil
	}
	return corruption{err}
}

// Corruptf is [Corrupt] for a new error.
func Corruptf(format string, args ...any) error { return Corrupt(fmt.Errorf(format, args...)) }

type corruption struct{ error }

func (c corruption) Unwrap() error { return c.error }

// Failure says what became of the database in dir. It is [Damage] only if the cause is [Corrupt], or
// Pebble's own proof of the same. After any other, such as a full disk, starting afresh would only lose more.
// A read that was refused has shown nothing of the file, however it is marked.
func Failure(dir string, cause error) error {
	errno, refused := errors.AsType[syscall.Errno](cause)
	if refused && errno != syscall.ENOENT {
		return fmt.Errorf("%s failed (if the disk is full, make room, leave the files as they are and start the node again): %w", dir, cause)
	}
	_, proven := errors.AsType[corruption](cause)
	if (proven || pebble.IsCorruptionError(cause)) && !errors.Is(cause, os.ErrClosed) {
		return &Damage{dir, cause}
	}
	return fmt.Errorf("%s failed (leave the files as they are, and start the node again): %w", dir, cause)
}
