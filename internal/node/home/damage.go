package home

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// A database that proves damaged is only marked, since it is still open. The next
// start moves it aside, and it is deleted once the node is whole again. So if one
// fault should strike every node, and nobody can rebuild, nothing has been lost.

const damageMark = "DAMAGED"

func (h *Home) damagedDir() string { return filepath.Join(h.Data(), damagedDir) }

// MarkDamaged has the next [Home.SetAsideDamaged] move a database away.
func MarkDamaged(d *durable.Damage) error {
	if err := os.MkdirAll(d.Dir, 0o700); err != nil {
		return err
	}
	return durable.Replace(filepath.Join(d.Dir, damageMark), []byte(d.Error()+"\n"), 0o600)
}

// SetAsideDamaged moves away the databases that have been marked. It returns how
// many copies are kept, this start's and earlier ones.
func (h *Home) SetAsideDamaged() (kept int, err error) {
	for _, dir := range []string{h.StoreDir(), h.LogDir()} {
		if _, err := os.Stat(filepath.Join(dir, damageMark)); err != nil {
			continue
		}
		aside := filepath.Join(h.damagedDir(), fmt.Sprintf("%s-%d", filepath.Base(dir), time.Now().UnixNano()))
		if err := errors.Join(os.MkdirAll(h.damagedDir(), 0o700), os.Rename(dir, aside), durable.SyncDir(h.Data())); err != nil {
			return 0, err
		}
	}
	copies, _ := os.ReadDir(h.damagedDir()) // there is seldom any
	return len(copies), nil
}

// DropDamaged deletes what was set aside.
func (h *Home) DropDamaged() error { return os.RemoveAll(h.damagedDir()) }
