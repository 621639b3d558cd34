// Package ids finds the [Value] of an ended question by its id.
//
// Nearly every lookup is for a new question, and must cost as little after years as on the first day. Filters would
// need memory for every id. So the newest ids are in memory, and the others in a few tables that take one read each.
// Each table is about sixteen times the next, and they are merged in the background.
//
// Invariant: the tables hold exactly the results up to some seq, and those results are durable. The index saves nothing
// else: its owner adds the later results again after a start.
package ids

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

// An Owner has the results that are indexed.
type Owner interface {
	Flush() error     // makes durable all that have been added
	Fail(error) error // hears of a failure in the background
}

// An Index is safe for concurrent use.
type Index struct {
	fs    vfs.FS
	dir   string
	owner Owner
	least int // ids in a table

	// Whoever asks can choose ids that begin alike, and would crowd one page. They cannot, once ids are enciphered with this node's secret.
	secret key
	cipher cipher.Block

	removing sync.Mutex // the files of tables that have been merged

	mu      sync.RWMutex
	last    uint64 // seq
	recent  map[record.QuestionID]Value
	saving  map[record.QuestionID]Value // on its way to a table
	tables  []*table                    // oldest first
	saved   func() error                // waits until the latest table has been made
	era     int                         // counts the arrivals that have replaced all the tables
	workers sync.WaitGroup
	closed  atomic.Bool
}

const leastTable = 1 << 17

// Open opens the index in a directory, or makes one. It keeps no table that reaches past the owner's last result.
func Open(fs vfs.FS, dir string, owner Owner, lastResult uint64) (*Index, error) {
	x := &Index{fs: fs, dir: dir, owner: owner, least: leastTable, recent: map[record.QuestionID]Value{}}
	var fresh [aes.BlockSize]byte
	_, _ = rand.Read(fresh[:]) // It never fails.
	x.secret = keyIn(fresh[:])
	if err := cmp.Or(pebblefs.MakeDir(fs, dir), x.openTables(lastResult)); err != nil {
		return nil, err
	}
	x.cipher, _ = aes.NewCipher(x.secret.appendTo(nil)) // fails only for a key of another size
	return x, nil
}

// openTables takes the largest that follow each other from the first result on. A crash may have left others.
func (x *Index) openTables(lastResult uint64) error {
	names, err := x.fs.List(x.dir)
	if err != nil {
		return err
	}
	reach := map[uint64]uint64{}
	for _, name := range names {
		var s span
		_, _ = fmt.Sscanf(name, nameFormat, &s.after, &s.through) // Any other name then differs.
		if s.String() == name && s.through <= lastResult {
			reach[s.after] = max(reach[s.after], s.through)
		}
	}
	for reach[x.last] > x.last {
		t, err := openTable(x.fs, x.dir, span{x.last, reach[x.last]})
		if err != nil {
			return err
		} else if x.last > 0 && t.secret != x.secret {
			return durable.Corruptf("%s is of another index", t.span)
		}
		x.tables, x.secret, x.last = append(x.tables, t), t.secret, t.through
		names = slices.DeleteFunc(names, func(name string) bool { return name == t.String() })
	}
	for _, name := range names {
		err = errors.Join(err, x.fs.Remove(x.fs.PathJoin(x.dir, name)))
	}
	return errors.Join(err, pebblefs.SyncDir(x.fs, x.dir))
}

// Close gives up any merge, and releases the files.
func (x *Index) Close() (err error) {
	x.closed.Store(true)
	x.workers.Wait()
	for _, t := range x.tables {
		err = errors.Join(err, t.file.Close())
	}
	return err
}

// Last returns the highest seq that it has.
func (x *Index) Last() uint64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.last
}

// Add takes the next result, and ignores one that it has.
func (x *Index) Add(id record.QuestionID, v Value) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if v.Seq() <= x.last {
		return
	}
	x.recent[id], x.last = v, v.Seq()
	if len(x.recent) >= x.least && x.saving == nil {
		x.beginSaving()
	}
}

var pages = sync.Pool{New: func() any { return new(pagePair) }}

// Find returns the value of each question, or zero for one that it does not have.
func (x *Index) Find(ids ...record.QuestionID) (values []Value, err error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	values, p := make([]Value, len(ids)), pages.Get().(*pagePair)
	defer pages.Put(p)
	for i := range ids {
		values[i] = cmp.Or(x.recent[ids[i]], x.saving[ids[i]])
		x.cipher.Encrypt(p[:], ids[i][:])
		k := keyIn(p[:])
		for t := len(x.tables) - 1; t >= 0 && values[i].Seq() == 0; t-- {
			if values[i], err = x.tables[t].find(k, p); err != nil {
				return nil, err
			}
		}
	}
	return values, nil
}

// Each visits all that the index has, in no order, until visit gives an error. It holds nobody up, however long it takes.
func (x *Index) Each(visit func(id record.QuestionID, v Value) error) error {
	unsaved, tables, err := x.freeze()
	for _, t := range tables {
		defer t.file.Close()
	}
	if err != nil {
		return err
	}
	for id, v := range unsaved {
		if err := visit(id, v); err != nil {
			return err
		}
	}
	id := new(record.QuestionID)
	for _, t := range tables {
		next := t.entries()
		for range t.count {
			e, err := next()
			if err != nil {
				return err
			}
			x.cipher.Decrypt(id[:], e.key.appendTo(id[:0]))
			if err := visit(*id, e.Value); err != nil {
				return err
			}
		}
	}
	return nil
}

// freeze opens the tables again, so that they outlast a merge.
func (x *Index) freeze() (unsaved map[record.QuestionID]Value, tables []*table, _ error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	unsaved = maps.Clone(x.recent)
	maps.Copy(unsaved, x.saving)
	for _, t := range x.tables {
		again, err := openTable(x.fs, x.dir, t.span)
		if err != nil {
			return nil, tables, err
		}
		tables = append(tables, again)
	}
	return unsaved, tables, nil
}

// Backup shares the tables with a new directory. It may have to copy them, so no result waits for it.
func (x *Index) Backup(dir string) error {
	x.removing.Lock()
	defer x.removing.Unlock()
	x.mu.RLock()
	tables := slices.Clone(x.tables)
	x.mu.RUnlock()
	return pebblefs.Share(x.fs, x.dir, dir, tables)
}

// ReadTables holds those of its tables that have some names to their checksums, and counts their ids.
func (x *Index) ReadTables(names []string) (count uint64, _ error) {
	_, tables, err := x.freeze()
	for _, t := range tables {
		defer t.file.Close()
		if !slices.Contains(names, t.String()) {
			continue
		}
		for next, read := t.entries(), uint64(0); read < t.count && err == nil; read++ {
			_, err = next()
		}
		count += t.count
	}
	return count, err
}
