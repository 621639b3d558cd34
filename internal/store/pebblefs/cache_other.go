//go:build !linux

package pebblefs

import "github.com/cockroachdb/pebble/v2/vfs"

// Uncache does nothing here. On Linux, it drops a file's first bytes from the system's cache.
func Uncache(vfs.File, int64) {}
