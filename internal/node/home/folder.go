package home

import (
	"archive/tar"
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/tallyhall/tallyhall/internal/durable"
)

// A Folder holds a backup that is brought up to date by copying only what has changed.
//
//	backup      a backup as one file, but each file that a database writes only once is a reference to a part
//	parts/NAME  such a file, compressed, and encrypted with a key of its own, which only the reference has
//
// Invariant: a part is durable before a backup refers to it, and is removed only once none does.
type Folder struct {
	dir   string
	lock  io.Closer
	parts map[string]part // that the backup refers to and that are sound, by the name of their files
}

const (
	folderFile, partsDir, partSuffix = "backup", "parts", ".part"

	// These are records in a tar header. A node gives each such file its stamp, and leaves out the content of one that is held.
	stampRecord, partRecord = "TALLYHALL.stamp", "TALLYHALL.part"

	// So many bytes of the earlier parts, on average, are drawn at random and read back at each backup.
	rereadBytes = 256 << 20
)

// Stamps tell, for each file of the data that is written once, which file of that name it is. A link to it has the same stamp.
type Stamps map[string]string

func stampOf(info fs.FileInfo) string {
	return fmt.Sprint(info.Size(), "@", info.ModTime().UnixNano())
}

// IsWrittenOnce reports whether a database never changes a file of this name, once it has been closed or backed up.
func IsWrittenOnce(name string) bool {
	return slices.Contains([]string{".seg", ".ids", ".sst", ".blob"}, path.Ext(name))
}

// Changed returns the files in one of a still directory's databases that are not as these stamps have them: new, altered or gone.
func (held Stamps) Changed(still *Home, database string) (changed []string, _ error) {
	dir, err := filepath.Rel(still.Dir, database)
	if err != nil {
		return nil, err
	}
	now := Stamps{}
	err = walk(database, dir, func(name string) bool { return IsOfDatabase(path.Base(name)) }, func(_, name string, info fs.FileInfo) error {
		if IsWrittenOnce(name) {
			now[name] = stampOf(info)
		}
		return nil
	})
	for _, stamps := range []Stamps{now, held} {
		for name := range stamps {
			if within, ok := strings.CutPrefix(name, dir+"/"); ok && now[name] != held[name] {
				changed = append(changed, within)
			}
		}
	}
	slices.Sort(changed)
	return slices.Compact(changed), err
}

// A part is a reference, as a header has it.
type part struct {
	Name   string `json:"name"`
	Key    string `json:"key"`
	Stamp  string `json:"stamp"`  // of the file that it has
	Stored string `json:"stored"` // its own stamp
}

func partIn(header *tar.Header) (p part, isPart bool) {
	return p, json.Unmarshal([]byte(header.PAXRecords[partRecord]), &p) == nil
}

// FileOf returns the file of a backup, given that or its folder.
func FileOf(backup string) (file string, isFolder bool) {
	if info, err := os.Stat(backup); err == nil && info.IsDir() {
		return filepath.Join(backup, folderFile), true
	}
	return backup, false
}

// OpenFolder takes a folder for a new backup, until it is closed. Whatever it cannot rely on there will be copied again.
func OpenFolder(dir string) (*Folder, error) {
	f := &Folder{dir: dir, parts: map[string]part{}}
	if err := errors.Join(os.MkdirAll(filepath.Join(dir, partsDir), 0o700), durable.SyncDir(dir)); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, partsDir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	} else if err := syscall.FcntlFlock(lock.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("another backup is being saved in %s: %w", dir, err), lock.Close())
	}
	f.lock = lock
	earlier, _ := f.references() // If it cannot be read, all is copied again.
	var total int64
	for name, p := range earlier {
		if info, err := os.Stat(f.path(p)); err == nil && stampOf(info) == p.Stored {
			f.parts[name], total = p, total+info.Size()
		}
	}
	maps.DeleteFunc(f.parts, func(_ string, p part) bool { return mathrand.N(total+1) <= rereadBytes && f.read(p, io.Discard) != nil })
	return f, nil
}

