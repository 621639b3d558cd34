package home

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// A backup is a tar archive of a validator's directory, compressed by zstd, whose
// checksum shows damage.

// notBackedUp belong to one run or one machine, or are added apart. An old mark of what the validator
// has signed would be worse than none.
var notBackedUp = []string{lockFile, controlFile, "signed", "*.log", "*.log.*", "*.new", groundsDir, dataDir + "*"}

// backedUpData leaves out the parties' statements, since an erasure could not reach a backup.
var backedUpData = []string{FormatFile, spareFormatFile, "store", "log"}

// Archive writes a backup. Its data is taken from the directory data, which must
// be still, or is left out if that is empty.
func (h *Home) Archive(w io.Writer, data string) error {
	if _, err := secretFiles(h.Dir); err != nil {
		return err
	}
	compressed, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	archive := tar.NewWriter(compressed)
	err = addTree(archive, h.Dir, "", func(name string) bool {
		return !h.isCold(name) && !slices.ContainsFunc(notBackedUp, func(pattern string) bool {
			matched, _ := path.Match(pattern, name) // The patterns are sound.
			return matched
		})
	})
	if err == nil && data != "" {
		err = addTree(archive, data, dataDir, func(name string) bool {
			return slices.Contains(backedUpData, strings.Split(name, "/")[1]) && IsOfDatabase(path.Base(name))
		})
	}
	if err != nil {
		return err // and the archive is left without its end
	}
	return errors.Join(archive.Close(), compressed.Close())
}

// isCold reports whether a name in the validator's directory leads to its old votes, even if their disk is away.
func (h *Home) isCold(name string) bool {
	resolve := func(path string) string {
		path, _ = filepath.Abs(path) // It fails only without a working directory.
		if target, err := filepath.EvalSymlinks(path); err == nil {
			return target
		}
		return path
	}
	from := filepath.Join(h.Dir, name)
	info, err := os.Lstat(from)
	return h.Settings.ColdRecords != "" && err == nil && !info.Mode().IsRegular() && resolve(from) == resolve(h.Settings.ColdRecords)
}

// addTree follows links, since keys or data may be kept on another disk, and fails if that is away.
func addTree(archive *tar.Writer, dir, under string, wanted func(name string) bool) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		from, name := filepath.Join(dir, entry.Name()), path.Join(under, entry.Name())
		if entry.Name() == lostAndFound || !wanted(name) {
			continue
		}
		info, err := os.Stat(from)
		switch {
		case err != nil:
		case info.IsDir():
			err = addTree(archive, from, name, wanted)
		case info.Mode().IsRegular():
			err = addFile(archive, from, name)
		}
		if err != nil && (exists(from) || !errors.Is(err, os.ErrNotExist)) { // or else the node has just removed it
			return err
		}
	}
	return nil
}

func addFile(archive *tar.Writer, path, name string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	err = archive.WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: int64(info.Mode().Perm()), ModTime: info.ModTime()})
	if err != nil {
		return err
	}
	_, err = io.CopyN(archive, file, info.Size())
	return err
}
