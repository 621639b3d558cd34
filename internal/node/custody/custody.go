// Package custody decides what becomes of databases that a node stops using, and whether data is fit to be backed up.
//
// A database that proves damaged is only marked, since it is still open. The next start moves it to data/damaged.
//
// Invariant: nothing there is deleted until a whole replacement of the same history has been checked. So if one
// fault should strike every node, and nobody can rebuild, nothing has been lost. What may be of a history that a
// recovery gave up has no replacement. It goes to data/kept, which only the operator empties.
//
//	custody.go   marking, setting aside, keeping and deleting
//	takeback.go  using again a store that proves sound after all
//	move.go      moving a database, on whatever disk it lies
//	backup.go    what a backup must have
//	room.go      the room that it may take
package custody

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

const damageMark = "DAMAGED"

// MarkDamaged has the next [Settle] move a database away.
func MarkDamaged(d *durable.Damage) error {
	if err := os.MkdirAll(d.Dir, 0o700); err != nil {
		return err
	}
	return durable.Replace(filepath.Join(d.Dir, damageMark), []byte(d.Error()+"\n"), 0o600)
}

func databases(h *home.Home) []string { return []string{h.StoreDir(), h.LogDir()} }

// folders returns those of a name: in the data, and in each database that has a disk of its own.
func folders(h *home.Home, name string) (found []string) {
	for _, dir := range append(databases(h), h.Data()) {
		if folder := filepath.Join(dir, name); exists(folder) {
			found = append(found, folder)
		}
	}
	return found
}

// Kept returns the folders that only the operator empties.
func Kept(h *home.Home) []string { return folders(h, home.KeptDir) }

// marked returns those of the databases in use that have been marked.
func marked(h *home.Home) (dirs []string) {
	for _, dir := range databases(h) {
		if _, err := os.Stat(filepath.Join(dir, damageMark)); err == nil {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// An aside is a database that has been set aside. Its name says which, and when.
type aside struct {
	dir     string
	isStore bool
	since   time.Time
}

func asides(h *home.Home) (all []aside) {
	for _, folder := range folders(h, home.DamagedDir) {
		entries, _ := os.ReadDir(folder) // What cannot be listed is not deleted.
		for _, entry := range entries {
			kind, number, _ := strings.Cut(entry.Name(), "-")
			nanos, _ := strconv.ParseInt(number, 10, 64) // Any other name counts as very old.
			all = append(all, aside{filepath.Join(folder, entry.Name()), kind == filepath.Base(h.StoreDir()), time.Unix(0, nanos)})
		}
	}
	return all
}

// Copies counts the databases that were set aside, and still await their replacement.
func Copies(h *home.Home) int { return len(asides(h)) }

func (a aside) keptDir() string {
	return filepath.Join(filepath.Dir(filepath.Dir(a.dir)), home.KeptDir)
}

func (a aside) keep() error { return move(a.dir, filepath.Join(a.keptDir(), filepath.Base(a.dir))) }

// SetStoreAside takes a closed store out of use.
func SetStoreAside(h *home.Home) error { return retire(h.StoreDir()) }

// KeepDamaged is for a recovery, after which no peer may have what was set aside.
func KeepDamaged(h *home.Home) (err error) {
	for _, a := range asides(h) {
		err = errors.Join(err, a.keep())
	}
	return err
}

// DropDamaged deletes what was set aside since the last recovery, and keeps the rest. The
// node must have caught up, and then have found all of its data sound.
func DropDamaged(h *home.Home, recovered time.Time) (err error) {
	for _, a := range asides(h) {
		if a.since.After(recovered) {
			err = errors.Join(err, os.RemoveAll(a.dir))
		} else {
			err = errors.Join(err, a.keep())
		}
	}
	for _, folder := range folders(h, home.DamagedDir) {
		err = errors.Join(err, os.Remove(folder))
	}
	return err
}