// references returns those of the folder's backup, or none unless that is whole.
func (f *Folder) references() (map[string]part, error) {
	file, err := os.Open(filepath.Join(f.dir, folderFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	parts := map[string]part{}
	err = eachFile(file, func(header *tar.Header, _ io.Reader) error {
		if p, isPart := partIn(header); isPart {
			parts[header.Name] = p
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return parts, nil
}

func (f *Folder) path(p part) string { return filepath.Join(f.dir, partsDir, filepath.Base(p.Name)) }

// Held returns the files that need not be copied or checked again. It is never nil.
func (f *Folder) Held() Stamps {
	held := Stamps{}
	for name, p := range f.parts {
		held[name] = p.Stamp
	}
	return held
}

// Split makes parts of the new files in a backup that was written for [Folder.Held]. It writes to w what is to be the folder's backup.
func (f *Folder) Split(backup io.Reader, w io.Writer) error {
	compressed, err := compressing(w)
	if err != nil {
		return err
	}
	rest := tar.NewWriter(compressed)
	err = eachFile(backup, func(header *tar.Header, content io.Reader) (err error) {
		if stamp := header.PAXRecords[stampRecord]; stamp != "" {
			p := f.parts[header.Name]
			if p.Stamp != stamp {
				p, err = f.write(stamp, content)
			}
			reference, _ := json.Marshal(p) // It has only strings.
			header.Size, header.PAXRecords[partRecord], content = 0, string(reference), strings.NewReader("")
		}
		if err := cmp.Or(err, rest.WriteHeader(header)); err != nil {
			return err
		}
		_, err = io.Copy(rest, content)
		return err
	})
	if err != nil {
		return err // and the archive is left without its end
	}
	return errors.Join(durable.SyncDir(filepath.Join(f.dir, partsDir)), rest.Close(), compressed.Close())
}

func (f *Folder) write(stamp string, content io.Reader) (p part, _ error) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return p, err
	}
	p = part{Name: rand.Text() + partSuffix, Key: key.String(), Stamp: stamp}
	file, err := os.OpenFile(f.path(p), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return p, err
	}
	defer file.Close()
	encrypted, err := age.Encrypt(file, key.Recipient())
	if err != nil {
		return p, err
	}
	compressed, err := compressing(encrypted)
	if err != nil {
		return p, err
	}
	_, err = io.Copy(compressed, content)
	if err := cmp.Or(err, compressed.Close(), encrypted.Close(), file.Sync()); err != nil {
		return p, err
	}
	info, err := file.Stat()
	if err == nil {
		p.Stored = stampOf(info)
	}
	return p, err
}

// read fails unless the part is just as it was written.
func (f *Folder) read(p part, to io.Writer) error {
	key, err := age.ParseX25519Identity(p.Key)
	if err != nil {
		return err
	}
	file, err := os.Open(f.path(p))
	if err != nil {
		return err
	}
	defer file.Close()
	compressed, err := age.Decrypt(bufio.NewReader(file), key)
	if err != nil {
		return fmt.Errorf("%s: %w", f.path(p), err)
	}
	plain, err := zstd.NewReader(compressed)
	if err != nil {
		return err
	}
	defer plain.Close()
	if _, err := io.Copy(to, plain); err != nil {
		return fmt.Errorf("%s: %w", f.path(p), err)
	}
	return nil
}

// Close removes the parts that the folder's backup does not refer to, whether or not that has been replaced. It removes none if it cannot tell.
func (f *Folder) Close() error {
	defer f.lock.Close()
	parts, unread := f.references()
	entries, err := os.ReadDir(filepath.Join(f.dir, partsDir))
	if unread != nil || err != nil {
		return err
	}
	needed := map[string]bool{}
	for _, p := range parts {
		needed[p.Name] = true
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasSuffix(name, partSuffix) && !needed[name] {
			err = errors.Join(err, os.Remove(f.path(part{Name: name})))
		}
	}
	return err
}
