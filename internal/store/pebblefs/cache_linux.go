package pebblefs

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Uncache has the system drop from its cache what has been written out of a file's first so many bytes.
//
// It is for history that is seldom read again, which would otherwise take a new page for every 4 kB until the memory is full. In a virtual
// machine, the first touch of a page can cost eight times as much as writing to one that has just been freed. See journal/less-garbage.md.
func Uncache(file vfs.File, bytes int64) {
	if fd := file.Fd(); fd != vfs.InvalidFd && bytes > 0 {
		_ = unix.Fadvise(int(fd), 0, bytes, unix.FADV_DONTNEED) // It is only advice.
	}
}
