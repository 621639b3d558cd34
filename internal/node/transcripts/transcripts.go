// Package transcripts keeps the prompts and the pages behind payouts and appeals, of which the log has only digests.
//
// The seat that explains a vote saves its transcript. Once the log shows that it matters, a few other validators
// fetch it from that seat. Each is a file that is named by its digest, so no copy need be trusted, and
// a page that is behind a thousand claims is kept once. No answer depends on one, so nothing waits for this package.
//
//	spoken/DI/DIGEST  this validator's own, until a claim needs it
//	kept/DI/DIGEST    those that a claim needs, until they are dropped or moved to the archive
package transcripts

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/internal/durable"
	"github.com/tallyhall/tallyhall/internal/record"
)

type digest = record.TranscriptDigest

// An Archive takes those that have been kept long enough.
type Archive interface {
	PutTranscript(context.Context, digest, []byte) error
	Transcript(context.Context, digest) ([]byte, error)
}

// Config describes the validator that a store works for.
type Config struct {
	Dir     string
	Self    record.Validator
	Keep    time.Duration // since a claim last needed it
	Archive Archive       // may be nil
	Call    func(context.Context, record.Validator) (Link, error)
	Logger  *slog.Logger
}

const (
	spoken, kept = "spoken", "kept"

	keepSpoken = 7 * 24 * time.Hour
	writers    = 4
	maxUnsaved = 256
	remembered = 4096
	// forgetAfter is how long a transcript that was dealt with is passed over, when it comes up again.
	forgetAfter = time.Hour
)

// A Store is safe for concurrent use.
type Store struct {
	cfg     Config
	unsaved chan file
	recent  *lru.Cache[file, time.Time] // without their content
	seldom  rate.Sometimes

	mu     sync.Mutex
	wanted map[digest]*want
}

type file struct {
	folder  string
	digest  digest
	content string
}

// New returns a store, whose directory is made when it is first needed.
func New(cfg Config) *Store {
	recent, _ := lru.New[file, time.Time](remembered) // The size is positive.
	return &Store{cfg: cfg, unsaved: make(chan file, maxUnsaved), recent: recent, seldom: rate.Sometimes{Interval: time.Minute}, wanted: map[digest]*want{}}
}

func (s *Store) isRecent(folder string, d digest) bool {
	at, isKnown := s.recent.Get(file{folder: folder, digest: d})
	return isKnown && time.Since(at) < forgetAfter
}

func (s *Store) warn(err error) {
	if err != nil {
		s.seldom.Do(func() {
			s.cfg.Logger.Warn("a transcript cannot be saved or moved, so an export may lack it", "error", err)
		})
	}
}

// Save soon saves one of this validator's own, and returns its digest. That is nil if the disk is too far behind.
func (s *Store) Save(t *record.Transcript) *digest {
	encoded := t.Fit()
	if encoded == nil {
		return nil
	}
	d := record.DigestOfTranscript(encoded)
	if s.isRecent(spoken, d) {
		return &d
	}
	select {
	case s.unsaved <- file{spoken, d, record.AsString(encoded)}:
		return &d
	default:
		s.warn(errors.New("the disk is too slow"))
		return nil
	}
}

// Run saves, fetches and retires transcripts until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var parts sync.WaitGroup
	defer parts.Wait()
	for range writers {
		parts.Go(func() { s.saveAll(ctx) })
	}
	parts.Go(func() { every(ctx, gatherFor, s.gather) })
	every(ctx, max(time.Second, min(s.cfg.Keep/10, 6*time.Hour)), s.retire)
}

func every(ctx context.Context, gap time.Duration, do func(context.Context)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(gap):
			do(ctx)
		}
	}
}

func (s *Store) saveAll(ctx context.Context) {
	for ctx.Err() == nil || len(s.unsaved) > 0 {
		select {
		case f := <-s.unsaved:
			s.write(f, durable.Replace) // It is the only copy.
		case <-ctx.Done():
		}
	}
}

func (s *Store) path(folder string, d digest) string {
	name := d.String()
	return filepath.Join(s.cfg.Dir, folder, name[:2], name)
}

func (s *Store) write(f file, write func(string, []byte, os.FileMode) error) bool {
	path := s.path(f.folder, f.digest)
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err == nil {
		err = write(path, []byte(f.content), 0o600)
	}
	if err != nil && s.readFile(f.folder, f.digest) == nil { // Another writer may have had the same.
		s.warn(err)
		return false
	}
	s.recent.Add(file{folder: f.folder, digest: f.digest}, time.Now())
	return true
}

// readFile returns nil for one that is missing or damaged.
func (s *Store) readFile(folder string, d digest) []byte {
	content, _ := os.ReadFile(s.path(folder, d))
	return ifSound(content, d)
}

func ifSound(content []byte, d digest) []byte {
	if len(content) == 0 || record.DigestOfTranscript(content) != d {
		return nil
	}
	return content
}

// own returns this validator's copy, or nil. It looks in the order in which they move.
func (s *Store) own(ctx context.Context, d digest) []byte {
	for _, folder := range [...]string{spoken, kept} {
		if content := s.readFile(folder, d); content != nil {
			return content
		}
	}
	if s.cfg.Archive == nil {
		return nil
	}
	content, _ := s.cfg.Archive.Transcript(ctx, d)
	return ifSound(content, d)
}

// renew begins a transcript's time afresh, and reports whether the disk has it.
func (s *Store) renew(d digest) bool {
	path := s.path(kept, d)
	if s.readFile(kept, d) == nil {
		if s.readFile(spoken, d) == nil {
			return false
		}
		_ = os.MkdirAll(filepath.Dir(path), 0o700) // If it fails, so does the next.
		if err := os.Rename(s.path(spoken, d), path); err != nil {
			s.warn(err)
			return false
		}
	}
	s.warn(os.Chtimes(path, time.Time{}, time.Now()))
	s.recent.Add(file{folder: kept, digest: d}, time.Now())
	return true
}

// retire drops those that are old. One that is due in the archive stays until it is there.
func (s *Store) retire(ctx context.Context) {
	s.eachOlder(ctx, spoken, keepSpoken, os.Remove)
	s.eachOlder(ctx, kept, s.cfg.Keep, func(path string) error {
		if name, _ := hex.DecodeString(filepath.Base(path)); s.cfg.Archive != nil && len(name) == len(digest{}) {
			content, err := os.ReadFile(path)
			if err == nil && ifSound(content, digest(name)) != nil {
				err = s.cfg.Archive.PutTranscript(ctx, digest(name), content)
			}
			if err != nil {
				return err
			}
		}
		return os.Remove(path)
	})
}

func (s *Store) eachOlder(ctx context.Context, folder string, age time.Duration, do func(path string) error) {
	err := filepath.WalkDir(filepath.Join(s.cfg.Dir, folder), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return ctx.Err()
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > age {
			return do(path)
		}
		return nil
	})
	if ctx.Err() == nil {
		s.warn(err)
	}
}
