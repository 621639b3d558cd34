// Package pebblefs sets Pebble up, and closes a gap in how it survives a power loss.
//
// Pebble creates a manifest, then a marker that names it, and only then syncs
// their directory. A disk that keeps the marker's entry and loses the
// manifest's leaves a database that cannot be opened.
package pebblefs

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MarkersLast returns fs, except that a directory is synced before a marker is made in it.
func MarkersLast(fs vfs.FS) vfs.FS { return markersLast{fs} }

type markersLast struct{ vfs.FS }

func (fs markersLast) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		if err := SyncDir(fs, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

func (fs markersLast) Unwrap() vfs.FS { return fs.FS }
