package home

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// A backup is a tar archive of a validator's directory, compressed by zstd, whose
// checksum shows damage.

// notBackedUp belong to one run or one machine, or are added apart. An old mark of what the validator
// has signed would be worse than none.
var notBackedUp = []string{lockFile, controlFile, "signed", "*.log", "*.log.*", "*.new", dataDir + "*"}

// backedUpData leaves out the parties' statements, since an erasure could not reach a backup.
var backedUpData = []string{".", "format", "store", "log"}

// Archive writes a backup. Its data is taken from the directory data, which must
// be still, or is left out if that is empty.
func (h *Home) Archive(w io.Writer, data string) error {
	compressed, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	archive := tar.NewWriter(compressed)
	err = addTree(archive, h.Dir, "", func(name string) bool {
		return !slices.ContainsFunc(notBackedUp, func(pattern string) bool {
			matched, _ := path.Match(pattern, name) // The patterns are sound.
			return matched
		})
	})
	if err == nil && data != "" {
		err = addTree(archive, data, dataDir, func(name string) bool {
			top, _, _ := strings.Cut(name, "/")
			return slices.Contains(backedUpData, top)
		})
	}
	if err != nil {
		return err // and the archive is left without its end
	}
	return errors.Join(archive.Close(), compressed.Close())
}

func addTree(archive *tar.Writer, dir, under string, wanted func(name string) bool) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && !wanted(name):
			return fs.SkipDir
		case entry.IsDir(), !wanted(name):
			return nil
		}
		return addFile(archive, filepath.Join(dir, name), path.Join(under, name))
	})
}

// addFile follows a link, since keys may be kept on another disk.
func addFile(archive *tar.Writer, path, name string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil // The node has just removed it.
	} else if err != nil {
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

// Restore puts a backup, encrypted or not, into dir. If dir still has a validator's
// keys, it restores only the data, since the keys, shares and epochs there are newer
// than the backup's. It never replaces a file, and changes nothing unless the backup is whole.
func Restore(backup io.Reader, dir string) (onlyData bool, _ error) {
	h := &Home{Dir: dir}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return false, err
	}
	lock, err := h.Lock()
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if held, _ := os.ReadDir(h.Data()); len(held) > 0 {
		return false, fmt.Errorf("%s is not empty, and may be newer than the backup; move it away first", h.Data())
	}
	unpacked, err := os.MkdirTemp(dir, dataDir+"-restoring-")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(unpacked)
	if err := unpack(backup, unpacked); err != nil {
		return false, fmt.Errorf("the backup cannot be read: %w", err)
	}
	ours, _ := h.GenesisFile()
	if theirs, _ := (&Home{Dir: unpacked}).GenesisFile(); ours != nil && !bytes.Equal(ours, theirs) {
		return false, fmt.Errorf("the backup is of another network than %s", dir)
	}
	onlyData = exists(filepath.Join(dir, KeysFile))
	entries, err := os.ReadDir(unpacked)
	_ = os.Remove(h.Data()) // It is empty, if it is there.
	for _, entry := range entries {
		to := filepath.Join(dir, entry.Name())
		if !exists(to) && (entry.Name() == dataDir || !onlyData) {
			err = errors.Join(err, os.Rename(filepath.Join(unpacked, entry.Name()), to))
		}
	}
	return onlyData, errors.Join(err, durable.SyncDir(dir))
}

func unpack(backup io.Reader, dir string) (err error) {
	buffered := bufio.NewReader(backup)
	backup = buffered
	if start, _ := buffered.Peek(len(ageHeader)); string(start) == ageHeader {
		if backup, err = decrypting(buffered); err != nil {
			return err
		}
	}
	plain, err := zstd.NewReader(backup)
	if err != nil {
		return err
	}
	defer plain.Close()
	archive := tar.NewReader(plain)
	for {
		header, err := archive.Next()
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		if err := unpackFile(archive, header, dir); err != nil {
			return err
		}
	}
	if _, err := io.Copy(io.Discard, plain); err != nil { // The checksum comes last.
		return err
	} else if !exists(filepath.Join(dir, SettingsFile)) {
		return errors.New("it is not a validator's")
	}
	return nil
}

func unpackFile(content io.Reader, header *tar.Header, dir string) error {
	if !filepath.IsLocal(header.Name) || header.Typeflag != tar.TypeReg {
		return fmt.Errorf("it holds %q, which no backup does", header.Name)
	}
	path := filepath.Join(dir, header.Name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, header.FileInfo().Mode().Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(filepath.Dir(path)))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, os.ErrNotExist)
}
