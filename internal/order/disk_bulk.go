package order

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// Consensus notes a block before it votes, and stores it once it is decided, and Pebble writes what it keeps
// twice. So a large chunk of notes goes into a plain file, and both values in Pebble are recipes that point into that.

const (
	bulkDir = "bulk"
	// bulkBytes is the size from which a chunk is worth a file and its syncs.
	bulkBytes = 128 << 10
	// cachedFiles are left in the system's memory, for peers that are a few seconds behind.
	cachedFiles = 64
)

// bulk is the directory of those files.
//
// Invariant: a file is durable before any recipe that names it is written, is never
// changed afterwards, and is removed only once all such recipes are durably gone.
type bulk struct {
	fs  vfs.FS
	dir string
	// keeping is held while files are removed, and while a backup needs them to stay.
	keeping sync.Mutex
	cached  chan bulkFile // the latest that were written
}

// A bulkFile is one chunk of a height's notes. Its name says all of this.
type bulkFile struct{ Height, Chunk, Size int64 }

const bulkName = "%d.%d.%d"

func (f bulkFile) name() string { return fmt.Sprintf(bulkName, f.Height, f.Chunk, f.Size) }

func openBulk(fs vfs.FS, parent string) (*bulk, error) {
	b := &bulk{fs: fs, dir: fs.PathJoin(parent, bulkDir), cached: make(chan bulkFile, cachedFiles)}
	if err := fs.MkdirAll(b.dir, 0o755); err != nil {
		return nil, err
	}
	return b, pebblefs.SyncDir(fs, parent)
}

func (b *bulk) path(f bulkFile) string { return b.fs.PathJoin(b.dir, f.name()) }

// write may spoil data.
func (b *bulk) write(f bulkFile, data []byte) error {
	file, err := b.fs.Create(b.path(f), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if file.Fd() != vfs.InvalidFd {
		b.makeRoomInCache(f)
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), pebblefs.SyncDir(b.fs, b.dir))
}

// makeRoomInCache frees an older file's pages, so that a new one gets those.
func (b *bulk) makeRoomInCache(f bulkFile) {
	b.cached <- f
	if len(b.cached) < cachedFiles {
		return
	}
	oldest := <-b.cached
	if file, err := b.fs.Open(b.path(oldest)); err == nil { // It may have been pruned.
		pebblefs.Uncache(file, oldest.Size)
		_ = file.Close()
	}
}

func (b *bulk) list() (files []bulkFile, err error) {
	names, err := b.fs.List(b.dir)
	for _, name := range names {
		var f bulkFile
		_, _ = fmt.Sscanf(name, bulkName, &f.Height, &f.Chunk, &f.Size) // The comparison tells.
		if f.name() == name {
			files = append(files, f)
		}
	}
	return files, err
}

func (b *bulk) removeBelow(height int64) error {
	b.keeping.Lock()
	defer b.keeping.Unlock()
	files, err := b.list()
	for _, f := range files {
		if f.Height < height && err == nil {
			err = b.fs.Remove(b.path(f))
		}
	}
	return err
}

func (b *bulk) copyTo(parent string, files []bulkFile) error {
	twin, err := openBulk(b.fs, parent)
	if err != nil {
		return err
	}
	for _, f := range files {
		if err := vfs.LinkOrCopy(b.fs, b.path(f), twin.path(f)); err != nil {
			return err
		}
	}
	return pebblefs.SyncDir(b.fs, twin.dir)
}

// A recipe is recipeMark, and then extents. Each is part of a file, or else is followed by its bytes.
// Neither notes nor a block can begin with the mark, since each has a length within so many bytes.
const recipeMark = "\xff\xff\xff\xff\xff\xff\xff\xff"

type extent struct {
	File        bulkFile // zero if the bytes follow
	Start, Size int64
	Sum         uint32
}

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// appendExtent adds data to a recipe. It lies at that start in the file, if there is one.
func appendExtent(recipe []byte, f bulkFile, start int64, data []byte) []byte {
	recipe, _ = binary.Append(recipe, binary.BigEndian, extent{f, start, int64(len(data)), checksum(data)}) // Its size is fixed.
	if f == (bulkFile{}) {
		return append(recipe, data...)
	}
	return recipe
}

var errBadRecipe = errors.New("a value differs from what was written")

// expand returns what a value stands for, which is itself unless it is a recipe.
func (b *bulk) expand(value []byte) (whole []byte, _ error) {
	rest, isRecipe := bytes.CutPrefix(value, []byte(recipeMark))
	if !isRecipe {
		return value, nil
	}
	var pieces [][]byte
	for files := map[bulkFile][]byte{}; len(rest) > 0; {
		var e extent
		n, err := binary.Decode(rest, binary.BigEndian, &e)
		if err != nil {
			return nil, err
		}
		rest = rest[n:]
		if e.File == (bulkFile{}) {
			files[e.File], rest = rest, rest[min(e.Size, int64(len(rest))):]
		} else if files[e.File] == nil {
			if files[e.File], err = b.read(e.File); err != nil {
				return nil, err
			}
		}
		source := files[e.File]
		if e.Start+e.Size > int64(len(source)) || checksum(source[e.Start:][:e.Size]) != e.Sum {
			return nil, fmt.Errorf("%w, in %s", errBadRecipe, b.path(e.File))
		}
		pieces = append(pieces, source[e.Start:][:e.Size])
	}
	return slices.Concat(pieces...), nil
}

func (b *bulk) read(f bulkFile) ([]byte, error) {
	file, err := b.fs.Open(b.path(f))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, f.Size)
	_, err = io.ReadFull(file, data)
	return data, err
}
