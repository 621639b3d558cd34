package home

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// Restore puts a backup, encrypted or not, into dir. If dir still has a validator's
// keys, it restores only the data, since the keys, shares and epochs there are newer
// than the backup's, and the shares too if it has none. It replaces no file but
// the mark, and changes nothing unless the backup is whole.
//
// The data gets the marks of its format last. So no node starts on a restore that was cut short, and the next one finishes it.
func Restore(backup io.Reader, dir string) (onlyData bool, _ error) { return restore(backup, nil, dir) }

// RestoreFrom is [Restore] for a backup's file, or its [Folder].
func RestoreFrom(backup, dir string) (onlyData bool, _ error) {
	name, _ := FileOf(backup)
	file, err := os.Open(name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	return restore(file, &Folder{dir: filepath.Dir(name)}, dir)
}

func restore(backup io.Reader, parts *Folder, dir string) (onlyData bool, _ error) {
	h := &Home{Dir: dir}
	if err := cmp.Or(h.CheckOwner(), os.MkdirAll(dir, 0o700)); err != nil {
		return false, err
	}
	lock, err := h.Lock()
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if err := h.checkHasNoData(); err != nil {
		return false, err
	}
	if !exists(h.Data()) {
		defer os.Remove(h.Data()) // unless it has been filled
	}
	// The data may have a disk of its own, so each part is unpacked where it is to stay.
	files, data := h.restoring(), filepath.Join(h.Data(), restoringDir)
	defer func() { _ = h.clearRestoring() }() // The next restore does it first.
	if err := cmp.Or(h.clearRestoring(), os.MkdirAll(data, 0o700)); err != nil {
		return false, err
	}
	if err := unpack(backup, parts, files.Dir, data); err != nil {
		return false, fmt.Errorf("the backup cannot be read: %w", err)
	}
	if err := checkRunnable(files.Dir, data); err != nil {
		return false, fmt.Errorf("%w; nothing was restored", err)
	}
	if err := h.checkDataHoldsOnly(isRestored); err != nil {
		return false, err
	}
	onlyData = exists(filepath.Join(dir, KeysFile))
	if _, err := os.Stat(filepath.Join(dir, KeysFile)); onlyData && err != nil {
		return false, fmt.Errorf("%s is a link that leads nowhere; bring its disk back, or remove the link: %w", KeysFile, err)
	}
	lostShares := onlyData && !hasShares(dir) && hasShares(files.Dir)
	first, err := h.lostFirstShare(files)
	if err != nil {
		return false, err
	}
	lostFirst := first != (seal.Secret{})
	databases, err := os.ReadDir(data)
	switch {
	case err != nil:
		return false, err
	case h.contradicts(files, genesisFile):
		return false, fmt.Errorf("the backup is of another network than %s", dir)
	case lostShares && (h.contradicts(files, vaultFile) || files.contradicts(h, vaultFile)):
		return false, fmt.Errorf("%s has lost its shares, and its keys are not encrypted as the backup's are; restore into a new directory", dir)
	case onlyData && len(databases) == 0 && !lostShares && !lostFirst:
		return false, fmt.Errorf("the backup holds no data, and %s has its keys already; if the validator has run anywhere else since, delete its file signed before you start it", dir)
	case !onlyData && exists(filepath.Join(files.Dir, vaultFile)) && h.contradicts(files, vaultFile):
		return false, fmt.Errorf("%s has a %s that would not open the backup's keys; restore into a new directory", dir, vaultFile)
	}
	if err := errors.Join(h.distrustMark(onlyData), webhook.DoubtCursors(files.WebhooksFile())); err != nil {
		return false, err
	}
	if shares := filepath.Join(dir, sharesDir); lostShares {
		if err := errors.Join(os.MkdirAll(shares, 0o700), durable.SyncDir(dir), copyMissing(filepath.Join(files.Dir, sharesDir), shares)); err != nil {
			return false, err
		}
	}
	if lostFirst {
		if err := h.KeepShare(0, first); err != nil {
			return false, err
		}
	}
	return onlyData, h.install(onlyData)
}

// install puts what was unpacked in its place.
func (h *Home) install(onlyData bool) error {
	for _, place := range h.dataPlaces() {
		if err := moveUp(place, func(name string) bool { return !isFormatFile(name) }); err != nil {
			return err
		}
	}
	if err := durable.SyncDir(h.Dir); err != nil {
		return err
	}
	if !onlyData {
		if err := copyMissing(h.restoring().Dir, h.Dir); err != nil {
			return err
		}
	}
	return moveUp(h.Data(), isFormatFile)
}

func isFormatFile(name string) bool { return name == FormatFile || name == spareFormatFile }

// restoring is where a backup's keys and settings are unpacked.
func (h *Home) restoring() *Home { return &Home{Dir: filepath.Join(h.Dir, dataDir+"-"+restoringDir)} }

// dataPlaces may each be a disk of its own. The last gets the mark of the format, without which no node starts.
func (h *Home) dataPlaces() []string { return []string{h.StoreDir(), h.LogDir(), h.Data()} }

func (h *Home) clearRestoring() error {
	err := os.RemoveAll(h.restoring().Dir)
	for _, place := range h.dataPlaces() {
		err = cmp.Or(err, os.RemoveAll(filepath.Join(place, restoringDir)))
	}
	return err
}

// moveUp gives a directory what it lacks, and is wanted, of what was unpacked within it.
func moveUp(place string, wanted func(name string) bool) error {
	entries, err := os.ReadDir(filepath.Join(place, restoringDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if to := filepath.Join(place, entry.Name()); wanted(entry.Name()) && !exists(to) {
			err = cmp.Or(err, os.Rename(filepath.Join(place, restoringDir, entry.Name()), to))
		}
	}
	return cmp.Or(err, durable.SyncDir(place))
}

// distrustMark comes before anything is restored. The validator may have moved away from
// this directory, and voted elsewhere, so no witness here may confirm its mark. Without
// the keys, a mark that shows no vote may never have been in use beside them.
func (h *Home) distrustMark(hasKeys bool) error {
	if mark, err := h.Mark(); err != nil {
		return err
	} else if hasKeys || mark.HasVoted() {
		return order.Unconfirm(h.MarkFile())
	}
	if err := os.Remove(h.MarkFile()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(h.Dir)
}

// lostFirstShare returns the share that a founder's backup has among its keys, if h has those keys and no share at all.
func (h *Home) lostFirstShare(backup *Home) (seal.Secret, error) {
	var ours, theirs Keys
	if hasShares(h.Dir) || ReadSecret(h.Dir, KeysFile, &ours) != nil || ours.Seal != (seal.Secret{}) || !exists(filepath.Join(backup.Dir, KeysFile)) {
		return seal.Secret{}, nil
	}
	if err := ReadSecret(backup.Dir, KeysFile, &theirs); err != nil {
		return seal.Secret{}, fmt.Errorf("%s has lost its shares, and the backup's keys cannot be read; restore into a new directory: %w", h.Dir, err)
	} else if !bytes.Equal(ours.Signing, theirs.Signing) {
		return seal.Secret{}, nil
	}
	return theirs.Seal, nil
}

func hasShares(dir string) bool {
	return slices.ContainsFunc(shareFiles(dir), func(name string) bool { return path.Ext(name) == ".json" })
}

// checkHasNoData passes what a restore that was cut short has left, since that lacks the marks of its format.
func (h *Home) checkHasNoData() error {
	return h.checkDataHoldsOnly(func(_, name string) bool { return !isFormatFile(name) })
}

func (h *Home) checkDataHoldsOnly(allowed func(place, name string) bool) error {
	places := h.dataPlaces()
	for _, place := range places {
		held, err := os.ReadDir(place)
		if err != nil && exists(place) {
			return fmt.Errorf("%w; if it is a link, bring its disk back, or remove it", err)
		}
		for _, entry := range held {
			if name := entry.Name(); name != restoringDir && name != lostAndFound && !slices.Contains(places, filepath.Join(place, name)) && !allowed(place, name) {
				return fmt.Errorf("%s is not empty, and may be newer than the backup; move it away first", h.Data())
			}
		}
	}
	return nil
}

// isRestored reports whether a file or a folder is, byte for byte, the one that was unpacked for its place.
func isRestored(place, name string) bool {
	held, heldErr := digests(place, name)
	unpacked, unpackedErr := digests(filepath.Join(place, restoringDir), name)
	return cmp.Or(heldErr, unpackedErr) == nil && maps.Equal(held, unpacked)
}

// digests returns that of each file at or under a name in a directory.
func digests(dir, root string) (map[string]string, error) {
	tree, sums := os.DirFS(dir), map[string]string{}
	return sums, fs.WalkDir(tree, root, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := tree.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		sum := sha256.New()
		_, err = io.Copy(sum, file)
		sums[name] = string(sum.Sum(nil))
		return err
	})
}

// contradicts reports whether h has a file that another directory has not, byte for byte. One that cannot be read may differ.
func (h *Home) contradicts(other *Home, name string) bool {
	ours, err := os.ReadFile(filepath.Join(h.Dir, name))
	theirs, _ := os.ReadFile(filepath.Join(other.Dir, name))
	return !errors.Is(err, fs.ErrNotExist) && (err != nil || !bytes.Equal(ours, theirs))
}

// copyMissing gives one directory the files of another that it lacks. The keys come
// last, so that a restore which was cut short is not taken for a whole one.
func copyMissing(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == KeysFile }); i >= 0 {
		entries = slices.Concat(entries[:i], entries[i+1:], entries[i:i+1])
	}
	for _, entry := range entries {
		source, target := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		if entry.IsDir() {
			if err = errors.Join(os.MkdirAll(target, 0o700), durable.SyncDir(to)); err == nil {
				err = copyMissing(source, target)
			}
		} else if !exists(target) {
			err = copyFile(source, target)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func copyFile(from, to string) error {
	info, err := os.Stat(from)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return durable.Replace(to, content, info.Mode().Perm())
}

// decompressing returns the tar archive in a backup, encrypted or not.
func decompressing(backup io.Reader) (_ *zstd.Decoder, err error) {
	buffered := bufio.NewReader(backup)
	backup = buffered
	if start, _ := buffered.Peek(len(ageHeader)); string(start) == ageHeader {
		if backup, err = decrypting(buffered); err != nil {
			return nil, err
		}
	}
	return zstd.NewReader(backup)
}

// eachFile visits those in a backup, and fails at the end if that is damaged.
func eachFile(backup io.Reader, visit func(header *tar.Header, content io.Reader) error) error {
	plain, err := decompressing(backup)
	if err != nil {
		return err
	}
	defer plain.Close()
	for archive := tar.NewReader(plain); ; {
		header, err := archive.Next()
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		if err := visit(header, archive); err != nil {
			return err
		}
	}
	_, err = io.Copy(io.Discard, plain) // The checksum comes last.
	return err
}

// unpack puts a backup's data in one directory, and all its other files in another.
func unpack(backup io.Reader, parts *Folder, dir, data string) error {
	err := eachFile(backup, func(header *tar.Header, content io.Reader) error {
		return unpackFile(header, dir, data, func(to io.Writer) error {
			p, isPart := partIn(header)
			if !isPart {
				_, err := io.Copy(to, content)
				return err
			} else if parts == nil {
				return errors.New("it needs the rest of its folder")
			}
			return parts.read(p, to)
		})
	})
	if err == nil && !exists(filepath.Join(dir, SettingsFile)) {
		return errors.New("it is not a validator's")
	}
	return err
}

func unpackFile(header *tar.Header, dir, data string, write func(io.Writer) error) error {
	if !filepath.IsLocal(header.Name) || header.Typeflag != tar.TypeReg {
		return fmt.Errorf("it holds %q, which no backup does", header.Name)
	}
	path := filepath.Join(dir, header.Name)
	if name, isData := strings.CutPrefix(filepath.Clean(header.Name), dataDir+"/"); isData {
		path = filepath.Join(data, name)
		database, rest, _ := strings.Cut(name, "/")
		if own := filepath.Join(filepath.Dir(data), database); rest != "" && exists(own) {
			path = filepath.Join(own, restoringDir, rest)
		}
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, header.FileInfo().Mode().Perm())
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Sync(), file.Close(), durable.SyncDir(filepath.Dir(path)))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, os.ErrNotExist)
}
