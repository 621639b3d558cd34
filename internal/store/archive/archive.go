// Package archive keeps old history in a directory or an S3 bucket, which operators may share, and nobody need trust.
//
// History goes there in packs. A pack's pages are checked against its table of contents, and that against a digest
// which the validator keeps. So whoever can write to the archive can withhold history, but cannot change it.
// A validator also leaves a mark for each pack: its signature of that digest, for when it has lost its disk.
//
//	NETWORK/packs/AFTER-LAST-DIGEST.pack
//	NETWORK/marks/KEY/AFTER
//	NETWORK/transcripts/DI/DIGEST
//
//	archive.go            settings, and bounds on waiting
//	folder.go s3.go       the two kinds of storage
//	pack.go read.go       writing and reading a pack
//	marks.go search.go    finding packs
//	transcripts.go
package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Config names an archive, by exactly one of Dir and S3.
type Config struct {
	Dir string `json:"dir,omitempty"`
	S3  S3     `json:"s3,omitzero"`
	// Keep is how long history also stays on the validator's own disk. The default is a week.
	Keep config.Duration `json:"keep,omitempty"`
}

// Kept returns Keep, or its default.
func (c *Config) Kept() time.Duration { return c.Keep.Or(7 * 24 * time.Hour) }

var (
	// ErrUnavailable is in every failure of an archive. None says anything of what the history holds.
	ErrUnavailable = errors.New("its archive is unavailable")

	errDamaged = errors.New("it is damaged")
	errSilent  = errors.New("there was no answer in time")
)

// IsLost reports whether an archive has answered, and lacks a sound copy of what was asked for.
func IsLost(err error) bool { return errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) }

// A storage holds objects by name. A missing one gives [fs.ErrNotExist].
type storage interface {
	// put replaces an object, all at once and durably.
	put(ctx context.Context, name string, content *io.SectionReader) error
	// get returns fewer bytes only at the object's end.
	get(ctx context.Context, name string, offset, size int64) ([]byte, error)
	// list returns the last part of each name in a directory.
	list(ctx context.Context, dir string) ([]string, error)
}

const (
	readers       = 32
	readPatience  = 5 * time.Second
	writePatience = 20 * time.Second
	listPatience  = time.Minute
	patienceAByte = time.Microsecond // on top of those, so a megabyte a second will do
	// For so long after a read got no answer, or until another has, clients' reads fail at once. Otherwise they
	// would hold the turns that they share with readers of new results.
	silenceBackoff = 30 * time.Second

	cachedContents, cachedPages = 64, 128
)

// An Archive is one network's. It is safe for concurrent use, and no wait for it is endless.
type Archive struct {
	storage storage
	network record.Network
	writer  string
	// A call to a disk cannot be taken back, so one that was given up keeps its place here until it returns.
	// There is one write at a time, or one that was given up could land on the next.
	reads, writes chan struct{}
	contents      *lru.Cache[record.Digest, *contents]
	pages         *lru.Cache[record.Digest, []byte]
	failedReads   atomic.Uint64
	patience      time.Duration             // for a read
	silentSince   atomic.Pointer[time.Time] // if the last read got no answer
}

// Open checks the settings, and reaches nothing yet. The writer's name tells its unfinished file from those of others.
func Open(cfg *Config, network record.Network, writer string) (a *Archive, err error) {
	a = &Archive{network: network, writer: writer, patience: readPatience, reads: make(chan struct{}, readers), writes: make(chan struct{}, 1)}
	a.contents, _ = lru.New[record.Digest, *contents](cachedContents) // The sizes are positive.
	a.pages, _ = lru.New[record.Digest, []byte](cachedPages)
	switch hasDir, hasS3 := cfg.Dir != "", cfg.S3 != (S3{}); {
	case hasDir == hasS3:
		return nil, errors.New("give either dir or s3")
	case hasS3:
		a.storage, err = openBucket(cfg.S3)
	case !filepath.IsAbs(cfg.Dir):
		return nil, fmt.Errorf("dir is %q; give an absolute path", cfg.Dir)
	default:
		a.storage = folder{dir: cfg.Dir, draft: a.path("drafts/" + writer)}
	}
	return a, err
}

// FailedReads counts the reads of archived history that have failed.
func (a *Archive) FailedReads() uint64 { return a.failedReads.Load() }

// Probe makes sure that what is written can be read back.
func (a *Archive) Probe(ctx context.Context) error {
	name, sent := "probes/"+a.writer, []byte(rand.Text())
	if err := a.putBytes(ctx, name, sent); err != nil {
		return err
	}
	got, err := a.get(ctx, name, 0, int64(len(sent)))
	if err == nil && !bytes.Equal(got, sent) {
		return failure(name, errDamaged)
	}
	return err
}

func (a *Archive) path(name string) string { return path.Join(a.network.String()[:16], name) }

func failure(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %w", ErrUnavailable, name, err)
}

func (a *Archive) get(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	got, err := within(ctx, a.reads, a.patience+time.Duration(size)*patienceAByte, func(ctx context.Context) ([]byte, error) {
		return a.storage.get(ctx, a.path(name), offset, size)
	})
	if errors.Is(err, errSilent) {
		a.silentSince.Store(new(time.Now()))
	} else {
		a.silentSince.Store(nil)
	}
	return got, failure(name, err)
}

func (a *Archive) put(ctx context.Context, name string, content *io.SectionReader) error {
	_, err := within(ctx, a.writes, writePatience+time.Duration(content.Size())*patienceAByte, func(ctx context.Context) (any, error) {
		return nil, a.storage.put(ctx, a.path(name), content)
	})
	return failure(name, err)
}

func (a *Archive) putBytes(ctx context.Context, name string, content []byte) error {
	return a.put(ctx, name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

func (a *Archive) list(ctx context.Context, dir string) ([]string, error) {
	names, err := within(ctx, a.reads, listPatience, func(ctx context.Context) ([]string, error) { return a.storage.list(ctx, a.path(dir)) })
	return names, failure(dir, err)
}

func within[T any](ctx context.Context, places chan struct{}, patience time.Duration, call func(context.Context) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errSilent)
	defer cancel()
	select {
	case places <- struct{}{}:
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call(ctx)
		<-places
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
