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
//	backup.go    what a backup must have
package custody

import (
	"errors"
	"fmt"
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

// marked returns those of the databases in use that have been marked.
func marked(h *home.Home) (dirs []string) {
	for _, dir := range []string{h.StoreDir(), h.LogDir()} {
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
	entries, _ := os.ReadDir(h.DamagedDir()) // There is seldom any.
	for _, entry := range entries {
		kind, number, _ := strings.Cut(entry.Name(), "-")
		nanos, _ := strconv.ParseInt(number, 10, 64) // Any other name counts as very old.
		all = append(all, aside{filepath.Join(h.DamagedDir(), entry.Name()), kind == filepath.Base(h.StoreDir()), time.Unix(0, nanos)})
	}
	return all
}

// Copies counts the databases that were set aside, and still await their replacement.
func Copies(h *home.Home) int { return len(asides(h)) }

// retire moves a database that was in use into a folder, under a name of its own.
func retire(dir, folder string) error {
	return move(dir, filepath.Join(folder, fmt.Sprintf("%s-%d", filepath.Base(dir), time.Now().UnixNano())))
}

func move(from, to string) error {
	folder := filepath.Dir(to)
	if err := errors.Join(os.MkdirAll(folder, 0o700), durable.SyncDir(filepath.Dir(folder))); err != nil {
		return err
	}
	return errors.Join(os.Rename(from, to), durable.SyncDir(folder), durable.SyncDir(filepath.Dir(from)))
}

func (a aside) keep(h *home.Home) error {
	return move(a.dir, filepath.Join(h.KeptDir(), filepath.Base(a.dir)))
}

// SetStoreAside takes a closed store out of use.
func SetStoreAside(h *home.Home) error { return retire(h.StoreDir(), h.DamagedDir()) }

// KeepDamaged is for a recovery, after which no peer may have what was set aside.
func KeepDamaged(h *home.Home) (err error) {
	for _, a := range asides(h) {
		err = errors.Join(err, a.keep(h))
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
			err = errors.Join(err, a.keep(h))
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(h.DamagedDir())
}
