package durable

import (
	"errors"
	"fmt"
	"syscall"
)

// Damage means that the files in a directory are not what was written there.
// The disk may well work, so the cure is to set them aside and get them again.
type Damage struct {
	Dir   string
	Cause error
}

func (d *Damage) Error() string { return fmt.Sprintf("%s is damaged: %v", d.Dir, d.Cause) }
func (d *Damage) Unwrap() error { return d.Cause }

// Failure says what became of the database in dir. If the system refused a call,
// the disk is full or broken, and starting afresh would only lose more. All else,
// a missing file included, is [Damage].
func Failure(dir string, cause error) error {
	errno, refused := errors.AsType[syscall.Errno](cause)
	if refused && errno != syscall.ENOENT {
		return fmt.Errorf("%s failed (if the disk is full, make room, leave the files as they are and start the node again): %w", dir, cause)
	}
	return &Damage{dir, cause}
}
