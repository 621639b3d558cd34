package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// What a working copy holds. The first two are named as in a node's data.
const (
	storeDir   = "store"
	logDir     = "log"
	sourceDir  = "source"  // the old store
	resultsDir = "results" // in the old store
)

// A workingCopy is where the new data is put together, so that no old database is so much as opened.
//
// Invariant: it gets its format mark last, and the node's data takes that mark last. So
// neither program starts on half of an upgrade, and a copy with a mark needs only to be installed.
type workingCopy struct {
	home   *home.Home
	dir    string
	format int // of the old data
}

// These are within the data, which may be a disk of its own.
func workDir(h *home.Home) string  { return filepath.Join(h.Data(), home.WorkDir) }
func trialDir(h *home.Home) string { return filepath.Join(h.Data(), "upgrade-trial") }

// OldData is where the latest upgrade has left the old data, for its operator to remove.
func OldData(h *home.Home) (dir string) {
	for _, format := range slices.Concat(legacy.Formats, []int{home.Format}) {
		if exists(asideDir(h, format)) {
			dir = asideDir(h, format)
		}
	}
	return dir
}

func asideDir(h *home.Home, format int) string {
	return filepath.Join(h.Data(), fmt.Sprint("format-", format))
}

func (w workingCopy) path(names ...string) string {
	return filepath.Join(w.dir, filepath.Join(names...))
}

func (w workingCopy) clear() error {
	if custody.Copies(w.home) > 0 { // It may be the only copy, and a later start would take it back unconverted.
		return errors.New("data has been set aside in a folder named damaged, and not yet replaced\nLet the old program rebuild it from its peers first. " +
			"If none has a store left, see \"After a divergence\" in docs/reference/recovery.md. If the others have upgraded, move that folder to a safe place")
	}
	if err := cmp.Or(checkLinks(w.home.StoreDir()), checkLinks(w.home.LogDir())); err != nil {
		return err
	}
	return cmp.Or(removeLinked(w.dir), os.MkdirAll(w.dir, 0o700), w.renew(storeDir), w.renew(logDir), w.renew(sourceDir))
}

func (w workingCopy) isComplete() bool { return exists(w.path(home.FormatFile)) }

// openOld starts the working copy afresh, with a copy of the old store whose history is in today's form.
func (w workingCopy) openOld(ctx context.Context, counted func()) (*store.Store, error) {
	if err := w.clear(); err != nil {
		return nil, err
	}
	if err := copyTree(w.home.StoreDir(), w.path(sourceDir)); err != nil {
		return nil, err
	}
	if w.format < legacy.Format5 {
		return w.withOldHistory(ctx, counted)
	}
	return store.Open(vfs.Default, w.path(sourceDir))
}

// withOldHistory opens that copy, and converts its database of results.
func (w workingCopy) withOldHistory(ctx context.Context, counted func()) (*store.Store, error) {
	results := w.path(sourceDir, "old-"+resultsDir)
	if err := cmp.Or(os.RemoveAll(w.path(sourceDir, resultsDir)), copyTree(filepath.Join(w.home.StoreDir(), resultsDir), results)); err != nil {
		return nil, err
	}
	s, err := store.Open(vfs.Default, w.path(sourceDir))
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(convertHistory(ctx, w.format, results, s, counted), os.RemoveAll(results)); err != nil {
		_ = s.Close() // It is only a copy.
		return nil, err
	}
	return s, nil
}

// newStore opens a store that shares the history of another, on the disk and in its archive, and has no state yet.
func (w workingCopy) newStore(from *store.Store) (*store.Store, error) {
	if err := from.BackUpHistory(w.path(storeDir)); err != nil {
		return nil, err
	}
	s, err := store.Open(vfs.Default, w.path(storeDir))
	if err == nil {
		s.Archive = from.Archive
	}
	return s, err
}

func (w workingCopy) complete(certificate *Certificate) error {
	if err := cmp.Or(home.WritePrivate(filepath.Join(w.home.Dir, certificateFile), certificate), durable.SyncDir(w.path(storeDir))); err != nil {
		return err
	}
	return durable.Replace(w.path(home.FormatFile), []byte(home.FormatMark(home.Format)), 0o600)
}

// install moves the old databases aside, and the new ones into their place. It goes on from wherever it was stopped.
func (w workingCopy) install() error {
	data, aside := w.home.Data(), asideDir(w.home, w.format)
	if err := cmp.Or(os.MkdirAll(aside, 0o700), durable.Replace(filepath.Join(aside, home.FormatFile), []byte(home.FormatMark(w.format)), 0o600)); err != nil {
		return err
	}
	for _, name := range []string{storeDir, logDir} {
		if _, err := os.Lstat(w.path(name)); errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := anchorLink(filepath.Join(data, name)); err != nil {
			return err
		}
		if err := move(name, data, aside); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		if err := move(name, w.dir, data); err != nil {
			return err
		}
	}
	if err := removeWithTarget(w.path(sourceDir)); err != nil {
		return err
	}
	if err := move(home.FormatFile, w.dir, data); err != nil {
		return err
	}
	return cmp.Or(w.home.CheckFormat(), os.RemoveAll(w.dir), removeLinked(trialDir(w.home)))
}

func move(name, from, to string) error {
	return cmp.Or(os.Rename(filepath.Join(from, name), filepath.Join(to, name)), durable.SyncDir(to), durable.SyncDir(from))
}

// isWrittenOnce counts a segment that a running node still appends to, since a copy of its database refers to nothing later.
func isWrittenOnce(file string) bool {
	return home.IsWrittenOnce(file) || slices.Contains([]string{".zst", ".s2"}, filepath.Ext(file))
}

// roomToCopy returns what [copyTree] would take of a database's own disk.
func roomToCopy(dir string) (size int64) {
	entries, _ := os.ReadDir(dir) // The copying says what cannot be read.
	for _, entry := range entries {
		if info, err := entry.Info(); entry.IsDir() {
			size += roomToCopy(filepath.Join(dir, entry.Name()))
		} else if err == nil && !isWrittenOnce(entry.Name()) {
			size += info.Size()
		}
	}
	return size
}

// copyTree durably copies a database. It shares the files that nobody writes twice.
func copyTree(from, to string) error {
	entries, err := os.ReadDir(from)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	err = cmp.Or(err, os.MkdirAll(to, 0o700))
	for _, entry := range entries {
		source, target := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		info, statErr := os.Stat(source) // which follows a link to another disk
		switch {
		case cmp.Or(err, statErr) != nil:
			return cmp.Or(err, statErr)
		case info.IsDir():
			err = copyTree(source, target)
		case isWrittenOnce(source):
			err = vfs.LinkOrCopy(vfs.Default, source, target)
		default:
			err = vfs.Copy(vfs.Default, source, target)
		}
	}
	return cmp.Or(err, durable.SyncDir(to))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
