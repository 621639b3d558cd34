package runner

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Notebook keeps the grounds of a validator's votes in a directory, so that a restart loses no passage.
//
// A file is for a run of hearings, and only grows until all of those are over. An entry is its commitment,
// a checksum and the grounds. It is found by searching for the commitment, so a torn write spoils no other.
//
// No answer depends on grounds, so a disk that fails or hangs costs a warning and no vote.
type Notebook struct {
	dir    string
	span   record.HearingID // how many hearings share a file
	logger *slog.Logger
	seldom rate.Sometimes

	saving, reading chan struct{} // each is full while one is under way
}

const (
	hearingsInFile = 1 << 13         // if the validator sits in all of them
	usualSeats     = 16              // in a hearing
	longestSave    = 4 * time.Second // A vote may wait for two, and must still be well within [record.LongTask].
	longestRead    = 4 * time.Second // The whole judge waits for it.
)

// NewNotebook returns the notebook in a directory, which is made when it is first needed.
//
// In a larger network hearings pass faster, and a validator sits in fewer of them. So a file spans more, which keeps its size,
// and lets most saves sync only one. The number of founders must be the same at every start.
func NewNotebook(dir string, founders int, logger *slog.Logger) *Notebook {
	return &Notebook{
		dir: dir, span: hearingsInFile * record.HearingID(max(1, founders/usualSeats)), logger: logger, seldom: rate.Sometimes{Interval: time.Minute},
		saving: make(chan struct{}, 1), reading: make(chan struct{}, 1),
	}
}

func (n *Notebook) fileOf(hearing record.HearingID) string {
	return filepath.Join(n.dir, strconv.FormatUint(uint64(hearing-hearing%n.span), 10))
}

// saveInTime is save, but it stops waiting for a disk that hangs. Only one write is ever left hanging.
func (n *Notebook) saveInTime(grounds []*judge.Grounds) {
	overdue, saved := time.After(longestSave), make(chan struct{})
	select {
	case n.saving <- struct{}{}:
		go func() {
			n.save(grounds)
			<-n.saving
			close(saved)
		}()
	case <-overdue:
		n.check(os.ErrDeadlineExceeded)
		return
	}
	select {
	case <-saved:
	case <-overdue:
		n.check(os.ErrDeadlineExceeded)
	}
}

// save returns once some grounds would outlast a loss of power.
func (n *Notebook) save(grounds []*judge.Grounds) {
	entries := map[string][]byte{}
	for _, g := range grounds {
		file := n.fileOf(g.Hearing)
		entries[file] = append(entries[file], entryOf(g)...)
	}
	for file, more := range entries {
		n.check(durable.Append(file, more, 0o600))
	}
}

func entryOf(g *judge.Grounds) []byte {
	encoded := record.Encode(g)
	return slices.Concat(g.Commitment[:], binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded)
}

// findInTime is find for one caller, but it stops waiting for a disk that hangs. Until that read ends, it finds nothing.
func (n *Notebook) findInTime(hearing record.HearingID, commitment record.Commitment) *judge.Grounds {
	found := make(chan *judge.Grounds, 1)
	select {
	case n.reading <- struct{}{}:
		go func() {
			g := n.find(hearing, commitment)
			<-n.reading
			found <- g
		}()
	default:
		return nil
	}
	select {
	case g := <-found:
		return g
	case <-time.After(longestRead):
		n.check(os.ErrDeadlineExceeded)
		return nil
	}
}

// find returns the grounds of a commitment, or nil.
func (n *Notebook) find(hearing record.HearingID, commitment record.Commitment) *judge.Grounds {
	entries, err := os.ReadFile(n.fileOf(hearing))
	n.check(err)
	for {
		_, entries, _ = bytes.Cut(entries, commitment[:])
		if len(entries) < crc32.Size {
			return nil
		}
		g, encoded := new(judge.Grounds), entries[crc32.Size:]
		rest, err := record.DecodeFirst(encoded, g)
		if err == nil && crc32.ChecksumIEEE(encoded[:len(encoded)-len(rest)]) == binary.BigEndian.Uint32(entries) {
			return g
		}
	}
}

// Prune removes the grounds of each run of hearings that is over.
func (n *Notebook) Prune(over func(first, last record.HearingID) bool) {
	files, err := os.ReadDir(n.dir)
	n.check(err)
	for _, file := range files {
		first, err := strconv.ParseUint(file.Name(), 10, 63)
		if err == nil && over(record.HearingID(first), record.HearingID(first)+n.span-1) {
			n.check(os.Remove(filepath.Join(n.dir, file.Name())))
		}
	}
}

func (n *Notebook) check(err error) {
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		n.seldom.Do(func() { n.logger.Warn("the passages behind this validator's votes may be lost", "error", err) })
	}
}
